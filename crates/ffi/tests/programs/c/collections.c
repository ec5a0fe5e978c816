/* holdfast/collections.h: string keys, cursors, and changing a queued entry. */
#include <holdfast/collections.h>

#include "check.h"

static const char text[] = "Hudson Valley Orchards to Larchmont Timber and Tile";

static void count_prefix(const void *key, size_t key_len, const void *value, void *seen) {
  size_t stored;
  memcpy(&stored, value, sizeof stored);
  CHECK(stored == key_len && memcmp(key, text, key_len) == 0);
  ++((int *)seen)[key_len];
}

static void a_cursor_visits_string_keys(void) {
  hf_section *section = begin(0);
  hf_collection map;
  hf_cursor from = {0}, next;
  int seen[sizeof text] = {0};
  bool found;
  OK(hf_map_create(section, HF_STRING_KEYS, sizeof(size_t), 0, &map));
  for (size_t len = 0; len < sizeof text; ++len) OK(hf_map_insert(section, &map, text, len, &len, sizeof len, &found));
  for (; !hf_cursor_is_at_end(&from); from = next) {
    OK(hf_map_scan(section, &map, HF_STRING_KEYS, sizeof(size_t), &from, 5, count_prefix, seen, &next));
  }
  for (size_t len = 0; len < sizeof text; ++len) CHECK(seen[len] == 1);

  IS(HF_INVALID, hf_map_scan(section, &map, HF_STRING_KEYS, sizeof(size_t), &from, 5, count_prefix, seen, &from));
  OK(hf_retry(section));
  IS(HF_INVALID, hf_map_scan(section, &map, 40, sizeof(size_t), &from, 5, count_prefix, seen, &next));
  OK(hf_retry(section));
  IS(HF_INVALID, hf_map_scan(section, &map, HF_STRING_KEYS, sizeof(size_t), &from, 0, count_prefix, seen, &next));
  hf_end(section);
}

static void a_queued_entry_is_removed_or_moved(void) {
  hf_section *section = begin(0);
  hf_collection queue;
  uint64_t priority;
  char letter;
  bool found;
  OK(hf_queue_create(section, 1, 1, &queue));
  for (int nth = 0; nth < 3; ++nth) OK(hf_queue_push(section, &queue, 5, &"abc"[nth], 1));
  OK(hf_queue_remove(section, &queue, 4, "a", 1, &found));
  CHECK(!found);
  OK(hf_queue_remove(section, &queue, 5, "a", 1, &found));
  CHECK(found);
  OK(hf_queue_reprioritize(section, &queue, 5, "b", 1, 9, &found));
  CHECK(found);
  OK(hf_queue_pop(section, &queue, 0, &priority, &letter, 1, &found));
  CHECK(priority == 5 && letter == 'c');
  OK(hf_queue_pop(section, &queue, 0, &priority, &letter, 1, &found));
  CHECK(priority == 9 && letter == 'b');
  hf_end(section);
}

static void a_stale_handle_is_refused_where_another_array_lies(void) {
  hf_section *section = begin(0);
  hf_collection gone, next;
  hf_addr addr;
  OK(hf_array_create(section, 8, 8, &gone));
  OK(hf_array_destroy(section, &gone));
  OK(hf_array_create(section, 8, 8, &next));
  OK(hf_array_locate(section, &next, 8, 0, 1, &addr));
  CHECK(addr == gone.addr);
  IS(HF_INVALID, hf_array_locate(section, &gone, 8, 0, 1, &addr));
  hf_end(section);
}

static void a_claim_ends_once(void) {
  hf_section *section = begin(0);
  hf_collection queue;
  hf_claim first, second, none;
  uint64_t priority;
  char letter;
  bool found;
  OK(hf_queue_create(section, 1, 1, &queue));
  OK(hf_queue_push(section, &queue, 7, "a", 1));
  OK(hf_queue_claim(section, &queue, 0, 0, &first, &priority, &letter, 1, &found));
  OK(hf_queue_release(section, &queue, &first));
  OK(hf_queue_claim(section, &queue, 0, 600000, &second, &priority, &letter, 1, &found));
  CHECK(found && priority == 7 && letter == 'a');
  OK(hf_queue_claim(section, &queue, 0, 0, &none, &priority, &letter, 1, &found));
  CHECK(!found && none.token == 0);
  OK(hf_commit(section));
  hf_end(section);

  const hf_claim wild = {8, 1}, *claims[] = {&first, &none, &wild, NULL, &second, &second};
  const hf_status expected[] = {HF_LAPSED, HF_INVALID, HF_INVALID, HF_INVALID, HF_OK, HF_LAPSED};
  for (int nth = 0; nth < 6; ++nth) {
    section = begin(0);
    IS(expected[nth], hf_queue_complete(section, &queue, claims[nth]));
    IS(expected[nth], hf_commit(section));
    hf_end(section);
  }
}

MAIN(CASE(a_claim_ends_once), CASE(a_cursor_visits_string_keys),
     CASE(a_queued_entry_is_removed_or_moved),
     CASE(a_stale_handle_is_refused_where_another_array_lies))
