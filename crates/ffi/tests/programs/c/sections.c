/* What holdfast.h says of reading, writing, adding, committing and outcomes. */
#include <sys/wait.h>

#include "check.h"

static void any_range_reads_back(void) {
  const hf_addr block = fresh(MIB);
  static char out[200000], in[sizeof out + 2];
  for (size_t nth = 0; nth < sizeof out; ++nth) out[nth] = (char)(nth % 251 + 1);
  hf_section *section = begin(0);
  OK(hf_write(section, block + 4093, out, sizeof out));
  CHECK(peek(block + 8192) == 0);
  for (int committed = 0; committed < 2; ++committed) {
    const hf_range ranges[] = {{block + 5, 70000}, {block + 500000, 1}, {block, 0}};
    OK(hf_prefetch(section, ranges, COUNT(ranges)));
    OK(hf_read(section, block + 4092, in, sizeof in));
    CHECK(in[0] == 0 && memcmp(in + 1, out, sizeof out) == 0 && in[sizeof in - 1] == 0);
    commit_and_end(section);
    section = begin(HF_READ_ONLY);
  }
  hf_end(section);
}

static void ending_or_retrying_drops_the_writes(void) {
  const hf_addr block = fresh(64);
  hf_section *section = begin(0);
  put(section, block, 1);
  hf_end(section);
  section = begin(0);
  put(section, block, 2);
  IS(HF_INVALID, hf_write(section, 8, "wild", 4));
  CHECK(hf_commit(section) != HF_OK);
  OK(hf_retry(section));
  put(section, block + 8, 3);
  commit_and_end(section);
  CHECK(peek(block) == 0 && peek(block + 8) == 3);
}

static void sections_conflict_by_line(void) {
  const hf_addr page = fresh(HF_PAGE_SIZE);
  hf_section *first = begin(0), *second = begin(0), *third = begin(0);
  put(first, page, get(first, page) + 1);
  put(second, page + 64, get(second, page + 64) + 1);
  put(third, page + 128, get(third, page) + 10);
  commit_and_end(first);
  commit_and_end(second);
  IS(HF_CONFLICT, hf_commit(third));
  CHECK(peek(page + 128) == 0);
  OK(hf_retry(third));
  put(third, page + 128, get(third, page) + 10);
  commit_and_end(third);
  CHECK(peek(page + 128) == 11);
}

static void a_retry_does_not_lose_to_its_own_last_try(void) {
  const hf_addr read = fresh(MIB), written = read + 64 * KIB;
  hf_section *section = begin(0);
  put(section, written, get(section, read));
  poke(read, 1);
  IS(HF_CONFLICT, hf_commit(section));
  OK(hf_retry(section));
  put(section, written, get(section, read));
  commit_and_end(section);
}

static void a_thread_does_not_lose_to_its_own_last_section(void) {
  const hf_addr block = fresh(8);
  for (int turn = 0; turn < 300; ++turn) {
    hf_section *section = begin(0);
    put(section, block, turn);
    commit_and_end(section);
  }
}

static void a_doomed_try_sees_no_half_section(void) {
  const hf_addr left = fresh(MIB), right = left + 64 * KIB;
  hf_section *doomed = begin(0), *writer = begin(0);
  CHECK(get(doomed, left) == 0);
  put(writer, left, 1);
  put(writer, right, 1);
  commit_and_end(writer);
  int64_t seen = 0;
  const hf_status status = hf_read(doomed, right, &seen, sizeof seen);
  CHECK(status == HF_CONFLICT || (status == HF_OK && seen == 0));
  CHECK(hf_commit(doomed) == HF_CONFLICT || status == HF_OK);
  hf_end(doomed);
}

static void a_reader_neither_blocks_nor_loses(void) {
  const hf_addr block = fresh(MIB);
  for (int nth = 0; nth < 8; ++nth) poke(block + nth * 64 * KIB, 1);
  hf_section *reader = begin(HF_READ_ONLY);
  CHECK(get(reader, block) == 1);
  for (int turn = 2; turn < 100; ++turn) poke(block + turn % 8 * 64 * KIB, turn);
  hf_section *freer = begin(0);
  OK(hf_free(freer, block));
  commit_and_end(freer);
  sleep(2);
  for (int nth = 0; nth < 8; ++nth) CHECK(get(reader, block + nth * 64 * KIB) == 1);
  commit_and_end(reader);
}

