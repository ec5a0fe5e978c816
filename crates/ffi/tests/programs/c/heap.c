/* What holdfast.h says of allocation and roots. Each case leaves the heap empty. Any size of space will do. */
#include <stdatomic.h>

#include "check.h"

static hf_status free_body(hf_section *section, void *addr) { return hf_free(section, (hf_addr)addr); }
static hf_status release(hf_addr addr) { return hf_run(space, 0, free_body, (void *)addr); }

static char dirt[300000], seen[sizeof dirt], zeros[sizeof dirt];

static hf_status check_zeroed(hf_section *section, const hf_range *block) {
  TRY(hf_read(section, block->addr, seen, block->len));
  CHECK(memcmp(seen, zeros, block->len) == 0);
  return HF_OK;
}

static hf_status alloc_zeroed(hf_section *section, void *arg) {
  const hf_range *const block = arg;
  TRY(fresh_body(section, arg));
  CHECK(block->addr % (block->len < HF_PAGE_SIZE ? 16 : HF_PAGE_SIZE) == 0);
  return check_zeroed(section, block);
}

/* It is written after it is freed, as a careless program might. */
static hf_status free_and_soil(hf_section *section, void *arg) {
  const hf_range *const block = arg;
  TRY(check_zeroed(section, block));
  TRY(hf_free(section, block->addr));
  return hf_write(section, block->addr, dirt, block->len);
}

static void blocks_are_zeroed_and_aligned(void) {
  memset(dirt, 0xff, sizeof dirt);
  const size_t lens[] = {0, 1, 24, 64, 600, 4095, 4096, 5000, 40000, 65536, sizeof dirt};
  for (size_t nth = 0; nth < COUNT(lens) * 30; ++nth) {
    hf_range block = {0, lens[nth % COUNT(lens)]};
    OK(hf_run(space, 0, alloc_zeroed, &block));
    OK(hf_run(space, 0, free_and_soil, &block));
  }
}

static hf_status alloc_near_and_cancel(hf_section *section, void *near) {
  hf_addr small;
  TRY(hf_alloc(section, 100, (hf_addr)near, &small));
  CHECK(hf_home_of(space, small) == hf_home_of(space, (hf_addr)near));
  TRY(hf_alloc(section, 100, 12345, &small));
  return HF_CANCELLED;
}

static void large_blocks_are_striped_and_small_ones_go_near(void) {
  const hf_addr large = fresh(MIB);
  for (hf_addr at = large; at + 64 * KIB < large + MIB; at += 64 * KIB) {
    CHECK(hf_home_of(space, at) != hf_home_of(space, at + 64 * KIB));
    IS(HF_CANCELLED, hf_run(space, 0, alloc_near_and_cancel, (void *)at));
  }
  OK(release(large));
}

static hf_status alloc_and_cancel(hf_section *section, void *block) {
  TRY(fresh_body(section, block));
  return HF_CANCELLED;
}

static hf_status free_twice(hf_section *section, void *block) {
  const hf_status first = free_body(section, block);
  CHECK(first != HF_INVALID);
  return first == HF_OK ? free_body(section, block) : first;
}

static void only_a_live_block_can_be_freed(void) {
  const size_t lens[] = {32, 8192, MIB};
  for (size_t nth = 0; nth < COUNT(lens); ++nth) {
    hf_range undone = {0, lens[nth]};
    IS(HF_CANCELLED, hf_run(space, 0, alloc_and_cancel, &undone));
    IS(HF_INVALID, release(undone.addr));

    const hf_addr block = fresh(lens[nth]);
    IS(HF_INVALID, release(block + 1));
    IS(HF_INVALID, release(block + 16));
    IS(HF_INVALID, release(block + lens[nth] / 2));
    IS(HF_INVALID, hf_run(space, 0, free_twice, (void *)block));
    hf_section *section = begin(0);
    hf_status freed;
    while ((freed = hf_free(section, block)) == HF_CONFLICT || freed == HF_FENCED) OK(hf_retry(section));
    OK(freed);
    OK(release(block));
    IS(HF_CONFLICT, hf_commit(section));
    hf_end(section);
    IS(HF_INVALID, release(block));
  }
}

/* Blocks are passed from thread to thread through a shelf, so nearly all are freed by a stranger. */
enum { THREADS = 32, TURNS = 60 };
static _Atomic hf_addr shelf[THREADS];
static atomic_int tries;

