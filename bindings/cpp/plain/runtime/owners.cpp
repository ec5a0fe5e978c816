#include "owners.hpp"

#include <algorithm>
#include <cstring>

namespace holdfast::plain {
namespace {

// 0 unless it is in the space.
hf_addr held_by(const void *owner) {
  const void *held;
  std::memcpy(&held, owner, sizeof held);
  return is_shared(held) ? address(held) : 0;
}

}  // namespace

void Owners::begin_try(hf_addr first_frame) {
  *this = {};
  innermost_.first_frame = first_frame;
}

void Owners::begin_inner(hf_addr first_frame) {
  outer_.push_back(std::move(innermost_));
  innermost_ = {first_frame, {}};
}

void Owners::end_inner() {
  Section &outer = outer_.back();
  while (!innermost_.by_place.empty()) {
    auto node = innermost_.by_place.extract(innermost_.by_place.begin());
    const bool is_alive = node.mapped().is_alive;
    if (outer.ends_before(node.key())) outer.by_place.insert(std::move(node)).position->second.is_alive = is_alive;
  }
  innermost_ = std::move(outer);
  outer_.pop_back();
}

void Owners::note(const void *owner, holdfast_plain_owner_event event) {
  if (!innermost_.ends_before(owner)) return;
  const auto [entry, is_new] = innermost_.by_place.try_emplace(owner, Owner{0, true});
  Owner &known = entry->second;
  if (is_new && event != holdfast_plain_owner_made) known.first_held = held_by(owner);
  if (is_new && known.first_held) is_deleted_[known.first_held] = false;
  // A destructor may go on to change it.
  if (event != holdfast_plain_owner_changed) known.is_alive = event == holdfast_plain_owner_made;
}

void Owners::note_free(hf_addr block, std::size_t len) {
  for (auto held = is_deleted_.lower_bound(block); held != is_deleted_.end() && held->first < block + len; ++held) held->second = true;
}

void Owners::forget_freed(UndoLog &log) {
  const auto prune = [&](Section &section) {
    for (auto &[place, owner] : section.by_place) owner.is_alive = owner.is_alive && !log.was_freed(place);
    erase_where(section.by_place, [&](const auto &entry) { return !entry.second.first_held && log.was_freed(entry.first); });
  };
  prune(innermost_);
  std::for_each(outer_.begin(), outer_.end(), prune);
}

bool Owners::hold_what_they_held() const {
  OwnMap<hf_addr, long> gains;
  for (const auto &[place, owner] : innermost_.by_place) {
    --gains[owner.first_held];
    if (owner.is_alive) ++gains[held_by(place)];
  }
  gains.erase(0);
  return std::all_of(gains.begin(), gains.end(), [this](const auto &gain) { return gain.second == 0 || (gain.second < 0 && is_deleted_.at(gain.first)); });
}

}  // namespace holdfast::plain
