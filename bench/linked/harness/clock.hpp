// Wall clocks align the parts' timelines and say when to stop waiting. No verdict depends on them.
#pragma once

#include <algorithm>
#include <chrono>
#include <cmath>

#include "options.hpp"

namespace bench {

using Clock = std::chrono::steady_clock;
using Seconds = std::chrono::duration<double>;

// A part that has been silent for this long is not waited for. It exceeds the pause of a faulty run.
inline constexpr std::chrono::seconds SILENCE_LIMIT{15};

inline Clock::duration from_seconds(double seconds) {
  return std::chrono::duration_cast<Clock::duration>(Seconds(seconds));
}

inline u64 to_us(Clock::duration time) { return std::chrono::duration_cast<std::chrono::microseconds>(time).count(); }

inline double unix_time() { return Seconds(std::chrono::system_clock::now().time_since_epoch()).count(); }

// All parts poll the same home, so with many parts each does it less often.
inline Seconds poll_period(Part part) { return Seconds(std::min(0.05 + 0.002 * part.count, 3.0)); }

}  // namespace bench
