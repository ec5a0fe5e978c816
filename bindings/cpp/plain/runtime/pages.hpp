// Finding a try's pages without a call into the library.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <holdfast.hpp>

namespace holdfast::detail {

constexpr bool is_in_one_page(hf_addr addr, std::size_t len) { return len <= HF_PAGE_SIZE && addr % HF_PAGE_SIZE <= HF_PAGE_SIZE - len; }

// A set of one page's bytes.
class ByteSet {
 public:
  // Each word has the bits of one line.
  static bool is_in_one_word(std::size_t from, std::size_t len) noexcept { return len <= 64 && from % 64 <= 64 - len; }
  static std::uint64_t bits(std::size_t from, std::size_t len) noexcept { return (len >= 64 ? UINT64_MAX : (std::uint64_t{1} << len) - 1) << from % 64; }
  std::uint64_t &word(std::size_t from) noexcept { return words_[from / 64]; }

  bool has_any(std::size_t from, std::size_t len) const noexcept {
    return is_in_one_word(from, len) ? (words_[from / 64] & bits(from, len)) != 0 : first(true, from, from + len) < from + len;
  }

  // The first byte that is in the set, or that is not. `end` if there is none before that.
  std::size_t first(bool is_in, std::size_t from, std::size_t end) const noexcept {
    for (; from < end; from += 64 - from % 64) {
      const std::uint64_t rest = (is_in ? words_[from / 64] : ~words_[from / 64]) >> from % 64;
      if (rest) return std::min(end, from + __builtin_ctzll(rest));
    }
    return end;
  }

  // Visits the start and the length of each stretch that is in the set, or that is not.
  template <class Visit>
  void each_run(bool is_in, std::size_t from, std::size_t end, Visit visit) const {
    for (std::size_t to; (from = first(is_in, from, end)) < end; from = to) {
      to = first(!is_in, from, end);
      visit(from, to - from);
    }
  }

  void set(bool is_in, std::size_t from, std::size_t end) noexcept {
    for (; from < end; from += 64 - from % 64) word(from) = is_in ? word(from) | bits(from, end - from) : word(from) & ~bits(from, end - from);
  }

 private:
  std::uint64_t words_[HF_PAGE_SIZE / 64] = {};
};

// Like `memcmp`, but with no call for a short length that the compiler knows.
__attribute__((always_inline)) inline bool are_equal(const void *one, const void *other, std::size_t len) noexcept {
  if (!__builtin_constant_p(len) || len > 128) return std::memcmp(one, other, len) == 0;
  std::uint64_t difference = 0;
#pragma GCC unroll 16
  for (std::size_t done = 0; done < len; done += sizeof difference) {
    std::uint64_t words[2] = {};
    const std::size_t part = len - done < sizeof difference ? len - done : sizeof difference;
    std::memcpy(&words[0], static_cast<const char *>(one) + done, part);
    std::memcpy(&words[1], static_cast<const char *>(other) + done, part);
    difference |= words[0] ^ words[1];
  }
  return difference == 0;
}

// A hash table with a value for each of some pages. It takes no memory while it is empty.
template <class Value>
class PageTable {
 public:
  PageTable() = default;
  PageTable(const PageTable &) = delete;

  // By any address in the page. Null if it has none. Good until the next `add`.
  __attribute__((always_inline)) Value *find(hf_addr addr) const noexcept {
    for (std::size_t nth = hash(key_of(addr));; ++nth) {
      Slot &slot = slots_[nth & mask_];
      if (__builtin_expect(slot.key == key_of(addr), true)) return &slot.value;
      if (slot.key == 0) return nullptr;
    }
  }

  // The page must have none yet.
  Value &add(hf_addr addr, const Value &value) {
    if (slots_per_value * (count_ + 1) > memory_.size()) grow();
    ++count_;
    return put({key_of(addr), value});
  }

  // As many values can then be added again with no allocation.
  void clear_in_place() noexcept {
    std::fill(memory_.begin(), memory_.end(), Slot{});
    count_ = 0;
  }

  void clear() noexcept {
    memory_.clear();
    slots_ = &none_;
    mask_ = count_ = 0;
  }

 private:
  struct Slot {
    hf_addr key;
    Value value;
  };
  // A second probe is a mispredicted branch.
  static constexpr std::size_t slots_per_value = 4, first_slots = 32;

  static hf_addr key_of(hf_addr addr) noexcept { return addr | (HF_PAGE_SIZE - 1); }
  static std::size_t hash(hf_addr key) noexcept { return key / HF_PAGE_SIZE * 0x9e3779b97f4a7c15 >> 32; }

  Value &put(const Slot &slot) noexcept {
    std::size_t nth = hash(slot.key);
    while (slots_[nth & mask_].key != 0) ++nth;
    return (slots_[nth & mask_] = slot).value;
  }

  void grow() {
    OwnVector<Slot> old(memory_.empty() ? first_slots : 2 * memory_.size());
    old.swap(memory_);
    slots_ = memory_.data();
    mask_ = memory_.size() - 1;
    for (const Slot &slot : old) {
      if (slot.key != 0) put(slot);
    }
  }

  Slot *slots_ = &none_;
  std::size_t mask_ = 0, count_ = 0;
  OwnVector<Slot> memory_;
  Slot none_{};
};

// The pages that a read-only try has from hf_borrow_page.
class BorrowedPages {
 public:
  // Null unless the range lies in one of them.
  __attribute__((always_inline)) const unsigned char *find(hf_addr addr, std::size_t len) const noexcept {
    const auto *const page = is_in_one_page(addr, len) ? pages_.find(addr) : nullptr;
    return page ? *page + addr % HF_PAGE_SIZE : nullptr;
  }

  // Call after a read at `addr`. Returns the start of its page, or null if the library does not lend that.
  const unsigned char *borrow(hf_section *section, hf_addr addr) {
    if (const auto *const known = pages_.find(addr)) return *known;
    const auto *const page = static_cast<const unsigned char *>(hf_borrow_page(section, addr));
    return page ? pages_.add(addr, page) : nullptr;
  }

  void clear() noexcept { pages_.clear(); }

 private:
  PageTable<const unsigned char *> pages_;
};

}  // namespace holdfast::detail
