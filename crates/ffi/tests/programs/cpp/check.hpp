// What the C++ test programs add to check.h.
#pragma once
#include <holdfast.hpp>

#include "../c/check.h"

#define THROWS(Exception, ...) \
  do {                         \
    bool thrown = false;       \
    try {                      \
      __VA_ARGS__;             \
    } catch (Exception &) {    \
      thrown = true;           \
    }                          \
    CHECK(thrown);             \
  } while (0)

// A second compute node, beside check.h's `space`.
inline holdfast::Space &ours() {
  static holdfast::Space attached(cluster_file);
  return attached;
}
