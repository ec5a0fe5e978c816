/* holdfast/sync.h. */
#include <holdfast/sync.h>

#include "check.h"

static void a_lock_has_one_holder(void) {
  const size_t before = live_blocks();
  hf_section *section = begin(0);
  hf_collection lock;
  hf_claim token, other;
  bool yes;
  OK(hf_lock_create(section, &lock));
  OK(hf_lock_acquire(section, &lock, 0, 0, &token, &yes));
  CHECK(yes);
  commit_and_end(section);

  section = begin(0);
  IS(HF_INVALID, hf_lock_validate(section, &lock, NULL));
  OK(hf_retry(section));
  IS(HF_INVALID, hf_queue_validate(section, &lock, &token));
  OK(hf_retry(section));
  OK(hf_lock_acquire(section, &lock, 0, 0, &other, &yes));
  CHECK(!yes);
  OK(hf_lock_validate(section, &lock, &token));
  OK(hf_lock_release(section, &lock, &token));
  OK(hf_lock_is_held(section, &lock, &yes));
  CHECK(!yes);
  commit_and_end(section);

  section = begin(0);
  IS(HF_LAPSED, hf_lock_validate(section, &lock, &token));
  OK(hf_retry(section));
  OK(hf_lock_destroy(section, &lock));
  commit_and_end(section);
  CHECK(live_blocks() == before);
}

static void a_barrier_waits_for_all_and_breaks(void) {
  hf_section *section = begin(0);
  hf_collection barrier;
  hf_claim members[2];
  uint64_t rank;
  bool yes;
  IS(HF_INVALID, hf_barrier_create(section, 0, &barrier));
  OK(hf_retry(section));
  OK(hf_barrier_create(section, 2, &barrier));
  for (uint64_t nth = 0; nth < 2; ++nth) {
    OK(hf_barrier_join(section, &barrier, 0, &members[nth], &rank, &yes));
    CHECK(yes && rank == nth);
    OK(hf_barrier_arrive(section, &barrier, &members[nth], 0));
    OK(hf_barrier_wait(section, &barrier, &members[0], 0, 0, &yes));
    CHECK(yes == (nth == 1));
  }
  OK(hf_barrier_leave(section, &barrier, &members[1]));
  commit_and_end(section);

  section = begin(0);
  IS(HF_LAPSED, hf_barrier_arrive(section, &barrier, &members[0], 1));
  OK(hf_retry(section));
  OK(hf_barrier_destroy(section, &barrier));
  commit_and_end(section);
}

MAIN(CASE(a_lock_has_one_holder), CASE(a_barrier_waits_for_all_and_breaks))
