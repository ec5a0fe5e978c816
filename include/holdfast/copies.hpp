// A part of holdfast.hpp: the copies of objects that `->` works on.
//
// A try has one copy of each byte, which lasts to its end. So all expressions and references that reach an object see each
// other's changes. A change is written to the section at the end of its expression, and one through a kept reference before
// anything else touches those bytes, or else before the commit. The library itself says when that is, so nothing gets past.
//
// A copy cannot grow or move, since the program may have references into it. Yet a try may follow a Ptr to a part of an object
// and then one to the whole. So each byte has its *place* beforehand: in a Mirror of the space, or, if none is to be had, in a
// mirror of its page. A copy lies *apart* only if its place is not aligned for its type, or if it crosses such pages.
//
// reach.hpp says which bytes a copy has. A read-only try keeps its copies in another way: see read_only_copies.hpp.
#ifndef HOLDFAST_COPIES_HPP
#define HOLDFAST_COPIES_HPP

#include <algorithm>
#include <cstring>
#include <map>
#include <memory>
#include <new>
#include <vector>

#include "errors.hpp"
#include "mirror.hpp"
#include "pages.hpp"
#include "reach.hpp"
#include "read_only_copies.hpp"

namespace holdfast::detail {

// Where some bytes are in a copy.
struct View {
  // What the program sees.
  unsigned char *now;
  // What the section had when it and the program last agreed. It is `now` if that is in several pieces, and null if a change
  // need not be noticed before the commit.
  const unsigned char *before;

  View operator+(std::size_t offset) const noexcept { return {now + offset, before + offset}; }
};

class Copies {
 public:
  Copies(hf_section *section, bool is_read_only) : section_(section), is_read_only_(is_read_only), is_over_(hf_over_flag(section)) {}
  Copies(const Copies &) = delete;

  hf_section *section() const noexcept { return section_; }

  void check_index(hf_addr base, hf_addr target) const {
    if (HF_DEBUG_BUILD && base != target && !is_read_only_) check(hf_check_index(section_, base, target));
  }

  // For `*`, which needs no copy to last.
  __attribute__((always_inline)) void read(hf_addr addr, void *into, std::size_t len) {
    const unsigned char *const bytes = *is_over_ ? nullptr : borrowed_.find(addr, len);
    if (bytes) std::memcpy(into, bytes, len);
    else read_slowly(addr, into, len);
  }

  // Where the program finds these bytes, up to date, for one expression.
  __attribute__((always_inline)) View lend(hf_addr addr, std::size_t len, std::size_t alignment, Reach reach) {
    const View view = __builtin_expect(reach.is_beyond_size(), false) ? make_with_reach(addr, len, alignment, reach) : find_or_make(addr, len, alignment);
    ++loans_;
    return view;
  }
  __attribute__((always_inline)) void take_back(hf_addr addr, std::size_t len, View view) noexcept {
    --loans_;
    if (!view.before || (view.before != view.now && are_equal(view.now, view.before, len))) return;
    Page *const page = len <= granule_bytes && addr % granule_bytes <= granule_bytes - len ? page_that_holds(addr, len) : nullptr;
    if (!page) return end_loan(addr, len);
    write_own(addr, page->now + addr % HF_PAGE_SIZE, len);
    std::memcpy(page->before + addr % HF_PAGE_SIZE, page->now + addr % HF_PAGE_SIZE, len);
  }

  void before_commit() noexcept {
    write_back(0, SIZE_MAX);
    // So that a change to one is refused, like any other.
    read_only_.each([this](hf_addr addr, std::size_t len, unsigned char *now, const unsigned char *before) { write_changes(addr, len, {now, before}); });
    for (const auto &entry : pages_) look_for_overrun(*entry.second, 0, HF_PAGE_SIZE);
    if (mirror_.was_overrun(pages_)) refuse_overrun();
  }

 private:
  // Some bytes of one copy.
  struct Piece {
    hf_addr addr;
    std::size_t len;
    unsigned char *now, *before;

