#include "undo_log.hpp"

#include <algorithm>
#include <cerrno>
#include <cstring>

#include "guard.hpp"

namespace holdfast::plain {

void Ranges::add(const void *at, std::size_t len) {
  std::uintptr_t start = address(at), end = start + len;
  auto next = end_by_start_.upper_bound(end);
  while (next != end_by_start_.begin() && std::prev(next)->second >= start) {
    const auto touching = std::prev(next);
    start = std::min(start, touching->first);
    end = std::max(end, touching->second);
    end_by_start_.erase(touching);
  }
  end_by_start_.emplace_hint(next, start, end);
}

bool Ranges::overlaps(const void *at, std::size_t len) const {
  const auto next = end_by_start_.lower_bound(address(at) + len);
  return next != end_by_start_.begin() && std::prev(next)->second > address(at);
}

void UndoLog::remember(void *at, const void *from, std::size_t len) {
  keep_old_bytes(at, len);
  watch(at, from, len);
}

// A block of the try's own needs no watch. Only for a long write is it worth asking whether this is one.
void UndoLog::watch(const void *at, const void *from, std::size_t len) {
  if (from && (len <= LastStores::line_bytes || !was_allocated(at, len))) last_stores_.note(at, from, len);
  else last_stores_.forget(at, len);
}

void UndoLog::keep_old_bytes(void *at, std::size_t len) {
  std::uint32_t &guess = recent_[(address(at) * 0x9e3779b97f4a7c15 >> 32) % recent_.size()];
  if (guess < changes_.size() && changes_[guess].at == at && changes_[guess].len >= len) return;
  if (changes_.size() == changes_.capacity()) changes_.reserve(2 * changes_.size() + 16);
  const auto *const bytes = static_cast<const unsigned char *>(at);
  old_bytes_.insert(old_bytes_.end(), bytes, bytes + len);
  guess = changes_.size();
  changes_.push_back({at, len});
}

void UndoLog::reserve_action() {
  if (actions_.size() == actions_.capacity()) actions_.reserve(2 * actions_.size() + 8);
}

bool UndoLog::was_allocated(const void *at, std::size_t len) {
  for (; actions_covered_ < actions_.size(); ++actions_covered_) {
    const Action &action = actions_[actions_covered_];
    if (action.block_len > 0) allocated_.add(action.argument, action.block_len);
  }
  return allocated_.overlaps(at, len);
}

bool UndoLog::was_freed(const void *at) {
  for (; frees_covered_ < actions_.size(); ++frees_covered_) {
    const Action &action = actions_[frees_covered_];
    if (action.block_len > 0) len_by_block_[action.argument] = action.block_len;
    if (action.is_free && len_by_block_.count(action.argument)) freed_.add(action.argument, len_by_block_[action.argument]);
  }
  return freed_.overlaps(at, 1);
}

bool UndoLog::was_changed(const void *at, std::size_t len) {
  for (; changes_covered_ < changes_.size(); ++changes_covered_) {
    changed_.add(changes_[changes_covered_].at, changes_[changes_covered_].len);
  }
  return changed_.overlaps(at, len);
}

bool UndoLog::changed_older_memory() {
  return std::any_of(changes_.begin(), changes_.end(), [&](const Change &change) { return !was_allocated(change.at, change.len); });
}

void UndoLog::keep() {
  for (const Action &action : actions_) {
    if (action.on_keep) action.on_keep(action.argument);
  }
  clear();
}

// It allocates nothing, since the try may be ending for lack of memory.
bool UndoLog::is_older_and_not_errno(const void *at) const {
  const auto has_it = [=](const Action &action) { return Bytes{action.argument, action.block_len}.hold(at, 1); };
  return !Bytes{&errno, sizeof errno}.hold(at, 1) && std::none_of(actions_.begin(), actions_.end(), has_it);
}

// The bytes go first, since some lie in blocks that the actions free.
void UndoLog::undo() {
  if (last_stores_.any_overwritten([this](const void *at) { return is_older_and_not_errno(at); })) {
    stop({"a section cannot be undone, since it shares a variable with a HOLDFAST_PURE function, the program's own allocator or "
          "another thread, which has written to it too"});
  }
  std::size_t end = old_bytes_.size();
  for (auto change = changes_.rbegin(); change != changes_.rend(); ++change) {
    end -= change->len;
    std::memcpy(change->at, old_bytes_.data() + end, change->len);
  }
  for (auto action = actions_.rbegin(); action != actions_.rend(); ++action) {
    if (action->on_undo) action->on_undo(action->argument);
  }
  clear();
}

void UndoLog::clear() {
  changes_.clear();
  old_bytes_.clear();
  actions_.clear();
  last_stores_.clear();
  allocated_ = {};
  freed_ = {};
  changed_ = {};
  len_by_block_.clear();
  frees_covered_ = 0;
  actions_covered_ = 0;
  changes_covered_ = 0;
}

}  // namespace holdfast::plain
