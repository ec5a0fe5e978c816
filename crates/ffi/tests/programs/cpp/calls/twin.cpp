#include "twin.hpp"

#ifndef NUMBER
#define NUMBER 2
#endif

static Answer answer(const std::int64_t *busy) {
  return holdfast::plain::call(busy, [=] { return Answer{*busy < 0 ? 0 : NUMBER, pure_pid()}; });
}

Answer twins_answer(const std::int64_t *busy) { return answer(busy); }
