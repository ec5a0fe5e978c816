// What a workload gives to the harness, which loads it, runs it from many processes and verifies the result.
//
// Verification rests on two sums. The *digest* of the data is the sum of a hash of each item in it. The *effect* of
// an update is by how much it changes the digest, going by what it read and wrote. Each update adds its effect to
// its thread's receipt, in the same section. So afterwards:
//
// - the receipts say which updates took place, even those of a process that was killed;
// - a receipt that differs from what its thread was told shows an update that is lost or doubled as a whole;
// - a digest that differs from the sum of all effects shows one that is there in part, or that acted on stale data.
#pragma once

#include <array>
#include <functional>
#include <holdfast.hpp>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "arguments.hpp"
#include "random.hpp"

namespace bench {

using holdfast::Ptr;
using holdfast::Section;
using holdfast::Space;

inline constexpr u64 LINE = 64;

// Sums over one thread's updates. They are only added to, so they cost an update no round trip and no conflict.
struct Receipt {
  std::int64_t updates, tokens, effects;
  std::int64_t rest_of_line[5];
};

// Names one update.
struct Ticket {
  Ptr<Receipt> receipt;
  // A hash of the thread and of the update's number.
  u64 token;
};

// What a task saw of the data, or made of it. The tasks' findings are added up.
struct Findings {
  u64 digest = 0;
  // The separately allocated blocks that can be reached, and the sum of their addresses' hashes.
  u64 blocks = 0, block_hashes = 0;
  // For an invariant that spans tasks: it must come to zero over all of them.
  u64 imbalance = 0;
  // The first broken invariant.
  std::string problem;

  void count_block(hf_addr addr) {
    blocks += 1;
    block_hashes += mix(addr);
  }
  bool require(bool holds, const char *otherwise) {
    if (!holds && problem.empty()) problem = otherwise;
    return holds;
  }
};

// Work that all processes share. Each task is one section.
struct Stage {
  u64 tasks;
  std::function<Findings(Section &, u64 task)> perform;
};

// How a process finds the data.
struct Layout {
  u64 seed;
  // As many as the workload asked for.
  std::array<hf_addr, 4> arrays;
};

class Workload {
 public:
  virtual ~Workload() = default;

  // Runs whose data has the same name share it, one after another.
  virtual std::string data_name() const = 0;
  // The lengths of the arrays that the harness allocates for it.
  virtual std::vector<u64> array_bytes() const = 0;
  // Called first, with the arrays allocated but perhaps not filled.
  virtual void attach(const Space &space, const Layout &layout) = 0;
  // Each stage begins when the last has ended. The findings' digests add up to that of the loaded data.
  virtual std::vector<Stage> loading() = 0;
  // Called between loading and the first update.
  virtual void get_ready() {}
  // Makes one update and signs for it. Returns its effect, or nothing if it found nothing to do and wrote nothing.
  virtual std::optional<u64> update(Random &random, Ticket ticket) = 0;
  // Read-only tasks that between them visit every item once.
  virtual Stage checking() = 0;
};

// Every body of an update calls this first.
void count_try() noexcept;

// Reads in one round, which makes loading and verifying quick. Updates never use these.
void read_bytes(Section &section, hf_addr from, void *into, u64 len);

template <class T>
std::vector<T> read_array(Section &section, hf_addr from, u64 count) {
  std::vector<T> items(count);
  read_bytes(section, from, items.data(), count * sizeof(T));
  return items;
}

template <class T>
std::vector<T> read_each(Section &section, const std::vector<hf_addr> &addrs) {
  std::vector<hf_range> ranges;
  for (const hf_addr addr : addrs) ranges.push_back({addr, sizeof(T)});
  section.prefetch(ranges.data(), ranges.size());
  std::vector<T> items(addrs.size());
  for (u64 nth = 0; nth < addrs.size(); ++nth) section.read(addrs[nth], &items[nth], sizeof(T));
  return items;
}

template <class T>
void write_array(Section &section, hf_addr to, const std::vector<T> &items) {
  if (!items.empty()) section.write(to, items.data(), items.size() * sizeof(T));
}

constexpr u64 divide_up(u64 number, u64 by) { return (number + by - 1) / by; }

// The whole program. `make` takes the workload's own flags from the arguments.
int run_benchmark(int argc, char **argv, const std::function<std::unique_ptr<Workload>(Arguments &)> &make);

}  // namespace bench
