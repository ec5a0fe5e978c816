// This process's threads, each making one update after another, and the clock that they are measured by.
#pragma once

#include "team.hpp"

namespace bench {

// Runs until the time is up and every update under way has ended, and publishes the measurement as it goes.
void run_threads(const Space &space, const Options &options, Workload &workload, const Team &team, const Seat &seat,
                 Clock::time_point start);

}  // namespace bench
