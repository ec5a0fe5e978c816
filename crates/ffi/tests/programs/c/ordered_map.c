/* holdfast/ordered_map.h. */
#include <holdfast/ordered_map.h>

#include "check.h"

typedef struct { size_t count; int32_t pairs[2000][2]; } listing;

static void keep(const void *entries, size_t count, void *arg) {
  listing *list = arg;
  list->count = count;
  memcpy(list->pairs, entries, count * sizeof list->pairs[0]);
}

static void ranges_go_both_ways(void) {
  static listing list;
  const size_t before = live_blocks();
  hf_section *section = begin(0);
  hf_collection map;
  int32_t low = -3, high = 3, value;
  bool found;
  OK(hf_ordered_map_create(section, 4, 4, HF_SIGNED(4), &map));
  for (int32_t key = 999; key >= -1000; --key) OK(hf_map_insert(section, &map, &key, 4, &key, 4, &found));
  OK(hf_map_remove(section, &map, &(int32_t){0}, 4, &value, 4, &found));
  commit_and_end(section);

  section = begin(0);
  OK(hf_map_get(section, &map, &low, 4, &value, 4, &found));
  CHECK(found && value == low);
  OK(hf_ordered_map_range(section, &map, 4, 4, &low, &high, 0, SIZE_MAX, keep, &list));
  CHECK(list.count == 5 && list.pairs[0][0] == -3 && list.pairs[4][0] == 2);
  OK(hf_ordered_map_range(section, &map, 4, 4, &low, &high,
                          HF_RANGE_DESCENDING | HF_RANGE_EXCLUDE_LOW | HF_RANGE_INCLUDE_HIGH, 9, keep, &list));
  CHECK(list.count == 5 && list.pairs[0][0] == 3 && list.pairs[4][0] == -2);
  OK(hf_ordered_map_range(section, &map, 4, 4, NULL, NULL, HF_RANGE_DESCENDING, 1, keep, &list));
  CHECK(list.count == 1 && list.pairs[0][1] == 999);
  OK(hf_map_walk(section, &map, 4, 4, keep, &list));
  CHECK(list.count == 1999 && list.pairs[0][0] == -1000);

  hf_collection other;
  IS(HF_INVALID, hf_ordered_map_range(section, &map, 4, 4, NULL, NULL, 8, 1, keep, &list));
  OK(hf_retry(section));
  IS(HF_INVALID, hf_ordered_map_range(section, &map, 8, 4, NULL, NULL, 0, 1, keep, &list));
  OK(hf_retry(section));
  IS(HF_INVALID, hf_ordered_map_create(section, 6, 4, HF_SIGNED(4), &other));
  OK(hf_retry(section));
  IS(HF_INVALID, hf_ordered_map_create(section, 4, 4, 0, &other));
  OK(hf_retry(section));
  OK(hf_map_destroy(section, &map));
  commit_and_end(section);
  CHECK(live_blocks() == before);
}

MAIN(CASE(ranges_go_both_ways))
