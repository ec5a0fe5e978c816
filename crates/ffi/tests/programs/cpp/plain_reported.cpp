// The build must warn of each line whose comment says what it "cannot undo", and of no other. None of them is reached.
#include <setjmp.h>
#include <unistd.h>

#include <atomic>
#include <cassert>
#include <holdfast/plain.hpp>
#include <iostream>
#include <mutex>

namespace plain = holdfast::plain;
using plain::atomically;

int way;
std::mutex mutex;
std::atomic<long> counter;
long word;
volatile long flag;
// Or the optimiser finds that it stays null, and deletes its use.
const holdfast::Space *volatile space;

void in_another_file() __attribute__((weak));
HOLDFAST_PURE static void pure() { perror("pure"); }
void outside_sections() { perror("outside"); }

__attribute__((noinline)) static void far_down(int depth) {
  if (depth > 0) far_down(depth / 2), far_down(depth / 3);
  else perror("far down");  // cannot undo a call to perror
}

void visible_to_other_files() {
  word = dup(0);  // cannot undo a call to dup
}

static jmp_buf landing;
__attribute__((noinline)) static int set_jump() { return setjmp(landing) ? 1 : 2; }

int main(int argc, char **) {
  way = argc - 1;
  atomically([] {
    if (way == 1) fclose(stdout);  // cannot undo a call to fclose
    if (way == 2) std::cin >> way;  // cannot undo a call to std::
    if (way == 3) mutex.lock();  // cannot undo a call to pthread_mutex_lock
    if (way == 4) exit(1);  // cannot undo a call to exit
    if (way == 5) asm volatile("nop");  // cannot undo inline assembly
    if (way == 6) __atomic_fetch_add(&word, 1, __ATOMIC_RELAXED);  // cannot undo an atomic write
    if (way == 7) flag = 1;  // cannot undo a volatile write
    if (way == 8) word = set_jump();  // cannot undo a call to set_jump
    if (way == 9) space->run([](holdfast::Section &) {});  // cannot undo a call to
    if (way == 10) ++counter;  // once inlined, cannot undo an atomic write
    if (way == 11) far_down(way);
    if (way == 12) visible_to_other_files();
    if (way == 13) in_another_file(), pure();
    if (way == 14) {
      static const int once = dup(1);
      word = once;
    }
    assert(way < 15);
  });
  if (way == 0) return 0;
  plain::call(&word, [] {
    return getchar();  // cannot undo a call to getc
  });
}
