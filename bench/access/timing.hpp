// What the benchmarks of this folder share.
#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <stdexcept>
#include <vector>

// Runs `work` twice, and times the second run. Both must give the right answer.
template <class Work>
double warm_seconds(std::int64_t right, Work work) {
  const std::int64_t first = work();
  const auto start = std::chrono::steady_clock::now();
  if (first != right || work() != right) throw std::runtime_error("a wrong answer");
  return std::chrono::duration<double>(std::chrono::steady_clock::now() - start).count();
}

inline double median(std::vector<double> values) {
  std::sort(values.begin(), values.end());
  return values[values.size() / 2];
}
