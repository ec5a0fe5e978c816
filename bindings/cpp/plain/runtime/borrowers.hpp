// A try's borrowers: the allocators outside the space that own memory in it (holdfast/allocator.hpp).
//
// An exception drops writes to the space and keeps local ones, so no borrower may be alive then. Nor may one outlive its section.
#pragma once

#include <cstdint>
#include <optional>

#include "guard.hpp"
#include "own_heap.hpp"

namespace holdfast::plain {

class Borrowers {
 public:
  // A container that borrows, and the function that gives it local memory instead.
  struct Container {
    Bytes place;
    void (*make_local)(void *);
  };

  std::int64_t in_frames() const { return in_frames_; }
  std::int64_t elsewhere() const { return elsewhere_; }
  void count(const void *allocator, bool is_in_frames, int change) {
    (is_in_frames ? in_frames_ : elsewhere_) += change;
    if (is_in_frames || change >= 0) return;
    const auto next = in_buffers_.upper_bound(allocator);
    if (next != in_buffers_.begin() && std::prev(next)->second.place.hold(allocator, 1)) in_buffers_.erase(std::prev(next));
  }

  // `std::stable_sort` and its kin hold elements in a buffer from `new (std::nothrow)`. Containers there may borrow.
  void add_buffer(Bytes buffer) { len_by_buffer_[buffer.start] = buffer.len; }
  void note_free(const void *block) { len_by_buffer_.erase(block); }
  bool admit_to_buffer(const Container &container) {
    const auto next = len_by_buffer_.upper_bound(container.place.start);
    if (next == len_by_buffer_.begin() || !Bytes{std::prev(next)->first, std::prev(next)->second}.hold(container.place.start, 1)) return false;
    in_buffers_[container.place.start] = container;
    return true;
  }
  // Once the body has ended, any that is left is in a block of the program's own.
  std::optional<Container> take_from_buffer() {
    if (in_buffers_.empty()) return std::nullopt;
    return in_buffers_.extract(in_buffers_.begin()).mapped();
  }

 private:
  std::int64_t in_frames_ = 0, elsewhere_ = 0;
  OwnMap<const void *, std::size_t> len_by_buffer_;
  OwnMap<const void *, Container> in_buffers_;
};

}  // namespace holdfast::plain
