// Each -DCASE but 0 must stop the build.
#include <array>
#include <holdfast.hpp>

using holdfast::Section;

void misuse(const holdfast::Space &space, hf_addr about, [[maybe_unused]] int number, [[maybe_unused]] std::string text) {
#if CASE == 0
  space.call(about, [=](Section &) { return number; });
#elif CASE == 1
  space.call(about, [&](Section &) { return number; });
#elif CASE == 2
  space.call(about, [=](Section &) { return text.size(); });
#elif CASE == 3
  space.call(about, [](Section &) { return std::string(); });
#elif CASE == 4
  space.call(about, [=](Section &) mutable { return ++number; });
#elif CASE == 5
  space.call(about, [](Section &) { return std::array<char, 70000>(); });
#elif CASE == 6
  holdfast::depends_on(&number);
#endif
}
