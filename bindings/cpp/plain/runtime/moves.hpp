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

  // Elements often go by way of a parameter or a temporary.
  void note_local(Place to, Place from, bool is_from_frames) {
    const Place origin = take_origin(from, is_from_frames);
    if (to) origin_by_place_[to] = origin;
  }
  void note_into_space(Place from, bool is_from_frames) {
    count_by_source_[from] = ++count_;
    count_by_source_[take_origin(from, is_from_frames)] = count_;
  }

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
    erase_where(origin_by_place_, [&](const auto &entry) { return log.was_freed(entry.first) || log.was_freed(entry.second); });
  }

 private:
  // A block may have further containers.
  Place take_origin(Place from, bool is_from_frames) {
    const auto known = origin_by_place_.find(from);
    if (known == origin_by_place_.end()) return from;
    const Place origin = known->second;
    if (is_from_frames) origin_by_place_.erase(known);
    return origin;
  }

  OwnMap<Place, Place> origin_by_place_;
  OwnMap<Place, std::uint64_t> count_by_source_;
  std::uint64_t count_ = 0;
};

}  // namespace holdfast::plain
