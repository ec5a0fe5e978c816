// Draws ranks by Zipf's law, by default with the exponent at which the most popular 5% take 60% of the draws.
#pragma once

#include <algorithm>
#include <cmath>
#include <vector>

#include "harness/random.hpp"

namespace bench {

class Popularity {
 public:
  Popularity(u64 ranks, double exponent) : weight_up_to_(ranks) { weigh(exponent); }

  explicit Popularity(u64 ranks) : weight_up_to_(ranks) {
    const u64 popular = std::max<u64>(1, std::llround(POPULAR_FRACTION * ranks));
    double too_flat = 0, too_steep = 4;
    while (too_steep - too_flat > 1e-4) {
      const double exponent = (too_flat + too_steep) / 2;
      weigh(exponent);
      (weight_up_to_[popular - 1] < POPULAR_SHARE * weight_up_to_.back() ? too_flat : too_steep) = exponent;
    }
  }

  u64 draw(Random &random) const {
    const double point = random.fraction() * weight_up_to_.back();
    return std::lower_bound(weight_up_to_.begin(), weight_up_to_.end(), point) - weight_up_to_.begin();
  }

 private:
  static constexpr double POPULAR_FRACTION = 0.05, POPULAR_SHARE = 0.6;

  void weigh(double exponent) {
    double sum = 0;
    for (u64 rank = 0; rank < weight_up_to_.size(); ++rank) weight_up_to_[rank] = sum += std::pow(rank + 1, -exponent);
  }

  std::vector<double> weight_up_to_;
};

}  // namespace bench
