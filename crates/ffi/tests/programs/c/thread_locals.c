/* The C library takes a program's thread-local variables out of every thread's stack, also of those that Holdfast starts. */
#include "check.h"

_Thread_local char scratch[4 << 20];

static void a_program_with_large_ones_commits(void) {
  const hf_addr addr = fresh(8);
  poke(addr, 7 + scratch[0]);
  CHECK(peek(addr) == 7);
}

MAIN(CASE(a_program_with_large_ones_commits))
