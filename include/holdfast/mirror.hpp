// A part of holdfast.hpp: the memory in which a writing try keeps the copies behind `->`.
#ifndef HOLDFAST_MIRROR_HPP
#define HOLDFAST_MIRROR_HPP

#include <sys/mman.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <cstring>
#include <memory>

namespace holdfast::detail {

__attribute__((visibility("default"))) inline std::atomic<std::uint64_t> len_of_all_mirrors{0};

// A range of the process's addresses that is as long as a space. Copies lie at their own offsets in it, so a part and its whole
// share memory whichever comes first. Only the pages that are touched take memory.
//
// But all of it is writable, so the system counts all of it as the program's data, and `mlockall` fills all of it. That is why
// none outlasts its section.
class Mirror {
 public:
  // Null if the addresses cannot be had.
  static std::unique_ptr<Mirror> make(std::uint64_t len) {
    std::unique_ptr<Mirror> made(new Mirror(len));
    if (!made->map()) made.reset();
    return made;
  }
  Mirror(const Mirror &) = delete;
  ~Mirror() {
    if (start_ != MAP_FAILED) munmap(start_, len_);
    len_of_all_ -= len_;
  }

  // Where a copy of the byte at this offset belongs.
  unsigned char *at(std::uint64_t offset) const noexcept { return static_cast<unsigned char *>(start_) + offset; }

  // Whether the program has read or written any of these pages, or of the first 4 MiB of them.
  bool was_touched(std::uint64_t offset, std::uint64_t len) const noexcept {
    // Under `mlockall`, and in some sandboxes, every page seems so.
    return len > 0 && has_memory(offset, len) && !has_memory(len_ / 2 / HF_PAGE_SIZE * HF_PAGE_SIZE - HF_PAGE_SIZE, HF_PAGE_SIZE);
  }
  void clear() noexcept { madvise(start_, len_, MADV_DONTNEED); }

 private:
  bool has_memory(std::uint64_t offset, std::uint64_t len) const noexcept {
    static const unsigned char none[1024] = {};
    unsigned char resident[sizeof none];
    const std::size_t count = std::min<std::uint64_t>(len / HF_PAGE_SIZE, sizeof none);
    return getpagesize() == HF_PAGE_SIZE && mincore(at(offset), count * HF_PAGE_SIZE, resident) == 0 && std::memcmp(resident, none, count) != 0;
  }

  explicit Mirror(std::uint64_t len) noexcept : len_(len) { len_of_all_ += len; }

  // The program needs room too: mirrors get half of a process's addresses, or a quarter of `ulimit -v` or `ulimit -d`.
  static std::uint64_t max_len_of_all() noexcept {
    rlimit addresses{}, data{};
    getrlimit(RLIMIT_AS, &addresses);
    getrlimit(RLIMIT_DATA, &data);
    return std::min<std::uint64_t>({addresses.rlim_cur / 4, data.rlim_cur / 4, std::uint64_t{64} << 40});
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

  // The count that this mirror is in. A linker may give each library its own, and one library may end what another has made.
  std::atomic<std::uint64_t> &len_of_all_ = len_of_all_mirrors;
  const std::uint64_t len_;
  void *start_ = MAP_FAILED;
};

}  // namespace holdfast::detail

#endif
