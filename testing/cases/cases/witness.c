// Appends random tokens to a log in the space, in every way that a program can write, and reads in every way, until it is terminated.
// Each append also writes its token to six stripes, so a try that sees two different ones has mixed two states.
// Prints "KIND TOKEN STATUS BEGAN ENDED" for each append, and "TORN KIND" for each mixture. With a second argument it only reads.
#include <holdfast.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <sys/random.h>
#include <time.h>
#include <unistd.h>

#define TRY(call) do { hf_status status = (call); if (status != HF_OK) return status; } while (0)
#define STRIPE(nth) (0x200000000000 + ((uint64_t)(nth) << 16))
enum { STRIPES = 6, LOG = 16 };
enum kind { READ_ONLY, SNAPSHOT, RECENT, HELD, RUN, BY_HAND, CALL, SECOND_CALL, KINDS };
struct head { uint64_t count, token; };

static volatile sig_atomic_t is_stopped;
static hf_space *space;
static void stop(int number) { is_stopped = number; }

static double now(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec + time.tv_nsec / 1e9;
}

static hf_status look(hf_section *section, int kind, int from, int to, struct head *first) {
  for (int nth = from; nth < to; nth++) {
    struct head head;
    TRY(hf_read(section, STRIPE(nth), &head, sizeof head));
    if (nth == 0) *first = head;
    if (head.count != first->count || head.token != first->token) dprintf(1, "TORN %d\n", kind);
  }
  return HF_OK;
}

static hf_status append(hf_section *section, void *token) {
  struct head head;
  TRY(look(section, RUN, 0, STRIPES, &head));
  TRY(hf_write(section, STRIPE(LOG) + 8 * head.count, token, 8));
  head = (struct head){head.count + 1, *(uint64_t *)token};
  for (int nth = 0; nth < STRIPES; nth++) TRY(hf_write(section, STRIPE(nth), &head, sizeof head));
  return HF_OK;
}

static hf_status procedure(hf_section *section, const void *token, size_t len, void *output, void *arg) {
  return append(section, (void *)token);
}

// What the commit returns, or hf_outcome if that is in doubt.
static hf_status append_by_hand(uint64_t token) {
  hf_section *section;
  TRY(hf_begin(space, 0, &section));
  hf_status status = append(section, &token);
  hf_section_id id = hf_id(section);
  if (status == HF_OK) status = hf_commit(section);
  hf_end(section);
  if (status == HF_UNKNOWN) while ((status = hf_outcome(space, id)) == HF_UNAVAILABLE) {}
  return status;
}

// Reads half, waits, and reads the rest.
static void read_slowly(int kind) {
  hf_snapshot *snapshot = NULL;
  hf_section *section;
  if (kind == SNAPSHOT && hf_snapshot_take(space, 600000, &snapshot)) return;
  if (HF_OK == (snapshot ? hf_begin_snapshot(snapshot, &section)
                : kind == RECENT ? hf_begin_recent(space, 3000, &section)
                                 : hf_begin(space, kind == HELD ? 0 : HF_READ_ONLY, &section))) {
    struct head first;
    if (look(section, kind, 0, STRIPES / 2, &first) == HF_OK) {
      usleep(kind == SNAPSHOT || kind == HELD ? 2500000 : 2000);
      look(section, kind, STRIPES / 2, STRIPES, &first);
    }
    hf_end(section);
  }
  if (snapshot) hf_snapshot_free(snapshot);
}

static void *work(void *arg) {
  for (int kind = (intptr_t)arg; !is_stopped; usleep(2000)) {
    uint64_t token;
    if (kind < RUN || getrandom(&token, 8, 0) != 8) {
      read_slowly(kind);
      continue;
    }
    double began = now();
    hf_status status = kind == RUN       ? hf_run(space, 0, append, &token)
                       : kind == BY_HAND ? append_by_hand(token)
                                         : hf_call(space, "append", STRIPE(0), &token, 8, NULL);
    dprintf(1, "%d %lu %s %f %f\n", kind, token, hf_status_name(status), began, now());
  }
  return NULL;
}

int main(int argc, char **argv) {
  signal(SIGTERM, stop);
  if (hf_attach(argv[1], &space) || hf_define_shared(space, "append", procedure, 0, NULL, NULL, 0)) {
    return fprintf(stderr, "%s\n", hf_last_error()), 1;
  }
  hf_set_timeout_ms(space, 3000);
  pthread_t threads[KINDS];
  intptr_t kinds = argc > 2 ? RUN : KINDS;
  for (intptr_t kind = 0; kind < kinds; kind++) pthread_create(&threads[kind], NULL, work, (void *)kind);
  while (kinds--) pthread_join(threads[kinds], NULL);
  hf_detach(space);
}
