#include "last_stores.hpp"

#include <algorithm>

#include "guard.hpp"

namespace holdfast::plain {
namespace {

// Longer copies would crowd out the variables.
constexpr std::size_t longest_watched_copy = 64;

}  // namespace

void LastStores::note(const void *to, const void *from, std::size_t len) {
  const auto *const start = static_cast<const unsigned char *>(to), *const source = static_cast<const unsigned char *>(from);
  if (len > longest_watched_copy) {
    for (std::size_t nth = 0; nth < count_; ++nth) words_[nth].note(start, source, len);
    return;
  }
  for (const unsigned char *at = start - address(to) % sizeof Word::bytes; at < start + len; at += sizeof Word::bytes) {
    if (Word *const word = find(at, from)) word->note(start, source, len);
  }
}

void LastStores::clear() {
  if (count_ > 0) slots_ = {};
  count_ = 0;
}

LastStores::Word *LastStores::find(const unsigned char *at, bool may_add) {
  for (std::size_t nth = address(at) * 0x9e3779b97f4a7c15 >> 40;; ++nth) {
    std::uint8_t &slot = slots_[nth % slots_.size()];
    if (slot == 0) {
      if (!may_add || count_ == most_words) return nullptr;
      words_[count_] = {at, {}, 0, 0};
      slot = ++count_;
    }
    if (words_[slot - 1].at == at) return &words_[slot - 1];
  }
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