static hf_status replace(hf_section *section, void *arg) {
  hf_addr *blocks = arg, owner;
  ++tries;
  if (blocks[0]) {
    TRY(hf_read(section, blocks[0], &owner, sizeof owner));
    CHECK(owner == blocks[0]);
    TRY(hf_free(section, blocks[0]));
  }
  TRY(hf_alloc(section, 64, 0, &blocks[1]));
  return hf_write(section, blocks[1], &blocks[1], sizeof blocks[1]);
}

static void *churn(void *number) {
  hf_addr blocks[2] = {0, 0};
  for (size_t turn = 0; turn < TURNS; ++turn) {
    OK(hf_run(space, 0, replace, blocks));
    blocks[0] = atomic_exchange(&shelf[((size_t)number + turn) % THREADS], blocks[1]);
  }
  if (blocks[0]) OK(release(blocks[0]));
  return NULL;
}

static void threads_do_not_fight_over_the_heap(void) {
  in_threads(THREADS, churn);
  fprintf(stderr, "%.3f tries a section\n", (double)tries / (THREADS * TURNS));
  CHECK(tries < THREADS * TURNS * 5 / 4 && live_blocks() == THREADS);
  for (size_t nth = 0; nth < THREADS; ++nth) OK(release(shelf[nth]));
}

static void the_space_fills_and_empties(void) {
  const size_t whole = hf_space_bytes(space);
  hf_range block = {0, SIZE_MAX};
  IS(HF_NO_SPACE, hf_run(space, 0, fresh_body, &block));
  static hf_addr blocks[2000];
  size_t count = 0, used = 0;
  for (block.len = whole / 16 + HF_PAGE_SIZE; block.len >= 16; block.len = block.len / 64 * 16) {
    for (hf_status status; (status = hf_run(space, 0, fresh_body, &block)) != HF_NO_SPACE; used += block.len) {
      CHECK(status == HF_OK && count < COUNT(blocks));
      blocks[count++] = block.addr;
    }
  }
  CHECK(used > whole / 100 * 98 && live_blocks() == count && strstr(hf_last_error(), "holdfast grow"));
  OK(release(blocks[3]));
  blocks[3] = fresh(100);
  while (count > 0) OK(release(blocks[--count]));
  const hf_addr all = fresh(whole);
  poke(all + whole - 8, 5);
  CHECK(peek(all + whole / 2) == 0 && peek(all + whole - 8) == 5);
  OK(release(all));
}

static void count_root(const char *name, hf_addr addr, void *count) {
  CHECK(addr == HF_SPACE_BASE + strtoul(name, NULL, 10));
  ++*(int *)count;
}

static hf_status set_roots(hf_section *section, void *name) {
  for (int nth = 0; nth < 1000; ++nth) {
    sprintf(name, "%0*d", nth % 255 + 1, nth);
    TRY(hf_root_set(section, name, HF_SPACE_BASE + nth));
  }
  return HF_OK;
}

static hf_status set_root_and_cancel(hf_section *section, void *name) {
  TRY(hf_root_set(section, name, HF_SPACE_BASE));
  return HF_CANCELLED;
}

static hf_status check_roots(hf_section *section, void *name) {
  hf_addr addr;
  TRY(hf_root_get(section, "never", &addr));
  CHECK(addr == 0);
  sprintf(name, "%0255d", 254);
  TRY(hf_root_get(section, name, &addr));
  int count = 0;
  TRY(hf_each_root(section, count_root, &count));
  CHECK(addr == HF_SPACE_BASE + 254 && count == 1000);
  return HF_OK;
}

static void roots_have_names(void) {
  char name[257] = {0};
  hf_addr addr;
  hf_section *section = begin(0);
  IS(HF_INVALID, hf_root_set(section, "", HF_SPACE_BASE));
  OK(hf_retry(section));
  IS(HF_INVALID, hf_root_get(section, memset(name, 'x', 256), &addr));
  hf_end(section);
  OK(hf_run(space, 0, set_roots, name));
  IS(HF_CANCELLED, hf_run(space, 0, set_root_and_cancel, "never"));
  OK(hf_run(space, HF_READ_ONLY, check_roots, name));
}

MAIN(CASE(blocks_are_zeroed_and_aligned), CASE(large_blocks_are_striped_and_small_ones_go_near),
     CASE(only_a_live_block_can_be_freed), CASE(threads_do_not_fight_over_the_heap), CASE(the_space_fills_and_empties),
     CASE(roots_have_names))
