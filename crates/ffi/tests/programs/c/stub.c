/* An executable with fixed addresses knows a library's function by the address of a stub of its own. Its processes differ
 * only in the build of that library, stub_library.c. */
#define _GNU_SOURCE
int library_build(void);
#define BUILD library_build()
#include "crowd.h"

hf_status library_procedure(hf_section *section, const void *input, size_t input_len, void *output, void *arg);

typedef struct { hf_addr counter, seat; } order;

static hf_status next(hf_section *section, const void *input, void *output, int build) {
  const order *asked = input;
  ticket *got = output;
  got->where = here();
  got->where.build = build;
  TRY(hf_read(section, asked->counter, &got->number, 8));
  TRY(hf_read(section, asked->seat, &got->earlier_calls, 8));
  TRY(hf_write(section, asked->counter, &(int64_t){got->number + 1}, 8));
  return hf_add(section, asked->seat, 1);
}

static ticket take_ticket(hf_addr seat) {
  const order asked = {board->counter, seat};
  ticket got;
  OK(hf_call(space, "next", board->counter, &asked, sizeof asked, &got));
  return got;
}

static void begin_work(void) {
  static hf_status (*body)(hf_section *, const void *, void *, int) = next;
  OK(hf_attach(cluster_file, &space));
  OK(hf_define_shared(space, "next", library_procedure, sizeof(ticket), &body, NULL, 0));
}

static void end_work(void) { hf_detach(space); }

static void do_errand(int errand) { (void)errand; }

/* Every ticket says which build made it, and note_ticket checks that. */
static void two_builds_of_a_library(void) {
  CHECK(setenv("LD_PRELOAD", "./libbuild1.so", true) == 0);
  start_crowd(2);
  CHECK(setenv("LD_PRELOAD", "./libbuild2.so", true) == 0);
  start_crowd(2);
  for (int round = 0; round < 3; ++round) await_progress();
}

CROWD_MAIN(CASE(two_builds_of_a_library))
