// A thread's exceptions, as the Itanium C++ ABI lays them out. The library's headers do not show this.
#pragma once

#include <cxxabi.h>
#include <unwind.h>

#include <cstring>
#include <exception>
#include <typeinfo>

#include "guard.hpp"

namespace holdfast::plain {

// It lies just before the object.
struct ExceptionHeader {
  const std::type_info *type;
  void (*destructor)(void *);
  void (*on_unexpected)();
  void (*on_terminate)();
  ExceptionHeader *next;
  // Negative while it is being rethrown.
  int handlers;
  int handler_switch_value;
  const void *action_record, *language_specific_data, *catch_temp, *adjusted_pointer;
  _Unwind_Exception for_unwinder;
};

inline ExceptionHeader &header_of(void *exception) { return static_cast<ExceptionHeader *>(exception)[-1]; }

struct ThreadExceptions {
  // That of the innermost handler.
  ExceptionHeader *caught;
  unsigned uncaught;
};

inline ThreadExceptions &thread_exceptions() { return *reinterpret_cast<ThreadExceptions *>(abi::__cxa_get_globals()); }

// Null for what is no C++ exception, such as the unwinding by pthread_exit.
inline void *object_of(const std::exception_ptr &exception) {
  void *object;
  static_assert(sizeof object == sizeof exception);
  std::memcpy(&object, static_cast<const void *>(&exception), sizeof object);
  return object;
}

// The library's own classes only drop their message, which the log sees to.
bool has_visible_destructor(const ExceptionHeader &header);
void run_twin(void (*destructor)(void *), void *exception);

// A try that failed in a destructor would start again, and the thread would live on.
[[noreturn]] inline void refuse_thread_exit() { stop({"a thread cannot exit in a section, not even from a HOLDFAST_PURE function"}); }

}  // namespace holdfast::plain
