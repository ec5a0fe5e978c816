#include "written_pages.hpp"

#include <algorithm>

namespace holdfast::plain {

template <class Visit>
void WrittenPages::each_page(const void *at, std::size_t len, Visit visit) const {
  for (std::size_t done = 0, part; done < len; done += part) {
    const std::size_t offset = (address(at) + done) % HF_PAGE_SIZE;
    part = std::min(len - done, HF_PAGE_SIZE - offset);
    if (Page *const *const found = table_.find(address(at) + done)) visit(*found, offset, offset + part, done);
  }
}

void WrittenPages::add(hf_addr page, bool is_private) {
  table_.add(page, is_private ? nullptr : &pages_.emplace_back(*slabs_.make(page)).get());
}

void WrittenPages::note(const void *to, const void *from, std::size_t len) noexcept {
  each_page(to, len, [from](Page *page, std::size_t offset, std::size_t end, std::size_t done) {
    if (!page) return;
    page->saved.each_run(false, offset, end, [page](std::size_t at, std::size_t len) { std::memcpy(page->first + at, page->start + at, len); });
    page->saved.set(true, offset, end);
    page->compare(offset, end);
    page->known.set(from != nullptr, offset, end);
    if (from) std::memcpy(page->last + offset, static_cast<const char *>(from) + done, end - offset);
  });
}

bool WrittenPages::overlaps(const void *at, std::size_t len) const {
  bool does = false;
  each_page(at, len, [&](Page *page, std::size_t offset, std::size_t end, std::size_t) { does |= !page || page->saved.first(true, offset, end) < end; });
  return does;
}

void WrittenPages::forget(const void *at, std::size_t len) noexcept {
  each_page(at, len, [](Page *page, std::size_t offset, std::size_t end, std::size_t) {
    if (!page) return;
    for (ByteSet *const bytes : {&page->saved, &page->known, &page->overwritten}) bytes->set(false, offset, end);
  });
}

void WrittenPages::drop_unwritten() noexcept {
  const auto unwritten = std::partition(pages_.begin(), pages_.end(), [](const Page &page) { return page.saved.has_any(0, HF_PAGE_SIZE); });
  std::for_each(unwritten, pages_.end(), [this](Page &page) { slabs_.give_back(&page); });
  pages_.erase(unwritten, pages_.end());
  table_.clear_in_place();
  for (Page &page : pages_) table_.add(address(page.start), &page);
}

void WrittenPages::put_back() const {
  for (const Page &page : pages_) {
    page.saved.each_run(true, 0, HF_PAGE_SIZE, [&](std::size_t at, std::size_t len) { std::memcpy(page.start + at, page.first + at, len); });
  }
}

void WrittenPages::clear() {
  table_.clear();
  pages_.clear();
  slabs_.clear();
}

void WrittenPages::Page::compare(std::size_t from, std::size_t end) {
  known.each_run(true, from, end, [this](std::size_t at, std::size_t len) {
    if (std::memcmp(last + at, start + at, len) == 0) return;
    for (std::size_t offset = at; offset < at + len; ++offset) {
      if (start[offset] != last[offset]) overwritten.set(true, offset, offset + 1);
    }
  });
}

}  // namespace holdfast::plain
