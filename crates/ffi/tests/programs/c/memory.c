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

/* Any status will do. */
static void no_room_for_what_is_read(void) {
  const hf_addr block = fresh(4 * LEN);
  char *const bytes = memset(malloc(4 * LEN), 1, 4 * LEN);
  hf_section *const section = begin(0);
  leave_room(LEN / 4);
  hf_read(section, block, bytes, 4 * LEN);
  hf_end(section);
}

static void room_for_a_part_of_what_is_read(void) {
  const hf_addr block = fresh(4 * LEN);
  char *const bytes = memset(malloc(4 * LEN), 1, 4 * LEN);
  hf_section *const section = begin(0);
  OK(hf_write(section, block + 3 * LEN, "x", 1));
  leave_room(2 * LEN);
  OK(hf_read(section, block, bytes, 4 * LEN));
  OK(hf_commit(section));
  hf_end(section);
  for (size_t at = 0; at < 4 * LEN; at += 4 * KIB) CHECK(bytes[at] == (at == 3 * LEN ? 'x' : 0));
}

static void no_room_to_send_a_commit(void) {
  const size_t len = LEN / 2;
  const hf_addr block = fresh(len);
  hf_section *const section = begin(0);
  OK(hf_write(section, block, memset(malloc(len), 1, len), len));
  leave_room(len + len / 4);
  IS(HF_INVALID, hf_commit(section));
  CHECK(strstr(hf_last_error(), "no memory"));
  hf_end(section);
  leave_room(RLIM_INFINITY);
  CHECK(peek(block) == 0);
}

static void no_room_for_many_adds(void) {
  const hf_addr block = fresh(16 * LEN);
  hf_section *const section = begin(0);
  leave_room(LEN / 8);
  hf_status status = HF_OK;
  for (size_t at = 0; at < 16 * LEN && status == HF_OK; at += 4 * KIB) status = hf_add(section, block + at, 1);
  IS(HF_INVALID, status);
  hf_end(section);
}

static void take_all_room(void) {
  leave_room(0);
  for (size_t len = MIB; len; len /= 2)
    for (void *volatile taken; (taken = malloc(len));) {}
}

static char some_bytes[256 * KIB];

/* Any status will do for the write. A small section still commits. */
static void no_room_at_all(void) {
  const hf_addr block = fresh(MIB);
  hf_section *const section = begin(0);
  take_all_room();
  hf_write(section, block, some_bytes, sizeof some_bytes);
  hf_end(section);
  poke(block, 7);
  CHECK(peek(block) == 7);
}

/* A known issue. Any status will do. */
static void no_room_for_many_sections(void) {
  const hf_addr block = fresh(MIB);
  hf_section *sections[40];
  for (size_t nth = 0; nth < COUNT(sections); ++nth) sections[nth] = begin(0);
  take_all_room();
  for (size_t nth = 0; nth < COUNT(sections); ++nth) hf_write(sections[nth], block, some_bytes, sizeof some_bytes);
  for (int nth = 0; nth < 100000 && hf_begin(space, 0, &sections[0]) == HF_OK; ++nth) {}
}

MAIN(CASE(no_room_to_pack_a_commit), CASE(no_room_for_what_is_read), CASE(room_for_a_part_of_what_is_read),
     CASE(no_room_to_send_a_commit), CASE(no_room_for_many_adds), CASE(no_room_at_all), CASE(no_room_for_many_sections))