static hf_status write_16_mib(hf_section *section, void *block) {
  char *bytes = memset(malloc(16 * MIB), 7, 16 * MIB);
  const hf_status status = hf_write(section, *(hf_addr *)block, bytes, 16 * MIB);
  free(bytes);
  return status;
}

static void a_try_may_write_16_mib_but_not_without_end(void) {
  hf_addr block = fresh(1024 * MIB);
  OK(hf_run(space, 0, write_16_mib, &block));
  CHECK(peek(block + 16 * MIB - 8) == 0x0707070707070707 && peek(block + 16 * MIB) == 0);
  hf_section *section = begin(0);
  hf_status status = HF_OK;
  for (hf_addr at = block + 16 * MIB; at < block + 1024 * MIB && status == HF_OK; at += 16 * MIB) status = write_16_mib(section, &at);
  IS(HF_INVALID, status);
  IS(HF_INVALID, hf_commit(section));
  hf_end(section);
  CHECK(peek(block + 16 * MIB) == 0);
}

static void adds_commute_and_wrap(void) {
  const hf_addr counter = fresh(16);
  poke(counter, INT64_MAX);
  hf_section *first = begin(0), *second = begin(0);
  OK(hf_add(first, counter, 1));
  OK(hf_add(second, counter, 2));
  commit_and_end(second);
  commit_and_end(first);
  first = begin(0);
  OK(hf_add(first, counter, 5));
  CHECK(get(first, counter) == INT64_MIN + 7);
  commit_and_end(first);
  CHECK(peek(counter) == INT64_MIN + 7);
}

static void any_node_learns_an_outcome(void) {
  const hf_addr block = fresh(HF_PAGE_SIZE);
  hf_space *other;
  OK(hf_attach(cluster_file, &other));
  hf_section *done = begin(0), *open = begin(0);
  const hf_section_id done_id = hf_id(done);
  OK(hf_write(done, block, &done_id, sizeof done_id));
  commit_and_end(done);
  OK(hf_outcome(other, done_id));

  put(open, block + 64, 1);
  const hf_section_id open_id = hf_id(open);
  IS(HF_CONFLICT, hf_outcome(other, open_id));
  IS(HF_CONFLICT, hf_commit(open));
  CHECK(peek(block + 64) == 0);
  OK(hf_retry(open));
  put(open, block + 64, 2);
  const hf_section_id next_id = hf_id(open);
  commit_and_end(open);
  OK(hf_outcome(space, next_id));
  IS(HF_CONFLICT, hf_outcome(space, open_id));
  hf_detach(other);
}

static void a_waiter_wakes_on_a_change(void) {
  const hf_addr flag = fresh(8);
  int changed;
  hf_section *section = begin(0);
  get(section, flag);
  OK(hf_wait_for_change(section, 20, &changed));
  CHECK(!changed);
  OK(hf_retry(section));
  get(section, flag);
  poke(flag, 1);
  OK(hf_wait_for_change(section, 60000, &changed));
  CHECK(changed);
  hf_end(section);
}

static void forked_children_attach_anew(void) {
  const hf_addr counter = fresh(8);
  hf_section *inherited = begin(0);
  OK(hf_add(inherited, counter, 100));
  for (int nth = 0; nth < 4; ++nth) {
    if (fork() != 0) continue;
    hf_section *section;
    IS(HF_INVALID, hf_begin(space, 0, &section));
    IS(HF_INVALID, hf_commit(inherited));
    hf_end(inherited);
    hf_detach(space);
    OK(hf_attach(cluster_file, &space));
    section = begin(0);
    OK(hf_add(section, counter, 1));
    commit_and_end(section);
    hf_detach(space);
    _exit(0);
  }
  for (int status; wait(&status) > 0;) CHECK(status == 0);
  commit_and_end(inherited);
  CHECK(peek(counter) == 104);
}

MAIN(CASE(any_range_reads_back), CASE(ending_or_retrying_drops_the_writes), CASE(sections_conflict_by_line),
     CASE(a_retry_does_not_lose_to_its_own_last_try),
     CASE(a_thread_does_not_lose_to_its_own_last_section), CASE(a_doomed_try_sees_no_half_section), CASE(a_reader_neither_blocks_nor_loses),
     CASE(a_try_may_write_16_mib_but_not_without_end), CASE(adds_commute_and_wrap), CASE(any_node_learns_an_outcome),
     CASE(a_waiter_wakes_on_a_change), CASE(forked_children_attach_anew))
