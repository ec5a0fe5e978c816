// Telling the space from the process's own memory, and stopping a program that has mixed them up.
#pragma once

#include <atomic>
#include <cstdint>
#include <holdfast/procedures.hpp>
#include <initializer_list>

namespace holdfast::plain {

// So many addresses are reserved, and none of them is ever the process's own. What lies beyond them may be: MPI maps memory there.
// See module.hpp for why this is external.
extern std::atomic<std::uint64_t> reserved_bytes;

inline hf_addr address(const void *pointer) { return reinterpret_cast<hf_addr>(pointer); }
// Asks the library, which reserves more when the space grows.
bool has_grown_over(std::uint64_t offset);
// The first test spares most local accesses a load.
inline bool is_shared(const void *pointer) {
  const std::uint64_t offset = address(pointer) - HF_SPACE_BASE;
  return offset < holdfast::detail::largest_space_bytes &&
         (offset < reserved_bytes.load(std::memory_order_relaxed) || has_grown_over(offset));
}

struct Bytes {
  const void *start = nullptr;
  std::size_t len = 0;

  bool hold(const void *at, std::size_t count) const {
    const std::size_t offset = address(at) - address(start);
    return offset < len && count <= len - offset;
  }
};

// The part of the executable or of a library that has these bytes, if nothing changes it once it is loaded. Otherwise empty.
Bytes constants_around(const void *at, std::size_t len);

// Prints the parts of a message and aborts. Safe in a signal handler.
[[noreturn]] void stop(std::initializer_list<const char *> message);
// Reserves the space's addresses, and explains any fault in them.
void guard_space(std::uint64_t len);

}  // namespace holdfast::plain
