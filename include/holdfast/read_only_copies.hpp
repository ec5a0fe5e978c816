// A part of holdfast.hpp: the copies behind `->` in a read-only try.
//
// They cannot differ, so a byte may have several. The try copies whole pages where the library lends them, and other objects
// *apart*. But an object must keep the address that it first had, also as a part of another: programs compare addresses.
#ifndef HOLDFAST_READ_ONLY_COPIES_HPP
#define HOLDFAST_READ_ONLY_COPIES_HPP

#include <algorithm>
#include <cstring>
#include <forward_list>
#include <memory>
#include <vector>

#include "derived.hpp"
#include "pages.hpp"

namespace holdfast::detail {

inline constexpr std::size_t line_bytes = 64;

inline bool is_aligned(const void *at, std::size_t alignment) { return (reinterpret_cast<std::uintptr_t>(at) & (alignment - 1)) == 0; }
inline bool is_ordinary(hf_addr addr, std::size_t len, std::size_t alignment) {
  return is_in_one_page(addr, len) && alignment <= line_bytes && addr % alignment == 0;
}

// Aligned bytes, which start with no value.
class Buffer {
 public:
  Buffer() = default;
  // It may also be used for `margin` bytes on either side.
  Buffer(std::size_t len, std::size_t alignment, std::size_t margin = 0)
      : memory_(new unsigned char[len + alignment + 2 * margin]),
        start_(memory_.get() + margin + -reinterpret_cast<std::uintptr_t>(memory_.get() + margin) % alignment) {}
  unsigned char *start() const { return start_; }

 private:
  std::unique_ptr<unsigned char[]> memory_;
  unsigned char *start_ = nullptr;
};

class ReadOnlyCopies {
 public:
  // The quick way, for an ordinary object. Null if that takes `lend`.
  __attribute__((always_inline)) unsigned char *find(hf_addr addr, std::size_t len, std::size_t alignment) noexcept {
    const Entry *const entry = table_.find(addr);
    if (!entry || !entry->copy) return nullptr;
    const std::size_t offset = addr % HF_PAGE_SIZE;
    if (__builtin_expect(entry->has_apart, false) && entry->page->lent_apart.has_any(offset, len)) return nullptr;
    if (alignment >= quad_bytes && len % quad_bytes == 0) std::memset(entry->page->lent_quads + offset / quad_bytes, true, len / quad_bytes);
    else entry->page->lent.set(true, offset, offset + len);
    return entry->copy + offset;
  }

  // `read` is like hf_read, but throws. `borrow` gives the library's page at `addr`, or null.
  template <class Read, class Borrow>
  unsigned char *lend(hf_addr addr, std::size_t len, std::size_t alignment, Read read, Borrow borrow) {
    if (unsigned char *const found = find_apart(addr, len, alignment)) return found;
    const Entry *const entry = table_.find(addr);
    if (is_ordinary(addr, len, alignment) && !(entry && entry->copy)) {
      if (const unsigned char *const original = borrow()) copy_page(addr, original);
      if (unsigned char *const found = find(addr, len, alignment)) return found;
    }
    Buffer both(2 * len + margin_, std::max(alignment, line_bytes), margin_);
    read(addr, both.start(), len);
    std::memcpy(both.start() + len + margin_, both.start(), len);
    apart_.push_front({addr, len, std::move(both), {addr, addr + len}});
    enter(apart_.front());
    return apart_.front().both.start();
  }

  // Each copy has room around it for what a derived class adds, so that this does not decide where an object lies.
  bool has_margin(std::size_t len) const noexcept { return len <= margin_; }

  // Gives the copy in which `addr` was lent at `now` all the bytes from `start` to `end`.
  template <class Read>
  void fill_margins(hf_addr addr, unsigned char *now, hf_addr start, hf_addr end, Read read) {
    Page &page = *table_.find(addr)->page;
    Filled *filled = &page.filled;
    for (Apart *const object : page.apart) {
      if (addr - object->addr < object->len && object->both.start() + (addr - object->addr) == now) filled = &object->filled;
    }
    const auto fill = [&](hf_addr from, hf_addr to) {
      unsigned char *const place = now + static_cast<std::ptrdiff_t>(from - addr);
      read(from, place, to - from);
      margins_.push_front({from, place, {place, place + (to - from)}});
    };
    if (start < filled->start) fill(start, filled->start);
    if (end > filled->end) fill(filled->end, end);
    *filled = {std::min(start, filled->start), std::max(end, filled->end)};
  }

