// A try's borrowers: the allocators outside the space that own memory in it (holdfast/allocator.hpp).
//
// None may outlive its section.
#pragma once

#include <cstdint>
#include <iterator>

#include "guard.hpp"
#include "own_heap.hpp"

namespace holdfast::plain {

class Borrowers {
 public:
  std::int64_t in_frames() const { return in_frames_; }
  std::int64_t elsewhere() const { return elsewhere_; }
  void count(const void *allocator, bool is_in_frames, int change) {
    (is_in_frames ? in_frames_ : elsewhere_) += change;
    if (Buffer *const buffer = is_in_frames ? nullptr : buffer_of(allocator)) buffer->borrowers += change;
  }

  // `std::stable_sort` and its kin hold elements in a buffer from `new (std::nothrow)`. Containers there may borrow.
  // `site` is the code that has allocated it.
  void add_buffer(Bytes buffer, const void *site) { buffers_[buffer.start] = {buffer.len, site, 0}; }
  void note_free(const void *block) { buffers_.erase(block); }
  bool is_in_buffer(const void *container) { return buffer_of(container); }
  // Once the body has ended, a buffer that still has a borrower is a block of the program's own. The visitor gets its site.
  template <class Visit>
  void each_site_with_borrowers(Visit visit) const {
    for (const auto &[start, buffer] : buffers_) {
      if (buffer.borrowers > 0) visit(buffer.site);
    }
  }

 private:
  struct Buffer {
    std::size_t len;
    const void *site;
    std::int64_t borrowers;
  };

  Buffer *buffer_of(const void *at) {
    const auto next = buffers_.upper_bound(at);
    if (next == buffers_.begin()) return nullptr;
    auto &[start, buffer] = *std::prev(next);
    return Bytes{start, buffer.len}.hold(at, 1) ? &buffer : nullptr;
  }

  std::int64_t in_frames_ = 0, elsewhere_ = 0;
  OwnMap<const void *, Buffer> buffers_;
};

}  // namespace holdfast::plain
