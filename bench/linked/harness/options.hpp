// The flags that all these workloads have. They mean what they do in `holdfast bench rewrite`.
#pragma once

#include <string>

#include "arguments.hpp"

namespace bench {

// This process is part `index` of `count`.
struct Part {
  u64 index, count;
};

// A fault that one thread commits once, to show that verification notices.
enum class Plant { nothing, lost, doubled, lost_data, doubled_data, wrong_result, leak };

struct Options {
  explicit Options(Arguments &arguments);

  std::string cluster, run;
  Part part;
  u64 threads;
  double seconds, warmup, think_ms, gather;
  bool skips_leak_check;
  Plant plant;
};

}  // namespace bench