    hf_addr end() const { return addr + len; }
    Piece part(hf_addr from, hf_addr to) const { return {from, to - from, now + (from - addr), before + (from - addr)}; }
    void forget_changes() const { std::memcpy(before, now, len); }
  };

  struct Apart {
    hf_addr addr;
    std::size_t len;
    Buffer both;

    Piece whole() const { return {addr, len, both.start(), both.start() + len}; }
  };

  // A page of a writing try, with the copies that lie in their places.
  struct Page {
    // The second has the bytes of freed blocks too.
    ByteSet held, ever_held;
    unsigned char *now;
    // If the Mirror has no place for it.
    Buffer mirror;
    unsigned char before[HF_PAGE_SIZE];

    // Call when these bytes have been read into their place.
    void hold(std::size_t offset, std::size_t len) {
      std::memmove(before + offset, now + offset, len);
      held.set(true, offset, offset + len);
      ever_held.set(true, offset, offset + len);
    }
  };

  static constexpr std::size_t granule_bytes = 16;
  // What a Page has where it holds no copy, so that a write there shows.
  static constexpr unsigned char filler = 0xa5;
  static constexpr std::size_t neighbourhood_bytes = 1 << 20;

  // The range is the program's, and may be anything.
  static hf_addr end_of(hf_addr addr, std::size_t len) { return addr + std::min<hf_addr>(len, UINT64_MAX - addr); }

  // ---- What the library tells ----

  // Call before keeping a copy or a page, which must not outlast the try.
  void begin_observing() {
    if (space_bytes_ == 0) check(hf_observe(section_, observe, this, &space_bytes_));
  }

  // A read or a write that fails here also fails the try, and so is not lost by being ignored.
  static void observe(hf_event event, hf_addr addr, std::size_t len, void *self) noexcept {
    Copies &copies = *static_cast<Copies *>(self);
    if (!copies.is_own_access_) copies.on(event, addr, len);
  }

  __attribute__((noinline)) void on(hf_event event, hf_addr addr, std::size_t len) noexcept {
    switch (event) {
      case HF_BEFORE_ACCESS: write_back(addr, len); break;
      case HF_AFTER_CHANGE: each_piece(addr, len, [&](Piece piece) { read_own(piece.addr, piece.now, piece.len), piece.forget_changes(); }); break;
      case HF_AFTER_FREE: after_free(addr, len); break;
      case HF_BEFORE_COMMIT: before_commit(); break;
      case HF_AFTER_RETRY: after_retry(); break;
    }
  }

  // Changes that are still to be written would land in whatever is allocated there next.
  void after_free(hf_addr addr, std::size_t len) noexcept {
    extents_.forget({addr, end_of(addr, len)});
    long_spans_.erase(long_spans_.lower_bound({addr, 0}), long_spans_.lower_bound({end_of(addr, len), 0}));
    each_page(addr, len, [](Page &page, hf_addr, std::size_t from, std::size_t to) { page.held.set(false, from, to); });
    each_apart(addr, len, [&](Apart &object, Piece piece) {
      piece.forget_changes();
      if (piece.len == object.len) retire(object);
    });
  }

  void after_retry() noexcept {
    borrowed_.clear();
    read_only_.clear(loans_ > 0);
    extents_.forget({0, UINT64_MAX});
    long_spans_.clear();
    // An expression that is not over yet needs its memory, but must not bring the last try's changes into this one.
    if (loans_ > 0) {
      after_free(0, SIZE_MAX);
      return;
    }
    mirror_.clear();
    page_table_.clear();
    pages_.clear();
    apart_.clear();
    retired_.clear();
  }

  // ---- Finding and making copies ----

  __attribute__((always_inline)) View find_or_make(hf_addr addr, std::size_t len, std::size_t alignment) {
    const View view = *is_over_ ? View{} : find(addr, len, alignment);
    return __builtin_expect(!view.now, false) ? make(addr, len, alignment) : view;
  }

