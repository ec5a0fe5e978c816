// Stand-ins for clocks, calendars, and what else each try asks anew. This file is compiled with the pass.
#include <sys/time.h>
#include <unistd.h>

#include <chrono>
#include <cstdlib>
#include <cstring>
#include <ctime>
#include <thread>

#include "block.hpp"
#include "uninstrumented.hpp"

namespace holdfast::plain {
namespace {

// An executor has its own machine's clocks and time zone, so it sends the call back to its caller.
template <auto function, class... Arguments>
HOLDFAST_PURE auto in_own_process(Arguments... arguments) {
  Block::decline_if_executing();
  return function(arguments...);
}

template <auto function>
auto ask() { return in_own_process<function>(); }

std::time_t read_seconds(std::time_t *into) {
  const std::time_t now = in_own_process<std::time>(nullptr);
  if (into) *into = now;
  return now;
}

template <auto read>
int read_clock(clockid_t clock, timespec *into) {
  timespec now;
  const int status = in_own_process<read>(clock, &now);
  if (status == 0 && into) *into = now;
  return status;
}

int read_timespec(timespec *into, int base) {
  timespec now;
  if (!in_own_process<timespec_get>(&now, base)) return 0;
  *into = now;
  return base;
}

int read_time_of_day(timeval *into, struct timezone *zone_into) {
  timeval now;
  struct timezone zone;
  const int status = in_own_process<gettimeofday>(&now, &zone);
  if (into) *into = now;
  if (zone_into) *zone_into = zone;
  return status;
}

template <auto split>
std::tm *split_time(const std::time_t *time, std::tm *into) {
  const std::time_t copy = *time;
  std::tm parts;
  if (!in_own_process<split>(&copy, &parts)) return nullptr;
  *into = parts;
  return into;
}

// The C library has one result for all threads, which no restart could put back.
template <auto split>
std::tm *split_time_in_place(const std::time_t *time) { return split_time<split>(time, &last_time.parts); }

char *spell_parts(const std::tm *parts, char *into) {
  const std::tm copy = *parts;
  char text[sizeof last_time.text];
  return in_own_process<asctime_r>(&copy, &text[0]) ? std::strcpy(into, text) : nullptr;
}

char *spell_time(const std::time_t *time, char *into) {
  std::tm parts;
  return split_time<localtime_r>(time, &parts) ? spell_parts(&parts, into) : nullptr;
}

// Unlike `localtime_r`, `localtime` looks at TZ each time.
std::tm *split_local_time(const std::time_t *time) {
  in_own_process<tzset>();
  return split_time_in_place<localtime_r>(time);
}

char *spell_parts_in_place(const std::tm *parts) { return parts ? spell_parts(parts, last_time.text) : nullptr; }
char *spell_time_in_place(const std::time_t *time) { return spell_parts_in_place(split_local_time(time)); }

template <auto join>
std::time_t join_time(std::tm *parts) {
  std::tm copy = *parts;
  const std::time_t time = in_own_process<join>(&copy);
  *parts = copy;
  return time;
}

std::size_t print_time(char *to, std::size_t capacity, const char *format, const std::tm *parts) {
  const OwnString format_copy(format);
  const std::tm copy = *parts;
  OwnString text(capacity, 0);
  const std::size_t len = in_own_process<std::strftime>(text.data(), capacity, format_copy.c_str(), &copy);
  if (capacity > 0) std::memcpy(to, text.data(), len + 1);
  return len;
}

}  // namespace

StandIns clock_stand_ins() {
  return {
#include "../stand_ins/clocks.def"
  };
}

}  // namespace holdfast::plain
