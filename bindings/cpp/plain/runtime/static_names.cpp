// The names of the C++ library's functions that programs call through pointers. With -static-libstdc++ the loader knows none.
#include "calls.hpp"

#define DESTRUCTORS(each, prefix) each(prefix##D0Ev) each(prefix##D1Ev)
#define ERROR(each, name) DESTRUCTORS(each, _ZNSt##name)
#define ERROR_WITH_WHAT(each, name) ERROR(each, name) each(_ZNKSt##name##4whatEv)
#define STRING_STREAM(each, prefix, name) DESTRUCTORS(each, prefix##NSt7__cxx11##name##IcSt11char_traitsIcESaIcEE)
#define BUFFER(each, prefix) \
  each(prefix##IcSt11char_traitsIcEE6xsputnEPKcl) each(prefix##IcSt11char_traitsIcEE8overflowEi) each(prefix##IcSt11char_traitsIcEE4syncEv)
#define MANIPULATOR(each, name) each(_ZSt##name##IcSt11char_traitsIcEERSt13basic_ostreamIT_T0_ES6_)

#define ALL(each)                                                                                                         \
  ERROR_WITH_WHAT(each, 9exception) ERROR_WITH_WHAT(each, 11logic_error) ERROR_WITH_WHAT(each, 13runtime_error)           \
  ERROR(each, 12domain_error) ERROR(each, 16invalid_argument) ERROR(each, 12length_error) ERROR(each, 12out_of_range)     \
  ERROR(each, 11range_error) ERROR(each, 14overflow_error) ERROR(each, 15underflow_error)                                 \
  ERROR_WITH_WHAT(each, 9bad_alloc) ERROR_WITH_WHAT(each, 20bad_array_new_length) ERROR_WITH_WHAT(each, 8bad_cast)        \
  ERROR_WITH_WHAT(each, 10bad_typeid) ERROR_WITH_WHAT(each, 13bad_exception) ERROR_WITH_WHAT(each, 17bad_function_call)   \
  ERROR_WITH_WHAT(each, 12bad_weak_ptr)                                                                                   \
  STRING_STREAM(each, _Z, 19basic_ostringstream) STRING_STREAM(each, _ZTv0_n24_, 19basic_ostringstream)                   \
  STRING_STREAM(each, _Z, 18basic_stringstream) STRING_STREAM(each, _ZTv0_n24_, 18basic_stringstream)                     \
  STRING_STREAM(each, _ZThn16_, 18basic_stringstream) DESTRUCTORS(each, _ZNSo)                                            \
  BUFFER(each, _ZNSt15basic_streambuf) BUFFER(each, _ZNSt13basic_filebuf) BUFFER(each, _ZN9__gnu_cxx18stdio_sync_filebuf) \
  each(_ZNSt15basic_streambufIcSt11char_traitsIcEE5imbueERKSt6locale)                                                     \
  each(_ZNSt7__cxx1115basic_stringbufIcSt11char_traitsIcESaIcEE8overflowEi)                                               \
  MANIPULATOR(each, 4endl) MANIPULATOR(each, 4ends) MANIPULATOR(each, 5flush)                                             \
  each(_ZNKSt5ctypeIcE8do_widenEc) each(_ZNKSt5ctypeIcE9do_narrowEcc)

#define DECLARE(name) extern "C" __attribute__((weak)) void name();
ALL(DECLARE)

const char *holdfast::plain::name_in_static_library(const void *function) {
#define COMPARE(name) \
  if (function == reinterpret_cast<const void *>(name)) return #name;
  ALL(COMPARE)
  return nullptr;
}
