// For stand-ins that are compiled with the pass. They copy their input with ordinary code, let the library work on the
// copies, and copy its output back. So the section sees every access, whether to the space or to local memory.
#pragma once

#include <holdfast/plain.hpp>
#include <string>

#include "calls.hpp"

namespace holdfast::plain {

template <class Letter>
using OwnText = std::basic_string<Letter, std::char_traits<Letter>, OwnHeap<Letter>>;
using OwnString = OwnText<char>;

template <class Work>
HOLDFAST_PURE auto uninstrumented(Work work) { return work(); }

template <class Letter>
std::size_t bounded_length(const Letter *text, std::size_t limit) {
  std::size_t len = 0;
  while (len < limit && text[len]) ++len;
  return len;
}

}  // namespace holdfast::plain
