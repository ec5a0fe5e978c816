// A part of holdfast.hpp: the memory in which a writing try keeps the copies behind `->`.
#ifndef HOLDFAST_MIRROR_HPP
#define HOLDFAST_MIRROR_HPP

#include <sys/mman.h>
#include <sys/resource.h>

#include <algorithm>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <memory>

namespace holdfast::detail {

// A range of the process's addresses that is as long as a space. Copies lie at their own offsets in it, so a part and its whole
// share memory whichever comes first. Only the pages that are touched take memory.
//
// Making one takes system calls and page faults, so sections hand them on. That takes no lock, which a fork could leave held.
class Mirror {
  struct GiveBack {
    void operator()(Mirror *mirror) const noexcept {
      if (mirror->touched_bytes_ <= max_kept_bytes) {
        for (std::atomic<Mirror *> &slot : spares_) {
          Mirror *none = nullptr;
          if (!slot.load(std::memory_order_relaxed) && slot.compare_exchange_strong(none, mirror)) return;
        }
      }
      delete mirror;
    }
  };

 public:
  using Borrowed = std::unique_ptr<Mirror, GiveBack>;

  // Null if the addresses cannot be had. What it holds is left over from other sections.
  static Borrowed borrow(std::uint64_t len) {
    for (std::atomic<Mirror *> &slot : spares_) {
      std::unique_ptr<Mirror> spare(slot.load(std::memory_order_relaxed) ? slot.exchange(nullptr) : nullptr);
      if (spare && spare->len_ >= len) return Borrowed(spare.release());
    }
    std::unique_ptr<Mirror> made(new Mirror(len));
    return Borrowed(made->map() ? made.release() : nullptr);
  }
  Mirror(const Mirror &) = delete;
  ~Mirror() {
    if (start_ != MAP_FAILED) munmap(start_, len_);
    len_of_all_ -= len_;
  }

  // Where a copy of this range belongs.
  unsigned char *use(std::uint64_t offset, std::size_t len) noexcept {
    touched_bytes_ += len + page_bytes;
    return static_cast<unsigned char *>(start_) + offset;
  }

 private:
  static constexpr std::size_t page_bytes = 4096, max_kept_bytes = 4 << 20, max_spares = 64;

  explicit Mirror(std::uint64_t len) noexcept : len_(len) { len_of_all_ += len; }

  // The program needs addresses too: mirrors get half of what a process has, or a quarter of `ulimit -v`.
  static std::uint64_t max_len_of_all() noexcept {
    rlimit limit{};
    getrlimit(RLIMIT_AS, &limit);
    return std::min<std::uint64_t>(limit.rlim_cur / 4, std::uint64_t{64} << 40);
  }

  bool map() noexcept {
    if (len_of_all_ > max_len_of_all()) return false;
    // Closed at first, or under `mlockall` the system would fill all of it.
    start_ = mmap(nullptr, len_, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    if (start_ == MAP_FAILED) return false;
    munlock(start_, len_);
    madvise(start_, len_, MADV_NOHUGEPAGE);
    madvise(start_, len_, MADV_DONTDUMP);
    return mprotect(start_, len_, PROT_READ | PROT_WRITE) == 0;
  }

  static inline std::atomic<Mirror *> spares_[max_spares] = {};
  static inline std::atomic<std::uint64_t> len_of_all_{0};

  const std::uint64_t len_;
  void *start_ = MAP_FAILED;
  // An estimate, which counts a page once for each copy.
  std::uint64_t touched_bytes_ = 0;
};

}  // namespace holdfast::detail

#endif
