#include "last_stores.hpp"

#include <algorithm>

#include "guard.hpp"

namespace holdfast::plain {
namespace {

constexpr std::size_t first_slots = 64;

std::size_t most_lines_in(std::size_t len) { return len / LastStores::line_bytes + 2; }

}  // namespace

void LastStores::note(const void *to, const void *from, std::size_t len) {
  const auto *const start = static_cast<const unsigned char *>(to);
  make_room(lines_.size() + most_lines_in(len));
  for (const unsigned char *at = start - address(to) % line_bytes; at < start + len; at += line_bytes) {
    std::uint32_t &slot = slot_of(at);
    if (slot == 0) {
      lines_.push_back({at, {}, 0, 0});
      slot = lines_.size();
    }
    lines_[slot - 1].note(start, static_cast<const unsigned char *>(from), len);
  }
}

void LastStores::forget(const void *to, std::size_t len) {
  const auto *const start = static_cast<const unsigned char *>(to);
  if (lines_.size() <= most_lines_in(len)) {
    for (Line &line : lines_) line.note(start, nullptr, len);
    return;
  }
  for (const unsigned char *at = start - address(to) % line_bytes; at < start + len; at += line_bytes) {
    if (const std::uint32_t slot = slot_of(at)) lines_[slot - 1].note(start, nullptr, len);
  }
}

void LastStores::clear() {
  lines_.clear();
  slots_.clear();
}

std::uint32_t &LastStores::slot_of(const unsigned char *at) {
  for (std::size_t nth = address(at) / line_bytes * 0x9e3779b97f4a7c15 >> 32;; ++nth) {
    std::uint32_t &slot = slots_[nth & (slots_.size() - 1)];
    if (slot == 0 || lines_[slot - 1].at == at) return slot;
  }
}

void LastStores::make_room(std::size_t lines) {
  if (2 * lines <= slots_.size()) return;
  std::size_t count = first_slots;
  while (count < 2 * lines) count *= 2;
  if (count > UINT32_MAX) throw std::bad_alloc();
  lines_.reserve(count / 2);
  slots_ = OwnVector<std::uint32_t>(count);
  for (std::size_t nth = 0; nth < lines_.size(); ++nth) slot_of(lines_[nth].at) = nth + 1;
}

void LastStores::Line::compare(std::uint64_t which) {
  if (which == UINT64_MAX && std::equal(bytes, bytes + line_bytes, at)) return;
  for (; which; which &= which - 1) {
    const int byte = __builtin_ctzl(which);
    if (at[byte] != bytes[byte]) overwritten |= std::uint64_t{1} << byte;
  }
}

void LastStores::Line::note(const unsigned char *to, const unsigned char *from, std::size_t len) {
  if (len == 0 || to >= at + line_bytes || to + len <= at) return;
  const std::size_t first = std::max(to, at) - at, end = std::min(to + len, at + line_bytes) - at;
  const std::uint64_t mask = UINT64_MAX >> (line_bytes - (end - first)) << first;
  compare(known & mask);
  known = from ? known | mask : known & ~mask;
  if (from) std::copy_n(from + (at + first - to), end - first, bytes + first);
}

}  // namespace holdfast::plain
