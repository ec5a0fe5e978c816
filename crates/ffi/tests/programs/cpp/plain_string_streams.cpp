// String streams in small functions, where GCC inlines some of the library's functions and calls others.
#include <holdfast/plain.hpp>
#include <iomanip>
#include <sstream>

#include "check.hpp"

template <class Stream, int width>
static std::string spell(int number) {
  Stream fresh, extended(std::string("truck"), std::ios::out | std::ios::ate);
  fresh << std::setw(width) << number;
  extended << std::quoted(fresh.str());
  fresh.str(extended.str());
  return fresh.str() + std::move(extended).str();
}

static void their_text_can_be_set_and_taken() {
  holdfast::plain::use(ours());
  const auto body = [] {
    return spell<std::ostringstream, 2>(1) + spell<std::ostringstream, 30>(2) + spell<std::stringstream, 3>(3) + spell<std::stringstream, 40>(4);
  };
  CHECK(holdfast::plain::atomically(body) == body());
}

MAIN(CASE(their_text_can_be_set_and_taken))
