#include "measurement.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace bench {

u64 Histogram::bucket_of(u64 us) {
  if (us < STEPS) return us;
  const u64 shift = 63 - __builtin_clzll(us) - STEP_BITS;
  return std::min(shift * STEPS + (us >> shift), BUCKETS - 1);
}

u64 Histogram::quantile(double fraction) const {
  const u64 rank = std::ceil(fraction * std::accumulate(counts.begin(), counts.end(), u64{0}));
  u64 bucket = 0;
  for (u64 passed = counts[0]; passed < rank; passed += counts[bucket]) ++bucket;
  if (bucket < STEPS) return bucket;
  const u64 shift = bucket / STEPS - 1;
  return ((STEPS + bucket % STEPS + 1) << shift) - 1;
}

Usage Usage::since(const Usage &earlier) const {
  Usage used{cpu_us - earlier.cpu_us, tries - earlier.tries, {}};
  for (u64 nth = 0; nth < STATISTICS; ++nth) used.library[nth] = library[nth] - earlier.library[nth];
  return used;
}

void Measurement::add_work(const Measurement &other) {
  figures.sections += other.figures.sections;
  figures.empty += other.figures.empty;
  figures.waits += other.figures.waits;
  figures.usage.cpu_us += other.figures.usage.cpu_us;
  figures.usage.tries += other.figures.usage.tries;
  for (u64 nth = 0; nth < STATISTICS; ++nth) figures.usage.library[nth] += other.figures.usage.library[nth];
  timeline.resize(other.timeline.size());
  for (u64 nth = 0; nth < timeline.size(); ++nth) timeline[nth].sections += other.timeline[nth].sections;
}

void Measurement::add_latencies(const Measurement &other) {
  figures.slowest_us = std::max(figures.slowest_us, other.figures.slowest_us);
  for (u64 nth = 0; nth < Histogram::BUCKETS; ++nth) figures.latency.counts[nth] += other.figures.latency.counts[nth];
  timeline.resize(other.timeline.size());
  for (u64 nth = 0; nth < timeline.size(); ++nth) {
    timeline[nth].slowest_us = std::max(timeline[nth].slowest_us, other.timeline[nth].slowest_us);
  }
}

}  // namespace bench
