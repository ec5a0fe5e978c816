// Code for sections that makes the runtime and the library take memory.
#pragma once
#include <cstring>
#include <holdfast/plain.hpp>
#include <string_view>

// As ordinary code, this would allocate nothing.
inline void work_for_the_runtime(long *shared) {
  // It looks like a pointer.
  *shared += 1L << 40;
  char *const name = static_cast<char *>(holdfast::plain::allocate(64));
  strcpy(name, "a name that is too long for a string's own bytes");
  holdfast::plain::set_root(name, shared);
  *shared += std::hash<std::string_view>()(name) % 2 + !getenv(name);
  holdfast::plain::atomically([=] { delete new (holdfast::plain::shared) long; });
}

// And this would take only an exception, from `malloc`.
inline void throw_from_a_nested_block(long *shared) {
  try {
    holdfast::plain::atomically([=] { work_for_the_runtime(shared), holdfast::plain::add(shared, 1); });
    holdfast::plain::atomically([] { throw 1; });
  } catch (int) {
  }
}
