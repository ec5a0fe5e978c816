// The pages of the process's own memory that a try has written: each byte's first value, and the last that the try gave it.
//
// If a byte has another value than that when the try is undone, then code that the runtime does not see has written to it: a pure
// function, the program's allocator or another thread. Undoing would wipe that out.
#pragma once

#include <cstddef>
#include <cstring>
#include <functional>

#include "guard.hpp"
#include "own_heap.hpp"
#include "pages.hpp"
#include "slabs.hpp"

namespace holdfast::plain {

class WrittenPages {
 public:
  bool has(hf_addr page) const { return table_.find(page); }
  // A private page vanishes with a failed try, so nothing is kept of it.
  void add(hf_addr page, bool is_private);

  // Call before copying `from` there, once its pages are added. `from` is null if the new bytes are not known.
  void note(const void *to, const void *from, std::size_t len) noexcept;
  // Does the same if that is quick, and says whether it did.
  __attribute__((always_inline)) bool note_quickly(const void *to, const void *from, std::size_t len) noexcept {
    const std::size_t offset = address(to) % HF_PAGE_SIZE;
    Page *const *const found = ByteSet::is_in_one_word(offset, len) ? table_.find(address(to)) : nullptr;
    if (!found || !*found) return found;
    Page &page = **found;
    const std::uint64_t bits = ByteSet::bits(offset, len);
    if ((page.saved.word(offset) & bits) == 0) {
      page.saved.word(offset) |= bits;
      page.known.word(offset) |= bits;
      std::memcpy(page.first + offset, to, len);
    } else if ((~page.known.word(offset) & bits) != 0 || !holdfast::detail::are_equal(to, page.last + offset, len)) {
      return false;
    }
    std::memcpy(page.last + offset, from, len);
    return true;
  }

  // A private page counts as written all over.
  bool overlaps(const void *at, std::size_t len) const;

  // Whether `test` holds for the start and length of any stretch that is written, outside private pages.
  template <class Test>
  bool any_written(Test test) const {
    bool holds = false;
    for (const Page &page : pages_) {
      page.saved.each_run(true, 0, HF_PAGE_SIZE, [&](std::size_t from, std::size_t len) { holds = holds || test(page.start + from, len); });
    }
    return holds;
  }

  // The same for the address of any byte that an undoing would change.
  template <class Test>
  bool any_changed(Test test) const {
    for (const Page &page : pages_) {
      for (std::size_t offset = 0; (offset = page.saved.first(true, offset, HF_PAGE_SIZE)) < HF_PAGE_SIZE; ++offset) {
        if (page.first[offset] != page.start[offset] && test(page.start + offset)) return true;
      }
    }
    return false;
  }

  // Visits the address and the first value of each aligned word that now has another.
  template <class Visit>
  void each_changed_word(Visit visit) const {
    for (const Page &page : pages_) {
      for (std::size_t offset = 0; offset < HF_PAGE_SIZE; offset += sizeof(hf_addr)) {
        if (page.saved.first(false, offset, offset + sizeof(hf_addr)) < offset + sizeof(hf_addr)) continue;
        hf_addr first;
        std::memcpy(&first, page.first + offset, sizeof first);
        if (std::memcmp(&first, page.start + offset, sizeof first) != 0) visit(page.start + offset, first);
      }
    }
  }

  // Whether `test` holds for the address of any byte that others have changed after the try.
  template <class Test>
  bool any_overwritten(Test test) {
    for (Page &page : pages_) {
      page.compare(0, HF_PAGE_SIZE);
      for (std::size_t offset = 0; (offset = page.overwritten.first(true, offset, HF_PAGE_SIZE)) < HF_PAGE_SIZE; ++offset) {
        if (test(page.start + offset)) return true;
      }
    }
    return false;
  }

  // For memory that is about to be released. Call the second after the first: it drops the private pages too.
  void forget(const void *at, std::size_t len) noexcept;
  void drop_unwritten() noexcept;
  std::size_t page_count() const { return pages_.size(); }

  // Gives each byte its first value.
  void put_back() const;
  void clear();

 private:
  using ByteSet = holdfast::detail::ByteSet;

  struct Page {
    explicit Page(hf_addr start) : start(reinterpret_cast<unsigned char *>(start)) {}
    void compare(std::size_t from, std::size_t end);

    unsigned char *const start;
    // The bytes that `first` has, those that `last` has, and those that others have changed.
    ByteSet saved, known, overwritten;
    unsigned char first[HF_PAGE_SIZE], last[HF_PAGE_SIZE];
  };

  // The visitor gets each added page of the range, or null for a private one, with the range's offsets in it and its length before.
  template <class Visit>
  void each_page(const void *at, std::size_t len, Visit visit) const;

  Slabs<Page> slabs_;
  OwnVector<std::reference_wrapper<Page>> pages_;
  holdfast::detail::PageTable<Page *> table_;
};

}  // namespace holdfast::plain
