/* Processes of one executable that have different code under one procedure's name. Every ticket says whose code made it, and
 * note_ticket checks that. */
#define _GNU_SOURCE
#define BUILD own_build
static int own_build;
#include "crowd.h"

/* From stub_library.c. */
int library_build(void);

typedef struct { hf_addr counter, seat; } order;

static hf_status next(hf_section *section, const order *asked, ticket *got, int build) {
  return next_ticket(section, asked->counter, asked->seat, got, build);
}

#define PROCEDURE(name, build)                                                                               \
  static hf_status name(hf_section *section, const void *input, size_t input_len, void *output, void *arg) { \
    return (void)input_len, (void)arg, next(section, input, output, build);                                  \
  }
PROCEDURE(first, 1)
PROCEDURE(second, 2)
PROCEDURE(by_library, library_build())
PROCEDURE(by_variable, own_build)
static __thread hf_addr own_seat;
PROCEDURE(by_thread_local, own_seat == ((const order *)input)->seat ? own_build : 0)

/* As an interpreter makes one for a callback: `movabs $to, %rax; jmp *%rax`. */
static hf_procedure trampoline_to(hf_procedure to) {
  unsigned char *const code = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  CHECK(code != MAP_FAILED);
  memcpy(code, "\x48\xb8........\xff\xe0", 12);
  memcpy(code + 2, &to, sizeof to);
  CHECK(mprotect(code, 4096, PROT_READ | PROT_EXEC) == 0);
  return (hf_procedure)code;
}

static ticket take_ticket(hf_addr seat) {
  const order asked = {board->counter, seat};
  ticket got;
  own_seat = seat;
  OK(hf_call(space, "next", board->counter, &asked, sizeof asked, &got));
  return got;
}

/* A worker's environment says which code it has. */
static void begin_work(void) {
  const char *const kind = getenv("KIND") ? getenv("KIND") : "function";
  own_build = getenv("BUILD") ? atoi(getenv("BUILD")) : 1;
  hf_procedure procedure = own_build == 1 ? first : second;
  if (strcmp(kind, "trampoline") == 0) procedure = trampoline_to(procedure);
  if (strcmp(kind, "library") == 0 || strcmp(kind, "replaced") == 0) procedure = by_library;
  if (strcmp(kind, "declared") == 0 || strcmp(kind, "omitted") == 0) procedure = by_variable;
  if (strcmp(kind, "replaced") == 0) {
    hf_status library_procedure(hf_section *, const void *, size_t, void *, void *);
    static hf_status (*body)(hf_section *, const order *, ticket *, int) = next;
    /* An upgrade, between the loading and the definition. */
    CHECK(unlink(getenv("LD_PRELOAD")) == 0 && link("libbuild0.so", getenv("LD_PRELOAD")) == 0);
    OK(hf_attach(cluster_file, &space));
    OK(hf_define_shared(space, "next", library_procedure, sizeof(ticket), &body, NULL, 0));
    return;
  }
  OK(hf_attach(cluster_file, &space));
  const size_t state_len = strcmp(kind, "declared") == 0 ? sizeof own_build : 0;
  if (strcmp(kind, "variable") == 0) OK(hf_define(space, "next", by_thread_local, sizeof(ticket), NULL));
  else OK(hf_define_shared(space, "next", procedure, sizeof(ticket), NULL, &own_build, state_len));
}

static void end_work(void) { hf_detach(space); }

static void do_errand(int errand) { (void)errand; }

static void differ_in(const char *kind) {
  const bool is_in_library = strcmp(kind, "library") == 0 || strcmp(kind, "replaced") == 0;
  CHECK(setenv("KIND", kind, true) == 0);
  for (int build = 1; build <= 2; ++build) {
    CHECK(setenv("BUILD", build == 1 ? "1" : "2", true) == 0);
    if (is_in_library) CHECK(setenv("LD_PRELOAD", build == 1 ? "./libbuild1.so" : "./libbuild2.so", true) == 0);
    start_crowd(1);
  }
  for (int round = 0; round < 3; ++round) await_progress();
}

static void functions(void) { differ_in("function"); }
static void trampolines(void) { differ_in("trampoline"); }
static void libraries(void) { differ_in("library"); }
static void replaced_libraries(void) { differ_in("replaced"); }
static void declared_variables(void) { differ_in("declared"); }

/* A worker fails its check, and so ends this, as soon as the two share an executor. */
static void omitted_variables(void) {
  differ_in("omitted");
  for (const double began = seconds(); seconds() - began < LONGEST_WAIT_S;) await_progress();
}

static void variables(void) {
  CHECK(setenv("KIND", "variable", true) == 0);
  for (int worker = 0; worker < 4; ++worker) {
    CHECK(setenv("BUILD", worker % 2 ? "1" : "2", true) == 0);
    start_worker();
  }
  await_calls_in_their_own_threads();
}

CROWD_MAIN(CASE(functions), CASE(trampolines), CASE(libraries), CASE(replaced_libraries), CASE(variables),
           CASE(declared_variables), CASE(omitted_variables))