  // The visitor gets each copy's address, length and bytes, and those that it should still have.
  template <class Visit>
  void each(Visit visit) const {
    for (const Apart &object : apart_) visit(object.addr, object.len, object.both.start(), object.both.start() + object.len + margin_);
    for (const Margin &margin : margins_) visit(margin.addr, margin.before.size(), margin.now, margin.before.data());
    for (const Page &page : pages_) {
      if (page.original) visit(page.addr, HF_PAGE_SIZE, page.copy.start(), page.original);
    }
  }

  // For the next try. An expression that is not over yet needs its memory.
  void clear(bool keeps_memory) noexcept {
    table_.clear();
    margins_.clear();
    old_pages_.splice_after(old_pages_.before_begin(), pages_);
    old_apart_.splice_after(old_apart_.before_begin(), apart_);
    if (keeps_memory) return;
    old_pages_.clear();
    old_apart_.clear();
  }

 private:
  // The bytes that a copy has, with its margins.
  struct Filled {
    hf_addr start, end;
  };

  struct Margin {
    hf_addr addr;
    unsigned char *now;
    std::vector<unsigned char> before;
  };

  struct Apart {
    hf_addr addr;
    std::size_t len;
    Buffer both;
    Filled filled;
  };

  static constexpr std::size_t quad_bytes = 4;

  struct Page {
    hf_addr addr = 0;
    const unsigned char *original = nullptr;
    Buffer copy;
    Filled filled{};
    // Where each byte was lent first. None is in both.
    ByteSet lent, lent_apart;
    // More of `lent`, in a form that takes `find` only a store.
    bool lent_quads[HF_PAGE_SIZE / quad_bytes] = {};
    // Those that overlap it, the oldest first.
    std::vector<Apart *> apart;
  };

  struct Entry {
    unsigned char *copy;
    Page *page;
    bool has_apart;
  };

  Entry &entry_at(hf_addr addr) {
    if (Entry *const known = table_.find(addr)) return *known;
    pages_.emplace_front().addr = addr - addr % HF_PAGE_SIZE;
    return table_.add(addr, {nullptr, &pages_.front(), false});
  }

  void copy_page(hf_addr addr, const unsigned char *original) {
    Entry &entry = entry_at(addr);
    entry.page->copy = Buffer(HF_PAGE_SIZE, line_bytes, margin_);
    entry.page->filled = {entry.page->addr, entry.page->addr + HF_PAGE_SIZE};
    entry.page->original = original;
    entry.copy = entry.page->copy.start();
    std::memcpy(entry.copy, original, HF_PAGE_SIZE);
  }

  unsigned char *find_apart(hf_addr addr, std::size_t len, std::size_t alignment) const noexcept {
    const Entry *const entry = table_.find(addr);
    if (!entry) return nullptr;
    for (const Apart *const object : entry->page->apart) {
      const std::size_t offset = addr - object->addr;
      if (offset >= object->len || len > object->len - offset) continue;
      if (is_aligned(object->both.start() + offset, alignment)) return object->both.start() + offset;
    }
    return nullptr;
  }

  void enter(Apart &object) {
    for (std::size_t done = 0, part; done < object.len; done += part) {
      const std::size_t offset = (object.addr + done) % HF_PAGE_SIZE;
      part = std::min<std::size_t>(object.len - done, HF_PAGE_SIZE - offset);
      Entry &entry = entry_at(object.addr + done);
      Page &page = *entry.page;
      page.apart.push_back(&object);
      entry.has_apart = true;
      for (std::size_t at = offset - offset % quad_bytes; entry.copy && at < offset + part; at += quad_bytes) {
        if (page.lent_quads[at / quad_bytes]) page.lent.set(true, at, at + quad_bytes);
      }
      page.lent.each_run(false, offset, offset + part, [&](std::size_t at, std::size_t len) { page.lent_apart.set(true, at, at + len); });
    }
  }

  static constexpr std::size_t longest_margin = 512;

  const std::size_t margin_ = std::min(KnownClass::longest_overhang(), longest_margin);
  PageTable<Entry> table_;
  std::forward_list<Page> pages_, old_pages_;
  std::forward_list<Apart> apart_, old_apart_;
  std::forward_list<Margin> margins_;
};

}  // namespace holdfast::detail

#endif
