// Telling the space from the process's own memory, and stopping a program that has mixed them up.
#pragma once

#include <cstdint>
#include <holdfast/procedures.hpp>
#include <initializer_list>

namespace holdfast::plain {

// These addresses are reserved, so none of them is ever the process's own.
inline constexpr std::uint64_t reserved_bytes = holdfast::detail::largest_space_bytes;

inline hf_addr address(const void *pointer) { return reinterpret_cast<hf_addr>(pointer); }
inline bool is_shared(const void *pointer) { return address(pointer) - HF_SPACE_BASE < reserved_bytes; }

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
void guard_space();

}  // namespace holdfast::plain
