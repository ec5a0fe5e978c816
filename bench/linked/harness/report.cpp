// All parts' sections count toward the rate. The latencies are the survivors': a process that was itself paused or
// cut off has slow sections whatever the cluster does. Each victim is listed with its own slowest section.
#include "report.hpp"

#include <cstdio>
#include <iostream>
#include <map>

namespace bench {
namespace {

// A process that was not scheduled for this long was paused, not merely busy.
constexpr u64 PAUSE_US = 2'000'000;

// Text that is already JSON.
using Json = std::string;

Json quoted(const std::string &text) {
  Json json = "\"";
  for (const char letter : text) {
    if (letter == '"' || letter == '\\') json += '\\';
    json += static_cast<unsigned char>(letter) < ' ' ? ' ' : letter;
  }
  return json + '"';
}

Json whole(u64 number) { return std::to_string(number); }

Json ratio(double part, double all) {
  if (all == 0) return "null";
  char text[32];
  std::snprintf(text, sizeof text, "%.3f", part / all);
  return text;
}

Json ms(u64 us) { return ratio(us, 1e3); }

Json joined(const std::vector<Json> &items) {
  Json json;
  for (const Json &item : items) json += (json.empty() ? "" : ",") + item;
  return json;
}

Json array(const std::vector<Json> &items) { return "[" + joined(items) + "]"; }

Json object(const std::vector<std::pair<const char *, Json>> &fields) {
  std::vector<Json> items;
  for (const auto &[name, value] : fields) items.push_back(quoted(name) + ":" + value);
  return "{" + joined(items) + "}";
}

// Null for a survivor.
const char *fate_of(const Participant &participant) {
  const Figures &figures = participant.measured.figures;
  if (!participant.seat.is_finished) return "died";
  if (figures.longest_pause_us > PAUSE_US) return "paused";
  return figures.usage.library[FENCES] ? "fenced" : nullptr;
}

struct Merged {
  Measurement all;
  u64 threads = 0;
  std::vector<Json> survivors, victims;
};

Merged merge(const std::vector<Participant> &participants, u64 parts) {
  const bool has_survivor = !std::all_of(participants.begin(), participants.end(), fate_of);
  Merged merged;
  std::map<u64, u64> threads_by_part;
  for (const Participant &participant : participants) {
    const char *fate = fate_of(participant);
    merged.all.add_work(participant.measured);
    if (!fate || !has_survivor) merged.all.add_latencies(participant.measured);
    threads_by_part[participant.seat.part] = participant.seat.threads;

    const Figures &figures = participant.measured.figures;
    std::vector<std::pair<const char *, Json>> line = {
        {"part", whole(participant.seat.part)}, {"sections", whole(figures.sections)}, {"max_ms", ms(figures.slowest_us)}};
    if (fate) line.push_back({"fate", quoted(fate)});
    (fate ? merged.victims : merged.survivors).push_back(object(line));
  }
  for (u64 part = 0; part < parts; ++part) {
    if (threads_by_part.count(part)) merged.threads += threads_by_part[part];
    else merged.victims.push_back(object({{"part", whole(part)}, {"fate", quoted("never joined")}}));
  }
  return merged;
}

Json timeline_of(const Measurement &measured) {
  std::vector<Json> sections, slowest;
  for (const Second &second : measured.timeline) {
    sections.push_back(whole(second.sections));
    slowest.push_back(ms(second.slowest_us));
  }
  return object({{"sections", array(sections)}, {"max_ms", array(slowest)}});
}

Json verification_of(const Verdict &verdict) {
  const char *why_not = verdict.why_leaks_are_unchecked;
  const Json exact = object({{"acknowledged", whole(verdict.acknowledged)}, {"recovered", whole(verdict.recovered)}});
  return object({
      {"updates", object({{"exact", verdict.problems.empty() ? exact : "null"}})},
      {"blocks", whole(verdict.blocks)},
      {"leaks", quoted(why_not ? std::string("not checked: ") + why_not : "checked")},
  });
}

}  // namespace

bool print_report(const Options &options, const Verdict &verdict) {
  const Merged merged = merge(verdict.participants, options.part.count);
  const Figures &figures = merged.all.figures;
  const auto &counted = figures.usage.library;
  const u64 laps = figures.sections + figures.empty;
  const auto quantile = [&](double fraction) { return ms(std::min(figures.latency.quantile(fraction), figures.slowest_us)); };
  const auto if_counted = [](const Json &figure) { return library::stats ? figure : "null"; };

  std::vector<Json> problems;
  for (const std::string &problem : verdict.problems) problems.push_back(quoted(problem));
  if (problems.empty() && verdict.acknowledged == 0) problems.push_back(quoted("no section committed"));

  std::cout << object({
                   {"sections_per_s", ratio(figures.sections, options.seconds)},
                   {"p50_ms", quantile(0.5)},
                   {"p99_ms", quantile(0.99)},
                   {"p999_ms", quantile(0.999)},
                   {"max_ms", ms(figures.slowest_us)},
                   {"empty_per_s", ratio(figures.empty, options.seconds)},
                   {"tries_per_section", ratio(figures.usage.tries, laps)},
                   {"waits_per_section", ratio(figures.waits, laps)},
                   {"round_trips_per_section", if_counted(ratio(counted[ROUND_TRIPS], laps))},
                   {"cache_hit_rate", ratio(counted[CACHE_HITS], counted[CACHE_HITS] + counted[CACHE_MISSES])},
                   {"calls_run_here", if_counted(whole(counted[CALLS_RUN_HERE]))},
                   {"calls_sent", if_counted(whole(counted[CALLS_SENT]))},
                   {"bench_cpu_us_per_section", ratio(figures.usage.cpu_us, figures.sections)},
                   {"sections", whole(figures.sections)},
                   {"empty", whole(figures.empty)},
                   {"threads", whole(merged.threads)},
                   {"seconds", ratio(options.seconds, 1)},
                   {"timeline", timeline_of(merged.all)},
                   {"survivors", array(merged.survivors)},
                   {"victims", array(merged.victims)},
                   {"verification", verification_of(verdict)},
                   {"verified", problems.empty() ? "true" : "false"},
                   {"problems", array(problems)},
               })
            << std::endl;
  return problems.empty();
}

}  // namespace bench
