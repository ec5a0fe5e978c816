// The references that a try has added to older shared_ptrs and weak_ptrs.
//
// Other threads change the same counts, so no log can put them back. But a reference can be dropped again, and the try may drop those
// that it has added itself: the older one keeps the object alive.
#pragma once

#include <utility>

#include "own_heap.hpp"

namespace holdfast::plain {

class References {
 public:
  // The try's next atomic write may be one that changes this count by 1 or -1.
  void announce(const void *count, int change) { announced_ = {count, change}; }

  // Whether the try may make an atomic write there.
  bool admit(const void *at) {
    const auto [count, change] = std::exchange(announced_, {});
    if (at != count || added_[count] + change < 0) return false;
    if ((added_[count] += change) == 0) added_.erase(count);
    return true;
  }

  void drop_all() const {
    for (const auto &[count, added] : added_) __atomic_fetch_sub(static_cast<int *>(const_cast<void *>(count)), added, __ATOMIC_ACQ_REL);
  }

 private:
  std::pair<const void *, int> announced_;
  OwnMap<const void *, int> added_;
};

}  // namespace holdfast::plain
