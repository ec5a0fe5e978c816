// What the programs about containers share.
#pragma once
#include <holdfast/containers.hpp>

#include "../check.hpp"
#include "../restarts.hpp"

// This one works in a section too.
#undef CHECK
#define CHECK(condition) ((condition) ? void() : fail(__FILE__, __LINE__, #condition))
[[noreturn]] HOLDFAST_PURE static void fail(const char *file, int line, const char *condition) {
  fprintf(stderr, "%s:%d: %s (last error: %s)\n", file, line, condition, hf_last_error());
  _exit(1);
}

namespace plain = holdfast::plain;
using plain::atomically;

// A section whose tries fail at later and later points.
template <class Body>
auto restarted(Body body) {
  restarts.force();
  return atomically(body);
}

template <class Body>
bool is_refused(const char *cause, Body body) try {
  atomically(body);
  return false;
} catch (const holdfast::Invalid &error) {
  return std::strstr(error.what(), cause);
}

// A T in the space, which must leave no block behind.
template <class T>
class Shared {
 public:
  Shared() {
    plain::use(ours());
    object_ = atomically([] { return new (plain::shared) T(); });
  }
  ~Shared() {
    restarted([this] { delete object_; });
    CHECK(live_blocks() == blocks_before_);
  }
  T *operator->() const { return object_; }
  T &operator*() const { return *object_; }
  T copy() const { return atomically([this] { return *object_; }, holdfast::Mode::read_only); }

 private:
  const std::size_t blocks_before_ = live_blocks();
  T *object_;
};

// Some fit in a string itself, and some do not.
inline std::string name_of(unsigned number) { return std::string(number % 5 * 11, 'x') + std::to_string(number); }
