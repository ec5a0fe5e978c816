#include "moves.hpp"

#include <cxxabi.h>

#include <algorithm>

namespace holdfast::plain {

void Moves::note(const void *to, const void *from, Moved what, UndoLog &log) {
  Origin origin = with_earlier(origin_of(from, what, log), from, log);
  if (what == Moved::all) forget(from);
  if (!to) {
    last_by_depth_[origin.depth] = ++count_;
    if (origin.place) last_by_place_[origin.place] = count_;
    // It may have been just the way there, and yet outlive the section.
    if (what == Moved::all && log.allocation_of(from)) last_by_place_[from] = count_;
    return;
  }
  if (what == Moved::some || what == Moved::buffer) origin = with_earlier(origin, to, log);
  // To follow each move between the outermost section's own blocks would make a sort take three times as long.
  if (sections_.size() == 1 && !is_in_frames(to)) origin.place = nullptr;
  if (origin.depth < sections_.size() || origin.place) origin_by_container_[to] = origin;
  else forget(to);
}

Moves::Origin Moves::origin_of(const void *from, Moved what, UndoLog &log) const {
  if (what == Moved::constant) return {sections_.size(), nullptr};
  const auto count_sections = [&](auto test) -> std::size_t { return std::count_if(sections_.begin(), sections_.end(), test); };
  if (is_in_frames(from)) {
    return {count_sections([&](const Section &section) { return address(from) < section.first_frame; }), nullptr};
  }
  const Action *const block = log.allocation_of(from);
  // A buffer that the try has not allocated may be the new result of a pure function.
  if (!block) return {what == Moved::buffer ? sections_.size() : 0, nullptr};
  return {count_sections([&](const Section &section) { return section.actions_before < block->number; }), what == Moved::buffer ? nullptr : from};
}

Moves::Origin Moves::with_earlier(Origin origin, const void *container, UndoLog &log) const {
  const auto known = origin_by_container_.find(container);
  if (known == origin_by_container_.end()) return origin;
  const Origin &earlier = known->second;
  return {std::min(origin.depth, earlier.depth), earlier.place && !log.was_freed(earlier.place) ? earlier.place : origin.place};
}

void Moves::forget_freed(UndoLog &log) {
  const auto is_freed = [&](const auto &entry) { return log.was_freed(entry.first); };
  erase_where(last_by_place_, is_freed);
  erase_where(origin_by_container_, is_freed);
  for (auto &[container, origin] : origin_by_container_) {
    if (log.was_freed(origin.place)) origin.place = nullptr;
  }
}

bool Moves::are_lost(const void *exception, UndoLog &log) const {
  const std::uint64_t before = sections_.back().moves_before;
  if (count_ == before) return false;
  for (const auto &[depth, last] : last_by_depth_) {
    if (depth < sections_.size() && last > before) return true;
  }
  return std::any_of(last_by_place_.begin(), last_by_place_.end(), [&](const auto &entry) {
    if (entry.second <= before || log.was_freed(entry.first)) return false;
    // An exception's memory is kept until the try ends.
    const Action *const block = log.allocation_of(entry.first);
    return block && (block->on_undo != abi::__cxa_free_exception || block->argument == exception);
  });
}

}  // namespace holdfast::plain
