#include "names.hpp"

#include <fnmatch.h>

#include <algorithm>

#include "../abi.hpp"

#define STAND_IN(pattern, ...) pattern,
#define AS_IT_IS(pattern) pattern,

namespace holdfast::policy {

bool matches(const std::string &name, std::initializer_list<const char *> patterns) {
  return std::any_of(patterns.begin(), patterns.end(), [&](const char *pattern) { return fnmatch(pattern, name.c_str(), 0) == 0; });
}

bool is_body_of_section(const std::string &name) {
  return matches(name, {"_ZZN8holdfast5plain10atomicallyI*", "_ZN8holdfast5plain6detail4CallI*E3runEPv*"});
}

bool is_known_to_runtime(const std::string &name) {
  return is_arithmetic(name) || matches(name, {
      "holdfast_plain_*",
      // runtime/library.cpp instantiates std::string, std::wstring and their allocators.
      "_ZNSt7__cxx1112basic_stringI[cw]*", "_ZNKSt7__cxx1112basic_stringI[cw]*", "_ZNSaI[cw]E*",
#include "../stand_ins/language.def"
#include "../stand_ins/library.def"
#include "../stand_ins/numbers.def"
#include "../stand_ins/formats.def"
#include "../stand_ins/clocks.def"
#include "../stand_ins/streams.def"
  });
}

bool is_part_of_runtime(const std::string &name) { return matches(name, {"_ZN8holdfast5plain*", "_ZNK8holdfast5plain*"}); }

bool is_arithmetic(const std::string &name) {
  return matches(name, {
#include "../stand_ins/arithmetic.def"
  });
}

bool is_atomic_operation(const std::string &name) { return matches(name, {"__atomic_*", "__sync_*"}); }

bool is_allocator(const std::string &name) {
  // Of `new` and `delete`, only the forms that a program may replace.
  return matches(name, {"_Zn[wa]m", "_Zn[wa]mSt11align_val_t", "_Zn[wa]m*RKSt9nothrow_t", "_Zd[la]Pv", "_Zd[la]Pvm", "_Zd[la]Pv*St11align_val_t",
                        "_Zd[la]Pv*RKSt9nothrow_t", "malloc", "calloc", "realloc", "reallocarray", "aligned_alloc", "posix_memalign",
                        "memalign", "valloc", "pvalloc", "free", "cfree", "free_sized", "free_aligned_sized"});
}

}  // namespace holdfast::policy
