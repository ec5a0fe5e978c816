/* hf_run's rules. */
#include <stdatomic.h>

#include "check.h"

static hf_addr block;

static hf_status increment(hf_section *section, void *at) {
  int64_t value;
  TRY(hf_read(section, (hf_addr)at, &value, sizeof value));
  ++value;
  return hf_write(section, (hf_addr)at, &value, sizeof value);
}

static void *increment_often(void *unused) {
  for (int turn = 0; turn < 20; ++turn) OK(hf_run(space, 0, increment, (void *)block));
  return unused;
}

static void ok_means_exactly_once(void) {
  block = fresh(8);
  in_threads(24, increment_often);
  CHECK(peek(block) == 24 * 20);
}

typedef struct { int tries; hf_status answer; } script;

/* Writes, and gives its answer on the first try only. */
static hf_status answer_once(hf_section *section, void *arg) {
  script *it = arg;
  TRY(hf_add(section, block, 1));
  return it->tries++ == 0 ? it->answer : HF_OK;
}

static void the_bodys_status_decides(void) {
  block = fresh(8);
  const hf_status final[] = {HF_CANCELLED, HF_INVALID, HF_NO_SPACE, HF_UNAVAILABLE};
  for (size_t nth = 0; nth < COUNT(final); ++nth) {
    script it = {0, final[nth]};
    IS(final[nth], hf_run(space, 0, answer_once, &it));
    CHECK(it.tries == 1 && peek(block) == 0);
  }
  script nonsense = {0, (hf_status)77}, conflict = {0, HF_CONFLICT}, fenced = {0, HF_FENCED};
  IS(HF_INVALID, hf_run(space, 0, answer_once, &nonsense));
  OK(hf_run(space, 0, answer_once, &conflict));
  OK(hf_run(space, 0, answer_once, &fenced));
  CHECK(conflict.tries == 2 && fenced.tries == 2 && peek(block) == 2);
}

/* Finds a null pointer, which someone replaces before the body acts on it. */
static hf_status act_on_stale_null(hf_section *section, void *arg) {
  script *it = arg;
  hf_addr pointer;
  TRY(hf_read(section, block, &pointer, sizeof pointer));
  if (it->tries++ == 0) poke(block, (int64_t)block + 64);
  if (!pointer && it->answer == HF_CANCELLED) return HF_CANCELLED;
  return hf_add(section, pointer, 1);
}

static void an_error_from_a_stale_view_never_comes_back(void) {
  const hf_status errors[] = {HF_CANCELLED, HF_INVALID};
  for (size_t nth = 0; nth < COUNT(errors); ++nth) {
    block = fresh(128);
    script it = {0, errors[nth]};
    OK(hf_run(space, 0, act_on_stale_null, &it));
    CHECK(it.tries == 2 && peek(block + 64) == 1);
  }
}

static hf_status misbehave(hf_section *section, void *how) {
  TRY(hf_add(section, block, 1));
  if (how == (void *)0) hf_commit(section);
  if (how == (void *)1) hf_retry(section);
  if (how == (void *)2) hf_end(section);
  if (how == (void *)3) hf_free(section, block + 8);
  return HF_OK;
}

static void a_body_cannot_hide_a_failure(void) {
  block = fresh(16);
  for (size_t how = 0; how < 4; ++how) IS(HF_INVALID, hf_run(space, 0, misbehave, (void *)how));
  CHECK(strstr(hf_last_error(), "cannot free") && peek(block) == 0);
}

enum { HOT_PAGES = 100 };
static atomic_int slow_one_done;
static atomic_long quick_commits;

static hf_status increment_all_slowly(hf_section *section, void *unused) {
  (void)unused;
  for (int page = 0; page < HOT_PAGES; ++page) {
    TRY(increment(section, (void *)(block + page * HF_PAGE_SIZE)));
    usleep(8000);
  }
  return HF_OK;
}

static void *slow_or_quick(void *number) {
  if (!number) {
    OK(hf_run(space, 0, increment_all_slowly, NULL));
    slow_one_done = 1;
  }
  for (unsigned seed = (size_t)number; !slow_one_done; ++quick_commits) {
    OK(hf_run(space, 0, increment, (void *)(block + rand_r(&seed) % HOT_PAGES * HF_PAGE_SIZE)));
  }
  return NULL;
}

static void a_slow_wide_section_commits_in_the_end(void) {
  block = fresh(HOT_PAGES * HF_PAGE_SIZE);
  in_threads(5, slow_or_quick);
  long sum = 0;
  for (int page = 0; page < HOT_PAGES; ++page) sum += peek(block + page * HF_PAGE_SIZE);
  CHECK(sum == HOT_PAGES + quick_commits);
}

MAIN(CASE(ok_means_exactly_once), CASE(the_bodys_status_decides), CASE(an_error_from_a_stale_view_never_comes_back),
     CASE(a_body_cannot_hide_a_failure), CASE(a_slow_wide_section_commits_in_the_end))
