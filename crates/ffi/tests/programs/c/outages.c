/* What a program sees when it is fenced, or when a home is away. The test makes each fault on request. */
#include "check.h"

static void a_paused_node_is_fenced_and_rejoins(void) {
  const hf_addr block = fresh(64);
  hf_section *section = begin(0);
  put(section, block, 1);
  const hf_section_id id = hf_id(section);
  request("pause me until I am fenced");
  IS(HF_FENCED, hf_commit(section));
  IS(HF_CONFLICT, hf_outcome(space, id));
  OK(hf_retry(section));
  CHECK(get(section, block) == 0);
  put(section, block, 2);
  commit_and_end(section);
  CHECK(peek(block) == 2);
}

/* Each home has one replica. */
static void other_homes_go_on_without_one(void) {
  hf_addr away = fresh(MIB);
  while (hf_home_of(space, away) != 1) away += 64 * KIB;
  const hf_addr there = away + 64 * KIB;
  for (int nth = 0; nth < 12; ++nth) fresh(64);
  hf_section *in_doubt = begin(0);
  put(in_doubt, away, get(in_doubt, away) + 1);
  const hf_section_id id = hf_id(in_doubt);

  request("pause home 1");
  hf_set_timeout_ms(space, 300);
  const hf_status sent = hf_commit(in_doubt);
  CHECK(sent == HF_UNKNOWN || sent == HF_UNAVAILABLE);
  hf_end(in_doubt);
  int64_t value;
  hf_section *section = begin(0);
  IS(HF_UNAVAILABLE, hf_read(section, away + 64, &value, sizeof value));
  CHECK(strstr(hf_last_error(), "home 1"));
  hf_end(section);

  hf_set_timeout_ms(space, 10000);
  poke(there, 1);
  hf_detach(space);
  OK(hf_attach(cluster_file, &space));
  for (int nth = 0; nth < 24; ++nth) CHECK(hf_home_of(space, fresh(nth < 12 ? 64 : 8192)) != 1);

  request("resume home 1");
  const hf_status outcome = hf_outcome(space, id);
  CHECK(outcome == HF_CONFLICT || (outcome == HF_OK && sent == HF_UNKNOWN));
  CHECK(peek(away) == (outcome == HF_OK));
}

MAIN(CASE(a_paused_node_is_fenced_and_rejoins), CASE(other_homes_go_on_without_one))
