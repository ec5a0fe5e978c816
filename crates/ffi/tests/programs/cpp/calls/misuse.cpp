// Each -DCASE but 0 must stop the build.
#include <array>
#include <holdfast/plain.hpp>

namespace plain = holdfast::plain;

void misuse(const void *about, [[maybe_unused]] int number, [[maybe_unused]] std::string text) {
#if CASE == 0
  plain::call(about, [=] { return number; });
#elif CASE == 1
  plain::call(about, [&] { return number; });
#elif CASE == 2
  plain::call(about, [=] { return text.size(); });
#elif CASE == 3
  plain::call(about, [] { return std::string(); });
#elif CASE == 4
  plain::call(about, [=]() mutable { return ++number; });
#elif CASE == 5
  plain::call(about, [] { return std::array<char, 70000>(); });
#endif
}
