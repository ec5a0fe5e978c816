#include "last_stores.hpp"

#include <algorithm>

#include "guard.hpp"

namespace holdfast::plain {
namespace {

// A longer copy adds no words, since each takes four times its size.
constexpr std::size_t longest_watched_copy = 64;
constexpr std::size_t first_slots = 64;

}  // namespace

void LastStores::note(const void *to, const void *from, std::size_t len) {
  const auto *const start = static_cast<const unsigned char *>(to), *const source = static_cast<const unsigned char *>(from);
  const std::size_t most_words = len / sizeof Word::bytes + 2;
  const bool may_add = from && len <= longest_watched_copy;
  if (!may_add && words_.size() <= most_words) {
    for (Word &word : words_) word.note(start, source, len);
    return;
  }
  if (may_add && 2 * (words_.size() + most_words) > slots_.size()) grow();
  for (const unsigned char *at = start - address(to) % sizeof Word::bytes; at < start + len; at += sizeof Word::bytes) {
    std::uint32_t &slot = slot_of(at);
    if (slot == 0 && may_add) {
      words_.push_back({at, {}, 0, 0});
      slot = words_.size();
    }
    if (slot != 0) words_[slot - 1].note(start, source, len);
  }
}

void LastStores::clear() {
  words_.clear();
  slots_.clear();
}

std::uint32_t &LastStores::slot_of(const unsigned char *at) {
  for (std::size_t nth = address(at) * 0x9e3779b97f4a7c15 >> 32;; ++nth) {
    std::uint32_t &slot = slots_[nth & (slots_.size() - 1)];
    if (slot == 0 || words_[slot - 1].at == at) return slot;
  }
}

void LastStores::grow() {
  const std::size_t count = std::max(first_slots, 2 * slots_.size());
  if (count > UINT32_MAX) throw std::bad_alloc();
  words_.reserve(count / 2);
  slots_ = OwnVector<std::uint32_t>(count);
  for (std::size_t nth = 0; nth < words_.size(); ++nth) slot_of(words_[nth].at) = nth + 1;
}

void LastStores::Word::compare(std::size_t first, std::size_t end) {
  for (std::size_t byte = first; byte < end; ++byte) {
    if ((known >> byte & 1) && at[byte] != bytes[byte]) overwritten |= 1 << byte;
  }
}

void LastStores::Word::note(const unsigned char *to, const unsigned char *from, std::size_t len) {
  if (to >= at + sizeof bytes || to + len <= at) return;
  const std::size_t first = std::max(to, at) - at, end = std::min(to + len, at + sizeof bytes) - at;
  compare(first, end);
  const unsigned mask = (1u << end) - (1u << first);
  known = from ? known | mask : known & ~mask;
  if (from) std::copy_n(from + (at + first - to), end - first, bytes + first);
}

}  // namespace holdfast::plain
