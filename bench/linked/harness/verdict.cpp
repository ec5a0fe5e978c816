#include "verdict.hpp"

#include "job.hpp"

namespace bench {
namespace {

using holdfast::Mode;

constexpr u64 MAX_PROBLEMS = 10;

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

}  // namespace

Verdict verify(const Space &space, Part part, Workload &workload, const Team &team, u64 loaded_digest) {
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
  const Job counting(space, team.run().field(&Run::counting_job), Stage{1, count_small_blocks}, Mode::read_only);
  verdict.is_leak_checked = space.run_read_only(is_only_data);
  const Findings found = checking.share(part);
  verdict.blocks = found.blocks;
  if (!found.problem.empty()) complain(verdict, found.problem);
  if (found.imbalance != 0) complain(verdict, "an item is missing from the structure, or is in it twice");
  if (found.digest != loaded_digest + effects) complain(verdict, "the data is not what the updates made of it");
  if (verdict.is_leak_checked) {
    const Findings allocated = counting.share(part);
    if (allocated.blocks != found.blocks || allocated.block_hashes != found.block_hashes) {
      complain(verdict, "a block has leaked, or is used though free: " + std::to_string(allocated.blocks) +
                            " are allocated, and " + std::to_string(found.blocks) + " can be reached");
    }
  }
  if (effects_now() != effects) complain(verdict, "a process still made updates while the data was verified");
  return verdict;
}

}  // namespace bench
