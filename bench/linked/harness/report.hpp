// The run's figures and its verdict, as one line of JSON with the fields of `holdfast bench rewrite`.
#pragma once

#include "verdict.hpp"

namespace bench {

// Returns whether the result is verified.
bool print_report(const Options &options, const Verdict &verdict);

}  // namespace bench
