// Ordinary code, to measure what the pass for plain pointers costs it. bench/plain/run builds this with and without.
//
// usage: kernels NAME [inside]. Prints the seconds of CPU that the kernel took, and its result. With `inside` it runs
// in a section, though on local memory alone, so no cluster is needed.
#include <algorithm>
#include <cstdint>
#include <cstdio>
#include <ctime>
#include <functional>
#include <map>
#include <numeric>
#include <string>
#include <unordered_map>
#include <vector>

#ifdef WITH_PASS
#include <holdfast/plain.hpp>
#endif

// Visible to other files, or the compiler would make the calls direct.
struct First {
  virtual std::uint64_t first(std::uint64_t) = 0;
};
struct Second {
  virtual std::uint64_t second(std::uint64_t) = 0;
};
struct Both : First, Second {
  __attribute__((noinline)) std::uint64_t first(std::uint64_t number) override { return number + step; }
  __attribute__((noinline)) std::uint64_t second(std::uint64_t number) override { return number ^ step; }
  std::uint64_t step = 3;
};

thread_local std::vector<std::uint64_t> scratch(64, 1);

namespace {

struct Dice {
  std::uint64_t operator()() {
    state = state * 6364136223846793005 + 1442695040888963407;
    return state >> 24;
  }
  std::uint64_t state = 1;
};

std::uint64_t sorting() {
  std::vector<std::uint64_t> numbers(1'000'000);
  std::generate(numbers.begin(), numbers.end(), Dice());
  std::sort(numbers.begin(), numbers.end());
  return numbers[1000];
}

std::uint64_t hashing() {
  std::unordered_map<std::uint64_t, std::uint64_t> counts;
  Dice dice;
  for (int step = 0; step < 5'000'000; ++step) ++counts[dice() % 20'000];
  return counts[7];
}

std::uint64_t strings() {
  std::map<std::string, std::uint64_t> counts;
  Dice dice;
  for (int step = 0; step < 400'000; ++step) ++counts["the depot at number " + std::to_string(dice() % 2000)];
  return counts.begin()->second;
}

std::uint64_t chasing() {
  struct Link {
    Link *next;
    std::uint64_t weight;
  };
  std::vector<Link> links(2000);
  for (std::size_t nth = 0; nth < links.size(); ++nth) links[nth] = {&links[(nth * 1021 + 1) % links.size()], nth};
  std::uint64_t sum = 0;
  const Link *at = links.data();
  for (int step = 0; step < 50'000'000; ++step) {
    sum += at->weight;
    at = at->next;
  }
  return sum;
}

__attribute__((noinline)) void blend(std::uint32_t *__restrict to, const std::uint32_t *from, std::size_t count) {
  for (std::size_t nth = 0; nth < count; ++nth) {
    if (from[nth] & 1) to[nth] += from[nth] * 3;
  }
}

std::uint64_t vectors() {
  std::vector<std::uint32_t> to(128), from(128);
  std::generate(from.begin(), from.end(), Dice());
  for (int round = 0; round < 2'000'000; ++round) blend(to.data(), from.data(), to.size());
  return std::accumulate(to.begin(), to.end(), std::uint64_t{0});
}

// Nothing but calls, of which half go through a thunk, which the pass makes an ordinary function.
std::uint64_t calls() {
  Both both;
  First *volatile first = &both;
  Second *volatile second = &both;
  std::uint64_t number = 0;
  for (int step = 0; step < 30'000'000; ++step) number = second->second(first->first(number));
  return number;
}

// The pass moves a thread-local variable's initialiser out of line.
std::uint64_t per_thread() {
  Dice dice;
  for (int step = 0; step < 30'000'000; ++step) ++scratch[dice() % 64];
  return scratch[7];
}

}  // namespace

int main(int argc, char **argv) {
  const std::map<std::string, std::uint64_t (*)()> kernels = {{"sorting", sorting}, {"hashing", hashing}, {"strings", strings},
                                                              {"chasing", chasing}, {"vectors", vectors}, {"calls", calls},
                                                              {"per-thread", per_thread}};
  std::function<std::uint64_t()> kernel = kernels.at(argv[1]);
#ifdef WITH_PASS
  if (argc > 2) kernel = [body = kernels.at(argv[1])] { return holdfast::plain::atomically(body); };
#endif
  const std::clock_t start = std::clock();
  const std::uint64_t result = kernel();
  std::printf("%.4f %lu\n", static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC, result);
}
