#include "verdict.hpp"

#include "job.hpp"

namespace bench {
namespace {

using holdfast::Mode;

constexpr u64 MAX_PROBLEMS = 10;
// A low estimate. The other parts should not all start on the list while one is still at it.
constexpr u64 BLOCKS_LISTED_PER_S = 500'000;

void complain(Verdict &verdict, const std::string &problem) {
  if (verdict.problems.size() < MAX_PROBLEMS) verdict.problems.push_back(problem);
}

std::vector<Receipt> receipts_of(Section &section, const Seat &seat) {
  return read_array<Receipt>(section, seat.receipts.addr(), seat.threads);
}

// Of all the runs that were ever made on the data.
u64 sum_of_effects(Section &section, Ptr<Data> data) {
  u64 effects = 0;
  for (Ptr<Run> run = section.load(data).latest_run; run; run = section.load(run).earlier) {
    for (const Seat &seat : taken_seats(section, run)) {
      for (const Receipt &receipt : receipts_of(section, seat)) effects += receipt.effects;
    }
  }
  return effects;
}

// A thread makes its updates in order, so those that took place must be its first ones, each once.
void check_receipt(Verdict &verdict, const Participant &participant, u64 thread) {
  const Seat &seat = participant.seat;
  const Receipt &receipt = participant.receipts[thread];
  const Tally &told = participant.measured.tallies[thread];
  const u64 updates = receipt.updates;
  const std::string who = "part " + std::to_string(seat.part) + ", thread " + std::to_string(thread) + ": ";
  const std::string counts = std::to_string(told.updates) + " were acknowledged, and " + std::to_string(updates) + " are there";
  if (updates < told.updates) return complain(verdict, who + "an update is lost: " + counts);
  if (updates > told.updates && seat.is_finished) return complain(verdict, who + "an update is doubled: " + counts);

  u64 tokens = 0;
  for (u64 update = 0; update < updates; ++update) tokens += seat.token(thread, update);
  if (tokens != u64(receipt.tokens)) return complain(verdict, who + "its updates are not there once each");
  if (updates == told.updates && told.effects != u64(receipt.effects)) {
    return complain(verdict, who + "an update returned a result that is not that of its committed try");
  }
  verdict.acknowledged += told.updates;
  verdict.recovered += updates - told.updates;
}

bool is_only_data(Section &section) {
  u64 roots = 0;
  holdfast::check(hf_each_root(section.handle(), [](const char *, hf_addr, void *count) { ++*static_cast<u64 *>(count); }, &roots));
  return roots == 1;
}

Findings count_small_blocks(Section &section, u64) {
  Findings allocated;
  const auto visit = [](hf_addr addr, size_t len, void *findings) {
    if (len < HF_PAGE_SIZE) static_cast<Findings *>(findings)->count_block(addr);
  };
  holdfast::check(hf_each_allocation(section.handle(), visit, &allocated));
  return allocated;
}

void check_for_leaks(Verdict &verdict, const Space &space, const Options &options, Ptr<Run> run, const Findings &reached) {
  if (options.skips_leak_check) verdict.why_leaks_are_unchecked = "--skip-leak-check";
  else if (!space.run_read_only(is_only_data)) verdict.why_leaks_are_unchecked = "the space holds other data too";
  if (verdict.why_leaks_are_unchecked) return;

  const Job counting(space, run.field(&Run::counting_job), Stage{1, count_small_blocks}, Mode::read_only);
  const Findings allocated = counting.share(options.part, SILENCE_LIMIT + Seconds(reached.blocks / BLOCKS_LISTED_PER_S));
  if (allocated.blocks == reached.blocks && allocated.block_hashes == reached.block_hashes) return;
  complain(verdict, "a block has leaked, or is used though free: " + std::to_string(allocated.blocks) + " are allocated, and " +
                        std::to_string(reached.blocks) + " can be reached");
}

}  // namespace

Verdict verify(const Space &space, const Options &options, Workload &workload, const Team &team, u64 loaded_digest) {
  Verdict verdict;
  const auto effects_now = [&] { return space.run_read_only([&](Section &section) { return sum_of_effects(section, team.data()); }); };
  const u64 effects = effects_now();
  verdict.participants = space.run_read_only([&](Section &section) {
    std::vector<Participant> participants;
    for (const Seat &seat : taken_seats(section, team.run())) {
      participants.push_back({seat, team.published_by(section, seat), receipts_of(section, seat)});
    }
    return participants;
  });
  for (const Participant &participant : verdict.participants) {
    const std::string error = participant.measured.figures.error.data();
    if (!error.empty()) complain(verdict, "a thread stopped: " + error);
    for (u64 thread = 0; thread < participant.seat.threads; ++thread) check_receipt(verdict, participant, thread);
  }

  const Job checking(space, team.run().field(&Run::checking_job), workload.checking(), Mode::read_only);
  const Findings found = checking.share(options.part);
  verdict.blocks = found.blocks;
  if (!found.problem.empty()) {
    // The task stopped there, so the sums would be wrong too, and say nothing.
    verdict.why_leaks_are_unchecked = "an invariant is broken";
    complain(verdict, found.problem);
    return verdict;
  }
  if (found.imbalance != 0) complain(verdict, "an item is missing from the structure, or is in it twice");
  if (found.digest != loaded_digest + effects) complain(verdict, "the data is not what the updates made of it");
  check_for_leaks(verdict, space, options, team.run(), found);
  if (effects_now() != effects) complain(verdict, "a process still made updates while the data was verified");
  return verdict;
}

}  // namespace bench
