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
  // Memory is watched in aligned lines of this size, with a bit for each byte.
  static constexpr std::size_t line_bytes = 64;

  // Call before copying `from` there. If it throws bad_alloc, nothing is noted.
  void note(const void *to, const void *from, std::size_t len);
  // Call before any other write.
  void forget(const void *to, std::size_t len);
  void clear();

  // Whether `test` holds for the address of any byte that others have changed after the try.
  template <class Test>
  bool any_overwritten(Test test) {
    for (Line &line : lines_) {
      line.compare(line.known);
      for (std::uint64_t left = line.overwritten; left; left &= left - 1) {
        if (test(line.at + __builtin_ctzl(left))) return true;
      }
    }
    return false;
  }

 private:
  struct Line {
    const unsigned char *at;
    unsigned char bytes[line_bytes];
    std::uint64_t known, overwritten;

    void compare(std::uint64_t which);
    // If `from` is null, the new bytes are not known.
    void note(const unsigned char *to, const unsigned char *from, std::size_t len);
  };

  // It is 0 if the line is not watched.
  std::uint32_t &slot_of(const unsigned char *at);
  void make_room(std::size_t lines);

  OwnVector<Line> lines_;
  // A hash table, at most half full, of one more than an index of `lines_`.
  OwnVector<std::uint32_t> slots_;
};

}  // namespace holdfast::plain
