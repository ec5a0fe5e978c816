// Where in its body a section did something, for a message.
#pragma once

#include <holdfast.h>

#include <array>
#include <cstdint>
#include <string>

namespace holdfast::plain {

class Trace {
 public:
  // The frames of the body lie below `first_frame`.
  static Trace from_here(hf_addr first_frame);
  // The end of a message: how to find the lines that `did` it. Empty if there is no trace.
  std::string advice(const char *did) const;

 private:
  // The innermost first.
  std::array<std::uintptr_t, 20> calls_{};
};

}  // namespace holdfast::plain
