/* Claims, a lock, a barrier and an ordered map against one local model, on seeded random operations, with kills. */
#include <holdfast/ordered_map.h>
#include <holdfast/sync.h>

#include "victim.h"

enum { JOBS = 400, PARTIES = 3 };
typedef enum { PUSH, CLAIM, COMPLETE, RELEASE, ACQUIRE, UNLOCK, JOIN, ARRIVE, PASS, LOOK } kind;
typedef struct { kind kind; uint64_t number; hf_claim ticket; uint32_t wait_ms; bool answer; } operation;

static hf_collection jobs, done, lock, barrier;
/* What LOOK saw, and what the model says: for each job, the sum of these. */
enum { WAITING = 1, CLAIMED = 4, DONE = 16 };
static int seen[JOBS], model[JOBS];

static void mark(const void *entries, size_t count, void *state) {
  for (size_t nth = 0; nth < count; ++nth) seen[((const uint64_t *)entries)[2 * nth]] += (int)(size_t)state;
}

static hf_status perform(hf_section *section, void *arg) {
  operation *it = arg;
  uint64_t value;
  switch (it->kind) {
    case PUSH: return hf_queue_push(section, &jobs, it->number, &it->number, 8);
    case CLAIM: return hf_queue_claim(section, &jobs, 0, 0, &it->ticket, &it->number, &value, 8, &it->answer);
    case COMPLETE:
      TRY(hf_map_insert(section, &done, &it->number, 8, &it->number, 8, &it->answer));
      return hf_queue_complete(section, &jobs, &it->ticket);
    case RELEASE: return hf_queue_release(section, &jobs, &it->ticket);
    case ACQUIRE: return hf_lock_acquire(section, &lock, it->wait_ms, 0, &it->ticket, &it->answer);
    case UNLOCK: return hf_lock_release(section, &lock, &it->ticket);
    case JOIN: return hf_barrier_join(section, &barrier, 0, &it->ticket, &value, &it->answer);
    case ARRIVE: return hf_barrier_arrive(section, &barrier, &it->ticket, it->number);
    case PASS: return hf_barrier_wait(section, &barrier, &it->ticket, it->number, it->wait_ms, &it->answer);
    default:
      memset(seen, 0, sizeof seen);
      TRY(hf_queue_walk(section, &jobs, 8, mark, (void *)WAITING));
      TRY(hf_queue_claimed(section, &jobs, 8, mark, (void *)CLAIMED));
      return hf_ordered_map_range(section, &done, 8, 8, NULL, NULL, HF_RANGE_DESCENDING, SIZE_MAX, mark, (void *)DONE);
  }
}

static operation expect(hf_status status, operation it) {
  IS(status, hf_run(space, 0, perform, &it));
  return it;
}

static bool agrees(void) {
  expect(HF_OK, (operation){.kind = LOOK});
  return memcmp(seen, model, sizeof model) == 0;
}

static operation join(void) {
  const operation member = expect(HF_OK, (operation){.kind = JOIN});
  CHECK(member.answer);
  return member;
}

/* It dies with a job, the lock and a membership, while it claims and releases another job. */
typedef struct { operation claim, token; } belongings;
static void victim(long nth, void *arg) {
  operation claim = expect(HF_OK, (operation){.kind = CLAIM});
  if (nth == 0) {
    *(belongings *)arg = (belongings){claim, expect(HF_OK, (operation){.kind = ACQUIRE})};
    join();
  } else if (claim.answer) {
    claim.kind = RELEASE;
    expect(HF_OK, claim);
  }
}

static operation claims[JOBS];
static bool is_held[JOBS];
static size_t claim_count, job_count;

static void push(void) {
  expect(HF_OK, (operation){.kind = PUSH, .number = job_count});
  model[job_count++] = WAITING;
}

