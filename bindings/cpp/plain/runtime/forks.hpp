// A forked child has none of its parent's other threads, so a lock that one of them held stays locked. An executor's
// thread is the library's, and the program cannot keep its forks away from it. So forks wait for the runtime's locks.
#pragma once

#include <pthread.h>
#include <sched.h>

#include <atomic>

namespace holdfast::plain {

// No fork happens while one lives. They do not nest, and nothing may load a library or wait for the loader meanwhile.
class NoFork {
 public:
  // Call once, before the first is made.
  static void watch() {
    const auto before = [] {
      ++forks_;
      while (holders_ > 0) sched_yield();
    };
    pthread_atfork(before, [] { --forks_; }, [] { forks_ = holders_ = 0; });
  }

  NoFork() {
    for (++holders_; forks_ > 0; ++holders_) {
      --holders_;
      while (forks_ > 0) sched_yield();
    }
  }
  NoFork(const NoFork &) = delete;
  ~NoFork() { --holders_; }

 private:
  static inline std::atomic<int> forks_{0}, holders_{0};
};

}  // namespace holdfast::plain
