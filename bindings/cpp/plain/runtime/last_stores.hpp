// What a try last stored in the process's own memory.
//
// If such a byte has another value when the try is undone, then code that the runtime does not see has written to it: a pure
// function, the program's allocator or another thread. Undoing would wipe that out.
//
// Only the first words that a try stores to are watched. So this needs no memory, which might come from that very allocator.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

namespace holdfast::plain {

class LastStores {
 public:
  static constexpr std::size_t most_words = 255;

  // Call before copying `from` there. If it is null, the new bytes are not known.
  void note(const void *to, const void *from, std::size_t len);
  void clear();

  // Whether `test` holds for the address of any byte that others have changed after the try.
  template <class Test>
  bool any_overwritten(Test test) {
    for (std::size_t nth = 0; nth < count_; ++nth) {
      Word &word = words_[nth];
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

  // Null if it is not watched.
  Word *find(const unsigned char *at, bool may_add);

  std::array<Word, most_words> words_;
  std::size_t count_ = 0;
  // A hash table, at most half full, of one more than an index of `words_`.
  std::array<std::uint8_t, 512> slots_{};
};

}  // namespace holdfast::plain