  // The quick ways, for an aligned object on one page that the try has met.
  __attribute__((always_inline)) View find(hf_addr addr, std::size_t len, std::size_t alignment) {
    if (!is_ordinary(addr, len, alignment)) return {};
    if (unsigned char *const copy = read_only_.find(addr, len, alignment); __builtin_expect(!!copy, true)) return {copy, nullptr};
    if (Page *const page = page_that_holds(addr, len)) return View{page->now, page->before} + addr % HF_PAGE_SIZE;
    return find_in_place(addr, len);
  }

  // Null also if the range is in several lines.
  __attribute__((always_inline)) Page *page_that_holds(hf_addr addr, std::size_t len) const noexcept {
    Page *const *const page = ByteSet::is_in_one_word(addr % HF_PAGE_SIZE, len) ? page_table_.find(addr) : nullptr;
    return page && (*page)->held.has_all(addr % HF_PAGE_SIZE, len) ? *page : nullptr;
  }

  __attribute__((noinline)) View find_in_place(hf_addr addr, std::size_t len) {
    Page *const *const found = page_table_.find(addr);
    if (!found) return {};
    Page &page = **found;
    const std::size_t offset = addr % HF_PAGE_SIZE;
    if (!page.held.has_all(offset, len)) {
      if (!apart_.empty() || page.held.has_any(offset, len)) return {};
      look_for_overrun(page, offset, offset + len);
      check(read_own(addr, page.now + offset, len));
      page.hold(offset, len);
    }
    return View{page.now, page.before} + offset;
  }

  __attribute__((noinline)) void read_slowly(hf_addr addr, void *into, std::size_t len) {
    check(hf_read(section_, addr, into, len));
    if (!is_read_only_) return;
    begin_observing();
    borrowed_.borrow(section_, addr);
  }

  __attribute__((noinline)) View make(hf_addr addr, std::size_t len, std::size_t alignment) {
    begin_observing();
    if (len > space_bytes_) throw Invalid("a holdfast::Ptr was followed to more bytes than the space has");
    if (*is_over_) check(read_own(addr, nullptr, 0));
    if (is_read_only_) return lend_read_only(addr, len, alignment);
    View found{};
    bool meets_apart = false;
    each_apart(addr, len, [&](Apart &, Piece piece) {
      meets_apart = true;
      if (piece.len == len && is_aligned(piece.now, alignment)) found = {piece.now, piece.before};
    });
    if (!meets_apart) found = copy_in_place(addr, len, alignment);
    return found.now ? found : copy_apart(addr, len, alignment);
  }

  struct Reader {
    Copies &copies;
    void operator()(hf_addr from, void *into, std::size_t len) const { check(copies.read_own(from, into, len)); }
  };

  View lend_read_only(hf_addr addr, std::size_t len, std::size_t alignment) {
    const Reader read{*this};
    const auto borrow = [&] {
      unsigned char first;
      read(addr, &first, 1);
      return borrowed_.borrow(section_, addr);
    };
    return {read_only_.lend(addr, len, alignment, read, borrow), nullptr};
  }

