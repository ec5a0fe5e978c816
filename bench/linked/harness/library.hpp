// What older versions of the library lack. These symbols are weak, so the benchmarks link with any version.
#pragma once

#include <holdfast.h>

#include "random.hpp"

namespace bench {

// The layout of hf_statistics.
enum Statistic { SECTIONS, TRIES, ROUND_TRIPS, CACHE_HITS, CACHE_MISSES, CALLS_RUN_HERE, CALLS_SENT, FENCES, STATISTICS };

using Procedure = hf_status (*)(hf_section *section, const void *input, size_t input_len, void *output, void *arg);

namespace library {
[[gnu::weak]] hf_status stats(hf_space *space, u64 *into, size_t len) asm("hf_stats");
[[gnu::weak]] hf_status define(hf_space *space, const char *name, Procedure procedure, size_t output_len, void *arg) asm("hf_define");
[[gnu::weak]] hf_status define_shared(hf_space *space, const char *name, Procedure procedure, size_t output_len, void *arg,
                                      const void *state, size_t state_len) asm("hf_define_shared");
[[gnu::weak]] hf_status call(hf_space *space, const char *name, hf_addr about, const void *input, size_t input_len,
                             void *output) asm("hf_call");
}  // namespace library

}  // namespace bench
