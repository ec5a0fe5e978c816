// A part of holdfast.hpp: the memory in which a writing try keeps the copies behind `->`.
#ifndef HOLDFAST_MIRROR_HPP
#define HOLDFAST_MIRROR_HPP

#include <algorithm>
#include <cstdint>
#include <memory>
#include <vector>

#include "reservation.hpp"

namespace holdfast::detail {

// Copies lie as far from each other in it as their objects do in the space, so a part and its whole share memory whichever comes
// first. It is one reservation for the whole space. Where addresses are too few for that, it has one around each place that the try visits.
class Mirror {
 public:
  // Whether it has a place for these bytes, or could reserve one.
  bool reserve(Span span, Span space) {
    if (find(span, nullptr)) return true;
    if (reservations_.size() == most_reservations) return false;
    // The program needs room too: whole spaces get half of a process's addresses, or a quarter of `ulimit -v`.
    const std::uint64_t allowance = std::min(quarter_of_limit(RLIMIT_AS), std::uint64_t{64} << 40);
    std::unique_ptr<Reservation> made = reservations_.empty() ? Reservation::make(space, allowance) : nullptr;
    if (!made) {
      const std::uint64_t margin = std::clamp<std::uint64_t>(allowance / 256, 1 << 20, 1 << 30);
      const Span around = whole_pages({std::max(span.start - margin, space.start), std::min(span.end + margin, space.end)});
      made = Reservation::make(around, allowance + allowance / 4);
    }
    if (!made) return false;
    reservations_.push_back(std::move(made));
    return true;
  }

  // Makes the place of these bytes usable, and returns it. `wanted` is where earlier copies need it to be, if any do. Null on failure.
  unsigned char *open(Span span, Span space, const unsigned char *wanted = nullptr) {
    if (!wanted && !reserve(span, space)) return nullptr;
    Reservation *const found = find(span, wanted);
    return found && found->open(whole_pages(span)) ? found->at(span.start) : nullptr;
  }

  // Whether the program has read or written any page but those in `used`, a map by their addresses.
  template <class Pages>
  bool was_overrun(const Pages &used) const noexcept {
    for (const auto &reservation : reservations_) {
      if (reservation->has_faulted()) return true;
      if (!reservation->has_bridges()) continue;
      hf_addr start = 0;
      for (const auto &page : used) {
        if (start < page.first && reservation->was_touched({start, page.first})) return true;
        start = page.first + HF_PAGE_SIZE;
      }
    }
    return false;
  }

  void clear() noexcept { reservations_.clear(); }

 private:
  static constexpr std::size_t most_reservations = 256;

  static Span whole_pages(Span span) noexcept { return {span.start - span.start % HF_PAGE_SIZE, span.end + -span.end % HF_PAGE_SIZE}; }

  Reservation *find(Span span, const unsigned char *wanted) const noexcept {
    for (const auto &reservation : reservations_) {
      if (reservation->covers(span) && (!wanted || reservation->at(span.start) == wanted)) return reservation.get();
    }
    return nullptr;
  }

  // The oldest first. They may overlap.
  std::vector<std::unique_ptr<Reservation>> reservations_;
};

}  // namespace holdfast::detail

#endif