  // A change beyond the object is written as one through a kept reference is.
  __attribute__((noinline)) View make_with_reach(hf_addr addr, std::size_t len, std::size_t alignment, Reach reach) {
    begin_observing();
    if (*is_over_ || len > space_bytes_ || addr - HF_SPACE_BASE > space_bytes_ - len) return make(addr, len, alignment);
    Span span{addr - reach.before, addr + len + reach.after};
    // No block begins or ends within a granule.
    const bool leaves_granules = span.start / granule_bytes != addr / granule_bytes || (span.end - 1) / granule_bytes != (addr + len - 1) / granule_bytes;
    const Span space = whole_space();
    if (reach.tail != Tail::none || leaves_granules) span = extents_.around(section_, {addr, addr + len}, reach, space);
    if (is_read_only_ && reach.tail == Tail::none) {
      if (read_only_.has_margin(std::max(addr - span.start, span.end - addr - len))) {
        const View view = find_or_make(addr, len, alignment);
        read_only_.fill_margins(addr, view.now, span.start, span.end, Reader{*this});
        return view;
      }
      // Neighbours share their copy, or each element of an array would have a long one.
      span = extents_.widen(section_, addr, span, (reach.before + reach.after + len + HF_PAGE_SIZE) / HF_PAGE_SIZE * HF_PAGE_SIZE, space);
    }
    if (!is_read_only_ && leaves_granules && !reserve_block(addr, span)) span = with_neighbours(addr, span, space);
    // Packed records overlap each other's reach, and so must stay in their places.
    if (!is_read_only_ && addr % alignment != 0 && alignment <= sizeof(long)) alignment = 1;
    span = {span.start + (addr - span.start) % alignment, std::max(span.end, addr + len)};
    const View view = lend_span(span, alignment);
    return is_read_only_ ? View{view.now + (addr - span.start), nullptr} : view + (addr - span.start);
  }

  // Neighbours' spans overlap, so one reservation should have them all.
  bool reserve_block(hf_addr addr, Span span) {
    const Span space = whole_space();
    return mirror_.reserve(extents_.widen(section_, addr, space, 1, span), space) || mirror_.reserve(span, space);
  }

  // With no mirror, overlapping spans cannot be copied one by one across pages. So the first takes much of its block along.
  Span with_neighbours(hf_addr addr, Span span, Span space) {
    const Span wide = extents_.widen(section_, addr, {span.start - neighbourhood_bytes, span.end + neighbourhood_bytes}, 1, space);
    bool meets_copies = false;
    each_piece(wide.start, wide.end - wide.start, [&](Piece) { meets_copies = true; });
    return meets_copies ? span : wide;
  }

  View lend_span(Span span, std::size_t alignment) {
    const std::size_t len = span.end - span.start;
    if (is_read_only_ || len <= HF_PAGE_SIZE) return find_or_make(span.start, len, alignment);
    View &known = long_spans_[{span.start, span.end}];
    if (!known.now || !is_aligned(known.now, alignment)) known = make(span.start, len, alignment);
    return known;
  }

  Span whole_space() const noexcept { return {HF_SPACE_BASE, HF_SPACE_BASE + space_bytes_}; }

  // Null unless all these pages can lie side by side.
  unsigned char *place_across_pages(hf_addr addr, std::size_t len) {
    std::uintptr_t wanted = 0;
    bool agree = true;
    each_page(addr, len, [&](Page &page, hf_addr start, std::size_t, std::size_t) {
      const std::uintptr_t place = reinterpret_cast<std::uintptr_t>(page.now) + (addr - start);
      agree = agree && (!wanted || wanted == place);
      wanted = place;
    });
    return agree ? mirror_.open({addr, addr + len}, whole_space(), reinterpret_cast<unsigned char *>(wanted)) : nullptr;
  }

  // Adds what the copies so far lack.
  View copy_in_place(hf_addr addr, std::size_t len, std::size_t alignment) {
    if (addr - HF_SPACE_BASE > space_bytes_ - len) return {};
    View view{};
    if (is_in_one_page(addr, len)) {
      const Page &page = page_at(addr);
      view = View{page.now, page.before} + addr % HF_PAGE_SIZE;
    } else {
      view.before = view.now = place_across_pages(addr, len);
    }
    if (!view.now || !is_aligned(view.now, alignment)) return {};
    hf_addr filled = addr;
    each_in_place(addr, len, [&](Piece piece) {
      fill(filled, piece.addr, view.now + (filled - addr));
      filled = piece.end();
    });
    fill(filled, addr + len, view.now + (filled - addr));
    return view;
  }

