#include "twin.hpp"

#ifndef NUMBER
#define NUMBER 2
#endif

using holdfast::Section;
using Word = holdfast::Ptr<std::int64_t>;

static Answer answer(const holdfast::Space &space, hf_addr busy) {
  return space.call(busy, [=](Section &section) { return section.load(Word(busy)), Answer{NUMBER, getpid()}; });
}

Answer twins_answer(const holdfast::Space &space, hf_addr busy) { return answer(space, busy); }
