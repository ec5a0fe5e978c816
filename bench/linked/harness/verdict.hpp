// Whether the data is what the acknowledged updates should have made of it. workload.hpp gives the idea.
#pragma once

#include "team.hpp"

namespace bench {

// One process of the run, with what it published and what its threads signed for.
struct Participant {
  Seat seat;
  Measurement measured;
  std::vector<Receipt> receipts;
};

struct Verdict {
  std::vector<Participant> participants;
  // Updates that are there exactly once: those that a thread reported, and those whose process died first.
  u64 acknowledged = 0, recovered = 0;
  u64 blocks = 0;
  // Null if leaks were looked for.
  const char *why_leaks_are_unchecked = nullptr;
  std::vector<std::string> problems;
};

// Every part calls this once the run is over. They share the scan, and come to the same verdict.
Verdict verify(const Space &space, const Options &options, Workload &workload, const Team &team, u64 loaded_digest);

}  // namespace bench