  void fill(hf_addr from, hf_addr end, unsigned char *place) {
    if (from >= end) return;
    each_page(from, end - from, [this](Page &page, hf_addr, std::size_t first, std::size_t last) { look_for_overrun(page, first, last); });
    // Those between are overwritten whole.
    page_at(from, place);
    page_at(end - 1, place + (end - 1 - from));
    check(read_own(from, place, end - from));
    while (from < end) {
      Page *const *const known = page_table_.find(from);
      Page &page = known ? **known : add_page(from, place);
      const std::size_t offset = from % HF_PAGE_SIZE, len = std::min<std::size_t>(end - from, HF_PAGE_SIZE - offset);
      page.hold(offset, len);
      from += len;
      place += len;
    }
  }

  // `place` is that of `addr`, if it has been opened already.
  Page &page_at(hf_addr addr, unsigned char *place = nullptr) {
    Page *const *const known = page_table_.find(addr);
    if (known) return **known;
    if (!place) place = mirror_.open({addr, addr + 1}, whole_space());
    Page &page = add_page(addr - addr % HF_PAGE_SIZE, place ? place - addr % HF_PAGE_SIZE : nullptr);
    std::memset(page.now, filler, HF_PAGE_SIZE);
    return page;
  }

  Page &add_page(hf_addr start, unsigned char *place) {
    std::unique_ptr<Page> made(new Page);
    if (!place) made->mirror = Buffer(HF_PAGE_SIZE, HF_PAGE_SIZE);
    made->now = place ? place : made->mirror.start();
    return *page_table_.add(start, pages_.emplace(start, std::move(made)).first->second.get());
  }

  View copy_apart(hf_addr addr, std::size_t len, std::size_t alignment) {
    each_piece(addr, len, [&](Piece) {
      if (addr % alignment != 0 || is_in_one_page(addr, len)) {
        throw Invalid("a try followed holdfast::Ptrs to overlapping objects, and the address of one is not aligned for its type; "
                      "align it, or use `*` for that one");
      }
      throw Invalid("a try followed a holdfast::Ptr to a part of an object, and then one to a whole that crosses pages. The part is not aligned for its "
                    "type, or the whole needs addresses around it and too few are free; follow the pointer to the whole first, or lift `ulimit -v`");
    });
    std::unique_ptr<Apart> made(new Apart{addr, len, Buffer(2 * len, std::max(alignment, alignof(std::max_align_t)))});
    const Piece whole = made->whole();
    check(read_own(addr, whole.now, len));
    whole.forget_changes();
    apart_.emplace(addr, std::move(made));
    return {whole.now, whole.before};
  }

  // Its memory stays, since the program may have references into it.
  void retire(Apart &object) noexcept { retired_.insert(apart_.extract(object.addr)); }

  // ---- Visiting what there is of a range ----

  // The visitor gets a page, its address, and the range's offsets in it.
  template <class Visit>
  void each_page(hf_addr addr, std::size_t len, Visit visit) {
    const std::size_t offset = addr % HF_PAGE_SIZE;
    if (is_in_one_page(addr, len)) {
      if (Page *const *const page = page_table_.find(addr)) visit(**page, addr - offset, offset, offset + len);
      return;
    }
    const hf_addr end = end_of(addr, len);
    for (auto next = pages_.lower_bound(addr - offset); next != pages_.end() && next->first < end; ++next) {
      const hf_addr start = next->first;
      visit(*next->second, start, std::max(addr, start) - start, std::min<hf_addr>(end - start, HF_PAGE_SIZE));
    }
  }

  template <class Visit>
  void each_in_place(hf_addr addr, std::size_t len, Visit visit) {
    each_page(addr, len, [&](Page &page, hf_addr start, std::size_t from, std::size_t end) {
      page.held.each_run(true, from, end, [&](std::size_t at, std::size_t len) { visit(Piece{start + at, len, page.now + at, page.before + at}); });
    });
  }

