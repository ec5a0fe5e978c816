// Hashing and random numbers that are the same in every process, given the same seed.
#pragma once

#include <cstdint>

namespace bench {

using u64 = std::uint64_t;

// The finaliser of SplitMix64: a bijection in which every bit depends on every other.
constexpr u64 mix(u64 word) {
  word = (word ^ (word >> 30)) * 0xbf58476d1ce4e5b9;
  word = (word ^ (word >> 27)) * 0x94d049bb133111eb;
  return word ^ (word >> 31);
}

inline constexpr u64 GOLDEN_RATIO = 0x9e3779b97f4a7c15;

template <class... Rest>
constexpr u64 mix(u64 first, u64 second, Rest... rest) {
  return mix(mix(first + GOLDEN_RATIO) ^ second, rest...);
}

class Random {
 public:
  using result_type = u64;

  explicit Random(u64 seed) : state_(mix(seed)) {}

  static constexpr u64 min() { return 0; }
  static constexpr u64 max() { return UINT64_MAX; }
  u64 operator()() { return mix(state_ += GOLDEN_RATIO); }

  u64 below(u64 limit) { return (*this)() % limit; }
  u64 between(u64 least, u64 most) { return least + below(most - least + 1); }
  // From 0, and less than 1.
  double fraction() { return static_cast<double>((*this)() >> 11) * 0x1p-53; }

 private:
  u64 state_;
};

}  // namespace bench
