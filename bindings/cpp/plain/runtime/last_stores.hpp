// What a try last stored in the process's own memory.
//
// If such a byte has another value when the try is undone, then code that the runtime does not see has written to it: a pure
// function, the program's allocator or another thread. Undoing would wipe that out.
#pragma once

#include <cstddef>
#include <cstdint>

#include "own_heap.hpp"

namespace holdfast::plain {

class LastStores {
 public:
  // Call before copying `from` there. If it is null, the new bytes are not known. If it throws bad_alloc, nothing is noted.
  void note(const void *to, const void *from, std::size_t len);
  void clear();

  // Whether `test` holds for the address of any byte that others have changed after the try.
  template <class Test>
  bool any_overwritten(Test test) {
    for (Word &word : words_) {
      word.compare(0, sizeof word.bytes);
      for (std::size_t byte = 0; byte < sizeof word.bytes; ++byte) {
        if ((word.overwritten >> byte & 1) && test(word.at + byte)) return true;
      }
    }
    return false;
  }

 private:
  struct Word {
    const unsigned char *at;
    unsigned char bytes[8];
    // A bit for each byte.
    std::uint8_t known, overwritten;

    void compare(std::size_t first, std::size_t end);
    void note(const unsigned char *to, const unsigned char *from, std::size_t len);
  };

  // It is 0 if the word is not watched.
  std::uint32_t &slot_of(const unsigned char *at);
  void grow();

  OwnVector<Word> words_;
  // A hash table, at most half full, of one more than an index of `words_`.
  OwnVector<std::uint32_t> slots_;
};

}  // namespace holdfast::plain