  // The visitor may retire the object that it is given.
  template <class Visit>
  void each_apart(hf_addr addr, std::size_t len, Visit visit) {
    if (apart_.empty()) return;
    auto next = apart_.upper_bound(addr);
    if (next != apart_.begin() && std::prev(next)->second->whole().end() > addr) --next;
    const hf_addr end = end_of(addr, len);
    while (next != apart_.end() && next->first < end) {
      Apart &object = *(next++)->second;
      visit(object, object.whole().part(std::max(addr, object.addr), std::min(end, object.whole().end())));
    }
  }

  template <class Visit>
  void each_piece(hf_addr addr, std::size_t len, Visit visit) {
    each_in_place(addr, len, visit);
    each_apart(addr, len, [&](Apart &, Piece piece) { visit(piece); });
  }

  // ---- Keeping the copies and the section alike ----

  hf_status read_own(hf_addr addr, void *into, std::size_t len) noexcept {
    is_own_access_ = true;
    const hf_status status = hf_read(section_, addr, into, len);
    is_own_access_ = false;
    return status;
  }

  void write_own(hf_addr addr, const void *from, std::size_t len) noexcept {
    is_own_access_ = true;
    hf_write(section_, addr, from, len);
    is_own_access_ = false;
  }

  // Nothing would save such a write, so it fails the try.
  void look_for_overrun(const Page &page, std::size_t from, std::size_t end) noexcept {
    page.ever_held.each_run(false, from, end, [&](std::size_t at, std::size_t len) {
      if (page.now[at] != filler || std::memcmp(page.now + at, page.now + at + 1, len - 1) != 0) refuse_overrun();
    });
  }

  void refuse_overrun() noexcept {
    if (*is_over_) return;
    hf_refuse(section_, "an access through a holdfast::Ptr's `->` or `borrow` went outside the object; follow a Ptr to the whole object "
                        "first, or end the struct with a flexible array and list its fields with HOLDFAST_FIELDS");
  }

  __attribute__((noinline)) void end_loan(hf_addr addr, std::size_t len) noexcept {
    write_back(addr, len);
  }

  void write_back(hf_addr addr, std::size_t len) noexcept {
    each_piece(addr, len, [&](Piece piece) { write_back(piece); });
  }

  void write_back(Piece piece) noexcept {
    if (write_changes(piece.addr, piece.len, {piece.now, piece.before})) piece.forget_changes();
  }

  // Writes the range's part of each granule that differs, and returns whether any does. No granule is in two lines, or in two blocks.
  bool write_changes(hf_addr addr, std::size_t len, View view) noexcept {
    if (std::memcmp(view.now, view.before, len) == 0) return false;
    for (std::size_t done = 0, part; done < len; done += part) {
      part = std::min<std::size_t>(len - done, granule_bytes - (addr + done) % granule_bytes);
      if (part == len || std::memcmp(view.now + done, view.before + done, part) != 0) write_own(addr + done, view.now + done, part);
    }
    return true;
  }

  hf_section *const section_;
  const bool is_read_only_;
  const unsigned char *const is_over_;
  bool is_own_access_ = false;
  // How many expressions are using a copy.
  std::size_t loans_ = 0;
  // Known once the observing has begun.
  std::uint64_t space_bytes_ = 0;

  Extents extents_;

  // A read-only try's.
  BorrowedPages borrowed_;
  ReadOnlyCopies read_only_;

  // A writing try's.
  Mirror mirror_;
  std::map<hf_addr, std::unique_ptr<Page>> pages_;
  PageTable<Page *> page_table_;
  // By their start and end, so that each `->` need not visit all their pages.
  std::map<std::pair<hf_addr, hf_addr>, View> long_spans_;

  // No two of these overlap, nor does any overlap what a Page holds.
  std::map<hf_addr, std::unique_ptr<Apart>> apart_;
  // Of freed blocks.
  std::multimap<hf_addr, std::unique_ptr<Apart>> retired_;
};

}  // namespace holdfast::detail

#endif
