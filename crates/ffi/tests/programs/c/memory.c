/* Sections in a process that is short of memory. */
#include <sys/resource.h>

#include "check.h"

enum { LEN = 48 << 20 };

/* Lets the process have this much more of the memory that RLIMIT_DATA counts. */
static void leave_room(rlim_t bytes) {
  FILE *const status = fopen("/proc/self/status", "r");
  size_t kib = 0;
  for (char line[200]; fgets(line, sizeof line, status) && sscanf(line, "VmData: %zu", &kib) != 1;) {}
  fclose(status);
  const struct rlimit limit = {bytes == RLIM_INFINITY ? bytes : kib * KIB + bytes, RLIM_INFINITY}, no_core_files = {0, 0};
  CHECK(setrlimit(RLIMIT_CORE, &no_core_files) == 0 && setrlimit(RLIMIT_DATA, &limit) == 0);
}

static void no_room_to_pack_a_commit(void) {
  const hf_addr block = fresh(LEN);
  hf_section *const section = begin(0);
  OK(hf_write(section, block, memset(malloc(LEN), 1, LEN), LEN));
  leave_room(LEN / 2);
  IS(HF_INVALID, hf_commit(section));
  CHECK(strstr(hf_last_error(), "no memory"));
  hf_end(section);
  leave_room(RLIM_INFINITY);
  CHECK(peek(block) == 0);
}

/* A known issue. Any status will do. */
static void no_room_for_what_is_read(void) {
  const hf_addr block = fresh(4 * LEN);
  char *const bytes = memset(malloc(4 * LEN), 1, 4 * LEN);
  hf_section *const section = begin(0);
  leave_room(LEN / 4);
  hf_read(section, block, bytes, 4 * LEN);
  hf_end(section);
}

MAIN(CASE(no_room_to_pack_a_commit), CASE(no_room_for_what_is_read))
