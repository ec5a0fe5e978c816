// What one process measured, as plain bytes that it publishes in the space, and how several are merged.
#pragma once

#include <array>
#include <vector>

#include "library.hpp"

namespace bench {

// Microseconds, to within 1 part in 64.
struct Histogram {
  static constexpr u64 STEP_BITS = 6, STEPS = 1 << STEP_BITS, BUCKETS = 28 * STEPS;

  static u64 bucket_of(u64 us);
  // The upper end of the bucket that holds this quantile.
  u64 quantile(double fraction) const;

  std::array<u64, BUCKETS> counts;
};

// What the whole process used.
struct Usage {
  u64 cpu_us;
  // Runs of an update's body, as the benchmark counts them.
  u64 tries;
  std::array<u64, STATISTICS> library;

  Usage since(const Usage &earlier) const;
};

struct Second {
  u64 sections, slowest_us;
};

// What a thread has been told. Its receipt must agree.
struct Tally {
  u64 updates, effects;
};

struct Figures {
  // Of the sections that ended within the measured time. `waits` are the times that their threads went to sleep.
  u64 sections, empty, waits;
  Usage usage;
  // These include the sections that were under way when the time ran out, and those that found nothing to do.
  u64 slowest_us;
  Histogram latency;
  // The longest that the process was not scheduled.
  u64 longest_pause_us;
  // Why the first thread that failed did so.
  std::array<char, 256> error;
};

struct Measurement {
  Figures figures{};
  std::vector<Second> timeline;
  std::vector<Tally> tallies;

  // Adds the other's work, but not its latencies.
  void add_work(const Measurement &other);
  void add_latencies(const Measurement &other);
};

}  // namespace bench
