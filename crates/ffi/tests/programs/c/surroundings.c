/* Processes of one executable that differ in what no declaration names: the locale, the time zone or the stack. Every ticket says
 * what its run found, and note_ticket checks that. */
#define _GNU_SOURCE
#define BUILD own_build
static int own_build;
#include <locale.h>

#include "crowd.h"

typedef struct { hf_addr counter, seat; int build; } order;

static const char *kind = "";

static size_t stack_bytes(void) {
  static __thread size_t bytes;
  pthread_attr_t attributes;
  if (!bytes) CHECK(pthread_getattr_np(pthread_self(), &attributes) == 0 && pthread_attr_getstacksize(&attributes, &bytes) == 0);
  return bytes;
}

/* 2 in the changed surroundings, and otherwise 1. */
static int build_found(const order *asked) {
  struct tm parts;
  if (strcmp(kind, "zone") == 0) return localtime_r(&(time_t){0}, &parts)->tm_min == 7 ? 2 : 1;
  if (strcmp(kind, "stack") == 0) return stack_bytes() >= 60 * MIB ? asked->build : 1;
  return MB_CUR_MAX > 1 ? 2 : 1;
}

static hf_status next(hf_section *section, const void *input, size_t input_len, void *output, void *arg) {
  const order *const asked = input;
  return (void)input_len, (void)arg, next_ticket(section, asked->counter, asked->seat, output, build_found(asked));
}

static ticket take_ticket(hf_addr seat) {
  const order asked = {board->counter, seat, own_build};
  ticket got;
  OK(hf_call(space, "next", board->counter, &asked, sizeof asked, &got));
  return got;
}

static void change_surroundings(void) {
  pthread_attr_t attributes;
  if (strcmp(kind, "locale") == 0) CHECK(setlocale(LC_CTYPE, "C.UTF-8"));
  if (strcmp(kind, "zone") == 0) setenv("TZ", "ODD-0:07", true), tzset();
  if (strcmp(kind, "stack") != 0) return;
  CHECK(pthread_attr_init(&attributes) == 0 && pthread_attr_setstacksize(&attributes, 64 * MIB) == 0);
  CHECK(pthread_setattr_default_np(&attributes) == 0);
}

/* The change comes after the definition, and yet every worker's calls must reach an executor. */
static void begin_work(void) {
  if (getenv("KIND")) kind = getenv("KIND");
  own_build = getenv("BUILD") ? atoi(getenv("BUILD")) : 1;
  OK(hf_attach(cluster_file, &space));
  OK(hf_define_shared(space, "next", next, sizeof(ticket), NULL, NULL, 0));
  if (own_build == 2) change_surroundings();
}

static void end_work(void) { hf_detach(space); }

static void do_errand(int errand) { (void)errand; }

static void differ_in(const char *what) {
  CHECK(setenv("KIND", what, true) == 0 && setenv("BUILD", "1", true) == 0);
  start_crowd(1);
  CHECK(setenv("BUILD", "2", true) == 0);
  start_crowd(1);
}

static void locales(void) { differ_in("locale"); }
static void zones(void) { differ_in("zone"); }
static void stacks(void) { differ_in("stack"); }

static void a_threads_own_locale(void) {
  start_crowd(2);
  CHECK(uselocale(newlocale(LC_CTYPE_MASK, "C.UTF-8", NULL)));
  own_build = 2;
  for (int nth = 0; nth < 20; ++nth) take_and_note(OWN_SEAT);
}

CROWD_MAIN(CASE(locales), CASE(zones), CASE(stacks), CASE(a_threads_own_locale))
