// A part of holdfast.hpp: C's statuses as exceptions.
#ifndef HOLDFAST_ERRORS_HPP
#define HOLDFAST_ERRORS_HPP

#include <cxxabi.h>

#include <cstring>
#include <exception>
#include <stdexcept>
#include <string>
#include <typeinfo>

#include "../holdfast.h"

namespace holdfast {

class Error : public std::runtime_error {
 public:
  Error(hf_status status, const std::string &what) : std::runtime_error(what), status_(status) {}
  hf_status status() const noexcept { return status_; }

 private:
  hf_status status_;
};

template <hf_status Status>
struct ErrorOf : Error {
  explicit ErrorOf(const std::string &what = hf_status_name(Status)) : Error(Status, what) {}
};
using Unavailable = ErrorOf<HF_UNAVAILABLE>;
using Invalid = ErrorOf<HF_INVALID>;
using NoSpace = ErrorOf<HF_NO_SPACE>;
using Denied = ErrorOf<HF_DENIED>;
using Forgotten = ErrorOf<HF_FORGOTTEN>;
using Cancelled = ErrorOf<HF_CANCELLED>;
using Expired = ErrorOf<HF_EXPIRED>;
using Lapsed = ErrorOf<HF_LAPSED>;

// HF_CONFLICT or HF_FENCED: the next try may well succeed. Space::run catches it for you.
struct Retry : Error {
  using Error::Error;
};

// All of the try happened, or none. Space::outcome(id) says which.
struct Unknown : Error {
  Unknown(const std::string &what, hf_section_id id) : Error(HF_UNKNOWN, what), id(id) {}
  hf_section_id id;
};

namespace detail {

[[noreturn]] __attribute__((noinline)) inline void throw_for(hf_status status, const hf_section *section) {
  const std::string what = hf_last_error();
  switch (status) {
    case HF_CONFLICT:
    case HF_FENCED: throw Retry(status, what);
    case HF_UNAVAILABLE: throw Unavailable(what);
    case HF_UNKNOWN: throw Unknown(what, section ? hf_id(section) : hf_section_id{});
    case HF_NO_SPACE: throw NoSpace(what);
    case HF_DENIED: throw Denied(what);
    case HF_FORGOTTEN: throw Forgotten(what);
    case HF_CANCELLED: throw Cancelled(what);
    case HF_EXPIRED: throw Expired(what);
    case HF_LAPSED: throw Lapsed(what);
    default: throw Invalid(what);
  }
}

// In a handler: whether Boost has thrown this to destroy a suspended fiber. If it is held back or replaced, the process crashes.
inline bool is_destroying_fiber() {
  if (!std::current_exception()) return false;
  const char *const name = abi::__cxa_current_exception_type()->name();
  return std::strcmp(name, "N5boost7context6detail13forced_unwindE") == 0 || std::strcmp(name, "N5boost10coroutines6detail13forced_unwindE") == 0;
}

}  // namespace detail

// Throws unless the status is HF_OK. `section` is the one that the call was made on, if any.
inline void check(hf_status status, const hf_section *section = nullptr) {
  if (status != HF_OK) detail::throw_for(status, section);
}

}  // namespace holdfast

#endif
