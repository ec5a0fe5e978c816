/* Bad input gets an error in words, fails the try, and loses nothing. */
#include "check.h"

static hf_addr block;
static char bytes[16];

/* The call is made on `s`, a section that has written. */
#define REFUSED(call)                                       \
  do {                                                      \
    hf_section *s = begin(0);                               \
    put(s, block, 1);                                       \
    IS(HF_INVALID, call);                                   \
    CHECK(strlen(hf_last_error()) > 10);                    \
    CHECK(hf_commit(s) != HF_OK && peek(block) == 0);       \
    hf_end(s);                                              \
  } while (0)

static void wild_addresses(void) {
  block = fresh(64);
  const hf_addr end = HF_SPACE_BASE + hf_space_bytes(space);
  const hf_addr wild[] = {0, 8, HF_SPACE_BASE - 8, end, HF_SPACE_BASE + ((hf_addr)4 << 40), (hf_addr)bytes, UINT64_MAX - 7};
  for (size_t nth = 0; nth < COUNT(wild); ++nth) {
    REFUSED(hf_read(s, wild[nth], bytes, 16));
    REFUSED(hf_write(s, wild[nth], bytes, 16));
    REFUSED(hf_add(s, wild[nth], 1));
    REFUSED(hf_free(s, wild[nth]));
    CHECK(hf_home_of(space, wild[nth]) == UINT32_MAX);
  }
  CHECK(hf_home_of(space, end - 1) < hf_home_count(space));
  REFUSED(hf_read(s, end - 8, bytes, 16));
  REFUSED(hf_read(s, block, bytes, SIZE_MAX));
  REFUSED(hf_write(s, block, bytes, SIZE_MAX / 4));
  REFUSED(hf_add(s, block + 4, 1));
}

static void null_pointers(void) {
  block = fresh(64);
  hf_addr addr;
  hf_section *section;
  REFUSED(hf_read(s, block, NULL, 8));
  REFUSED(hf_write(s, block, NULL, 8));
  REFUSED(hf_prefetch(s, NULL, 1));
  REFUSED(hf_alloc(s, 8, 0, NULL));
  REFUSED(hf_root_get(s, NULL, &addr));
  REFUSED(hf_root_get(s, "name", NULL));
  REFUSED(hf_root_set(s, NULL, block));
  REFUSED(hf_each_root(s, NULL, NULL));
  IS(HF_INVALID, hf_begin(NULL, 0, &section));
  IS(HF_INVALID, hf_begin(space, 0, NULL));
  IS(HF_INVALID, hf_begin(space, 2, &section));
  IS(HF_INVALID, hf_run(space, 0, NULL, NULL));
  IS(HF_INVALID, hf_read(NULL, block, bytes, 8));
  IS(HF_INVALID, hf_commit(NULL));
  IS(HF_INVALID, hf_retry(NULL));
  IS(HF_INVALID, hf_outcome(NULL, hf_id(NULL)));
  hf_end(NULL);
  hf_detach(NULL);
  hf_set_timeout_ms(NULL, 1);
  CHECK(hf_home_of(NULL, block) == UINT32_MAX);
}

static void a_read_only_section_changes_nothing(void) {
  block = fresh(64);
  hf_addr addr;
  for (int change = 0; change < 5; ++change) {
    hf_section *section = begin(HF_READ_ONLY);
    IS(HF_INVALID, change == 0   ? hf_write(section, block, "x", 1)
                   : change == 1 ? hf_add(section, block, 1)
                   : change == 2 ? hf_alloc(section, 8, 0, &addr)
                   : change == 3 ? hf_free(section, block)
                                 : hf_root_set(section, "name", block));
    hf_end(section);
  }
}

static void a_commit_happens_once(void) {
  block = fresh(64);
  hf_section *section = begin(0);
  OK(hf_add(section, block, 1));
  OK(hf_commit(section));
  const hf_section_id id = hf_id(section);
  hf_commit(section);
  IS(HF_INVALID, hf_add(section, block, 1));
  hf_end(section);
  CHECK(peek(block) == 1);
  OK(hf_outcome(space, id));
}

static void made_up_ids(void) {
  for (int byte = 0; byte < 256; byte += 85) {
    hf_section_id id;
    memset(&id, byte, sizeof id);
    IS(HF_INVALID, hf_outcome(space, id));
  }
}

static void bad_cluster_files(void) {
  hf_space *other = space;
  IS(HF_INVALID, hf_attach("/no/such/cluster.toml", &other));
  CHECK(other == NULL && strstr(hf_last_error(), "/no/such/cluster.toml"));
  IS(HF_INVALID, hf_attach("/proc/self/status", &other));
  IS(HF_INVALID, hf_attach(NULL, &other));
  IS(HF_INVALID, hf_attach(cluster_file, NULL));
  IS(HF_DENIED, hf_attach("stranger.toml", &other));
}

static void *fail_elsewhere(void *unused) {
  CHECK(*hf_last_error() == 0);
  IS(HF_INVALID, hf_commit(NULL));
  return unused;
}

static void each_thread_has_its_own_last_error(void) {
  IS(HF_INVALID, hf_run(space, 0, NULL, NULL));
  in_threads(1, fail_elsewhere);
  CHECK(strstr(hf_last_error(), "body"));
}

static void stats_fill_as_much_as_the_program_knows_of(void) {
  struct {
    hf_statistics known;
    uint64_t later;
  } newer = {.later = 1};
  hf_statistics before, older = {.tries = 7};
  IS(HF_OK, hf_stats(space, &before, sizeof before));
  fresh(64);
  IS(HF_OK, hf_stats(space, &newer.known, sizeof newer));
  CHECK(newer.known.sections == before.sections + 1 && newer.known.round_trips > before.round_trips && newer.later == 0);
  IS(HF_OK, hf_stats(space, &older, sizeof older.sections));
  CHECK(older.sections == newer.known.sections && older.tries == 7);
  IS(HF_INVALID, hf_stats(space, NULL, sizeof older));
  IS(HF_INVALID, hf_stats(NULL, &older, sizeof older));
}

MAIN(CASE(wild_addresses), CASE(null_pointers), CASE(a_read_only_section_changes_nothing), CASE(a_commit_happens_once),
     CASE(made_up_ids), CASE(bad_cluster_files), CASE(each_thread_has_its_own_last_error),
     CASE(stats_fill_as_much_as_the_program_knows_of))
