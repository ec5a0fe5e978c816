// The local containers whose elements a try has moved into the space.
//
// An exception drops a section's writes to the space, and keeps the local ones. So if such a container outlives that section, its
// elements would be in neither place.
#pragma once

#include <algorithm>
#include <cstdint>

#include "own_heap.hpp"
#include "undo_log.hpp"

namespace holdfast::plain {

class Moves {
 public:
  // A container's address in the body's frames, or the start of the try's block that has it. Null for all that is older than the try.
  using Place = const void *;

  // Elements often go by way of a parameter or a temporary. In both of these, `place` is that of the container `from`.
  void note_local(const void *to, const void *from, Place place, bool is_in_inner_section) {
    const Place origin = take_origin(from, place);
    if (!origin || is_in_inner_section) origin_by_container_[to] = origin;
    else forget(to);
  }
  void note_into_space(const void *from, Place place) {
    count_by_source_[place] = ++count_;
    count_by_source_[take_origin(from, place)] = count_;
  }
  void forget(const void *container) { origin_by_container_.erase(container); }

  // Of the moves into the space.
  std::uint64_t count() const { return count_; }

  // Whether `test` holds for any place that has lost elements since there were so many.
  template <class Test>
  bool any_source_since(std::uint64_t count, Test test) const {
    const auto holds = [&](const auto &source) { return source.second > count && test(source.first); };
    return count_ > count && std::any_of(count_by_source_.begin(), count_by_source_.end(), holds);
  }

  void forget_freed(UndoLog &log) {
    erase_where(count_by_source_, [&](const auto &entry) { return log.was_freed(entry.first); });
    erase_where(origin_by_container_, [&](const auto &entry) { return log.was_freed(entry.first) || log.was_freed(entry.second); });
  }

 private:
  Place take_origin(const void *container, Place place) {
    const auto known = origin_by_container_.extract(container);
    return known ? known.mapped() : place;
  }

  OwnMap<const void *, Place> origin_by_container_;
  OwnMap<Place, std::uint64_t> count_by_source_;
  std::uint64_t count_ = 0;
};

}  // namespace holdfast::plain
