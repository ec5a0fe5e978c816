// Memory for many records of one type, taken from the heap in a few large pieces.
//
// That heap is the program's too. If each record of a written page came by itself, the program's next block would lie behind it, on
// a new page, which would need a new record.
#pragma once

#include <algorithm>
#include <new>
#include <type_traits>

#include "own_heap.hpp"

namespace holdfast::plain {

template <class Record>
class Slabs {
  static_assert(std::is_trivially_destructible_v<Record>);

 public:
  Slabs() = default;
  Slabs(const Slabs &) = delete;
  ~Slabs() { clear(); }

  template <class Argument>
  Record *make(Argument argument) {
    if (free_.empty()) grow();
    Record *const record = new (free_.back()) Record(argument);
    free_.pop_back();
    return record;
  }
  void give_back(Record *record) noexcept { free_.push_back(record); }

  // Ends every record.
  void clear() noexcept {
    for (Record *const slab : slabs_) __libc_free(slab);
    slabs_.clear();
    free_.clear();
    capacity_ = 0;
  }

 private:
  static constexpr std::size_t most_per_slab = 128;

  void grow() {
    const std::size_t count = std::clamp<std::size_t>(capacity_, 1, most_per_slab);
    // So that `give_back` needs no memory.
    if (free_.capacity() < capacity_ + count) free_.reserve(2 * capacity_ + 8);
    slabs_.push_back(nullptr);
    slabs_.back() = OwnHeap<Record>().allocate(count);
    capacity_ += count;
    for (std::size_t nth = count; nth > 0; --nth) free_.push_back(slabs_.back() + nth - 1);
  }

  OwnVector<Record *> slabs_, free_;
  std::size_t capacity_ = 0;
};

}  // namespace holdfast::plain