static void use_the_queue(void) {
  const int choice = rand() % 6;
  if (choice < 2) {
    push();
  } else if (choice < 4 || claim_count == 0) {
    size_t first = 0;
    while (first < JOBS && model[first] != WAITING) ++first;
    const operation claim = expect(HF_OK, (operation){.kind = CLAIM});
    CHECK(claim.answer ? claim.number == first : first == JOBS);
    if (claim.answer) model[first] = CLAIMED, is_held[claim_count] = true, claims[claim_count++] = claim;
  } else {
    const size_t nth = claim_count - 1 - rand() % (claim_count < 5 ? claim_count : 5);
    claims[nth].kind = choice == 4 ? COMPLETE : RELEASE;
    expect(is_held[nth] ? HF_OK : HF_LAPSED, claims[nth]);
    if (is_held[nth]) model[claims[nth].number] = choice == 4 ? DONE : WAITING;
    is_held[nth] = false;
  }
  CHECK(agrees());
}

static void all_agree_with_a_model(void) {
  hf_set_timeout_ms(space, 60000);
  hf_section *section = begin(0);
  OK(hf_queue_create(section, 8, 1, &jobs));
  OK(hf_ordered_map_create(section, 8, 8, HF_UNSIGNED(8), &done));
  OK(hf_lock_create(section, &lock));
  OK(hf_barrier_create(section, PARTIES, &barrier));
  commit_and_end(section);
  belongings *left = shared_with_victim(sizeof *left);
  srand(1);
  for (int life = 0; life < 2; ++life) {
    const hf_claim members[] = {join().ticket, join().ticket};
    push();
    kill_after(2 + rand() % 10, victim, left);
    CHECK(left->claim.answer && left->token.answer);
    IS(HF_LAPSED, hf_run(space, 0, perform, &(operation){.kind = PASS, .ticket = members[0], .wait_ms = 50000}));
    operation token = expect(HF_OK, (operation){.kind = ACQUIRE, .wait_ms = 50000});
    CHECK(token.answer);
    /* Only a program that has called `claim` puts jobs back. */
    if (life == 0) {
      operation claim = expect(HF_OK, (operation){.kind = CLAIM});
      claim.kind = RELEASE;
      if (claim.answer) expect(HF_OK, claim);
    }
    for (int waits = 0; !agrees(); usleep(50000)) CHECK(++waits < 1200);
    left->claim.kind = COMPLETE, left->token.kind = token.kind = UNLOCK;
    expect(HF_LAPSED, left->claim), expect(HF_LAPSED, left->token), expect(HF_OK, token);

    const hf_claim all[PARTIES] = {join().ticket, join().ticket, join().ticket};
    expect(HF_LAPSED, (operation){.kind = ARRIVE, .ticket = members[1]});
    bool is_locked = false;
    uint64_t round = 0;
    for (int step = 0, arrived = 0; step < 100 || is_locked; ++step) {
      use_the_queue();
      if (rand() % 2) {
        const operation next = expect(HF_OK, (operation){.kind = ACQUIRE});
        CHECK(next.answer == !is_locked);
        if (next.answer) token.ticket = next.ticket;
        is_locked = true;
      } else {
        expect(is_locked ? HF_OK : HF_LAPSED, token);
        is_locked = false;
      }
      const int nth = rand() % PARTIES;
      expect(arrived >> nth & 1 ? HF_INVALID : HF_OK, (operation){.kind = ARRIVE, .ticket = all[nth], .number = round});
      arrived |= 1 << nth;
      const bool is_complete = arrived == (1 << PARTIES) - 1;
      CHECK(expect(HF_OK, (operation){.kind = PASS, .ticket = all[nth], .number = round}).answer == is_complete);
      if (is_complete) arrived = 0, ++round;
    }
    CHECK(round > 5);
    section = begin(0);
    OK(hf_barrier_leave(section, &barrier, &all[0]));
    commit_and_end(section);
  }
  CHECK(claim_count > 30);
}

MAIN(CASE(all_agree_with_a_model))
