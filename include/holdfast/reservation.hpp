// A part of holdfast.hpp: addresses of the process that stand for a stretch of the space. mirror.hpp is made of these.
#ifndef HOLDFAST_RESERVATION_HPP
#define HOLDFAST_RESERVATION_HPP

#include <sys/mman.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <cstring>
#include <iterator>
#include <map>
#include <memory>

#include "pages.hpp"

namespace holdfast::detail {

struct __attribute__((visibility("default"))) ReservedTotals {
  std::atomic<std::uint64_t> len{0}, windows{0};
};
__attribute__((visibility("default"))) inline ReservedTotals len_of_all_reservations;

inline std::uint64_t quarter_of_limit(decltype(RLIMIT_AS) resource) noexcept {
  rlimit limit{};
  getrlimit(resource, &limit);
  return limit.rlim_cur / 4;
}

// It is closed but for its *windows*, the stretches of pages that hold copies. So only those count as the program's memory, and
// an access to any other page faults, which the library notes.
class Reservation {
 public:
  // `span` is whole pages. Null if the addresses cannot be had, or if all reservations together would exceed `allowance`.
  static std::unique_ptr<Reservation> make(Span span, std::uint64_t allowance) {
    std::unique_ptr<Reservation> made(new Reservation(span));
    if (made->totals_.len > allowance || !made->map()) made.reset();
    return made;
  }
  Reservation(const Reservation &) = delete;
  ~Reservation() {
    hf_guard_end(guard_);
    if (mapping_ != MAP_FAILED) munmap(mapping_, mapped_len());
    totals_.len -= span_.end - span_.start;
    totals_.windows -= windows_.size();
  }

  bool covers(Span span) const noexcept { return span_.start <= span.start && span.end <= span_.end; }
  unsigned char *at(hf_addr addr) const noexcept { return static_cast<unsigned char *>(mapping_) + HF_PAGE_SIZE + (addr - span_.start); }

  // False if the system has no room for these pages.
  bool open(Span pages) {
    auto next = windows_.upper_bound(pages.end);
    const bool meets_window = next != windows_.begin() && std::prev(next)->second >= pages.start;
    if (meets_window && std::prev(next)->first <= pages.start && std::prev(next)->second >= pages.end) return true;
    const bool has_room = windows_.empty() || totals_.windows < most_windows + (windows_.size() < windows_of_small_section ? spare_windows : 0);
    if (!meets_window && !has_room && !bridge(pages, next)) return false;
    if (!unprotect(pages)) return false;
    while (next != windows_.begin() && std::prev(next)->second >= pages.start) {
      pages = {std::min(pages.start, std::prev(next)->first), std::max(pages.end, std::prev(next)->second)};
      windows_.erase(std::prev(next));
      --totals_.windows;
    }
    windows_.emplace_hint(next, pages.start, pages.end);
    ++totals_.windows;
    return true;
  }

  bool has_faulted() const noexcept { return hf_guard_has_faulted(guard_); }
  bool has_bridges() const noexcept { return has_bridges_; }

  // Whether the program has read or written any of these pages where a bridge has opened them.
  bool was_touched(Span pages) const noexcept {
    if (!has_bridges_) return false;
    for (auto next = windows_.lower_bound(pages.end); next != windows_.begin() && (--next)->second > pages.start;) {
      // Under `mlockall`, and in some sandboxes, every open page seems so.
      if (has_memory({std::max(pages.start, next->first), std::min(pages.end, next->second)})) return !has_memory(spare_page());
    }
    return false;
  }

 private:
  using Windows = std::map<hf_addr, hf_addr>;

  // Each takes two of the 65,000 mappings that a process gets.
  static constexpr std::uint64_t most_windows = 8192;
  // So that a small section does not pay for a wide one.
  static constexpr std::size_t spare_windows = 4096, windows_of_small_section = 64;

  explicit Reservation(Span span) noexcept : span_(span) { totals_.len += span.end - span.start; }

  // It has a page to spare at either end.
  std::size_t mapped_len() const noexcept { return span_.end - span_.start + 2 * HF_PAGE_SIZE; }
  Span spare_page() const noexcept { return {span_.end, span_.end + HF_PAGE_SIZE}; }

  bool map() noexcept {
    mapping_ = mmap(nullptr, mapped_len(), PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    if (mapping_ == MAP_FAILED) return false;
    munlock(mapping_, mapped_len());
    madvise(mapping_, mapped_len(), MADV_NOHUGEPAGE);
    madvise(mapping_, mapped_len(), MADV_DONTDUMP);
    guard_ = hf_guard_begin(mapping_, mapped_len());
    return guard_;
  }

  // The system's pages may be larger than the space's.
  bool unprotect(Span pages) noexcept {
    const std::size_t lead = reinterpret_cast<std::uintptr_t>(at(pages.start)) % getpagesize();
    return mprotect(at(pages.start) - lead, lead + (pages.end - pages.start), PROT_READ | PROT_WRITE) == 0;
  }

  bool has_memory(Span pages) const noexcept {
    static const unsigned char none[1024] = {};
    unsigned char resident[sizeof none];
    for (hf_addr start = pages.start; start < pages.end && getpagesize() == HF_PAGE_SIZE; start += sizeof none * HF_PAGE_SIZE) {
      const std::size_t count = std::min<std::uint64_t>((pages.end - start) / HF_PAGE_SIZE, sizeof none);
      if (mincore(at(start), count * HF_PAGE_SIZE, resident) == 0 && std::memcmp(resident, none, count) != 0) return true;
    }
    return false;
  }

  // Extends the pages to the nearest window, so that they need no mapping of their own.
  bool bridge(Span &pages, Windows::const_iterator next) noexcept {
    if (totals_.len > quarter_of_limit(RLIMIT_DATA) || (!has_bridges_ && !unprotect(spare_page()))) return false;
    has_bridges_ = true;
    const std::uint64_t gap_after = next == windows_.end() ? UINT64_MAX : next->first - pages.end;
    const std::uint64_t gap_before = next == windows_.begin() ? UINT64_MAX : pages.start - std::prev(next)->second;
    if (gap_before < gap_after) pages.start -= gap_before;
    else pages.end += gap_after;
    return true;
  }

  // The count that it is in. A linker may give each library its own, and one library may end what another has made.
  ReservedTotals &totals_ = len_of_all_reservations;
  const Span span_;
  void *mapping_ = MAP_FAILED;
  hf_guard *guard_ = nullptr;
  // The end of each, by its start. No two touch.
  Windows windows_;
  bool has_bridges_ = false;
};

}  // namespace holdfast::detail

#endif
