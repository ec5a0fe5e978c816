/* What one try does to a body's argument must not change what the next try does. */
#include "check.h"
#include <holdfast/collections.h>

typedef struct { uint64_t key, value, old; bool found; int losses; } entry;

static hf_collection map, queue;

static hf_status create(hf_section *section, void *unused) {
  (void)unused;
  TRY(hf_queue_create(section, 8, 1, &queue));
  return hf_map_create(section, 8, 8, 0, &map);
}

static hf_status insert(hf_section *section, void *arg) {
  entry *it = arg;
  TRY(hf_map_insert(section, &map, &it->key, 8, &it->value, 8, &it->found));
  return it->losses-- > 0 ? HF_CONFLICT : HF_OK;
}

static hf_status exchange(hf_section *section, void *arg) {
  entry *it = arg;
  TRY(hf_map_exchange(section, &map, &it->key, 8, &it->value, 8, &it->old, &it->found));
  return it->losses-- > 0 ? HF_CONFLICT : HF_OK;
}

static uint64_t value_of(uint64_t key) {
  bool found;
  hf_section *section = begin(HF_READ_ONLY);
  /* In one place, as when following a chain of keys. */
  OK(hf_map_get(section, &map, &key, 8, &key, 8, &found));
  hf_end(section);
  CHECK(found);
  return key;
}

static void a_second_try_stores_the_new_value(void) {
  entry first = {.key = 9, .value = 1}, second = {.key = 9, .value = 2, .losses = 1};
  entry third = {.key = 9, .value = 3, .losses = 1};
  OK(hf_run(space, 0, create, NULL));
  OK(hf_run(space, 0, insert, &first));
  OK(hf_run(space, 0, insert, &second));
  CHECK(!first.found && second.found && second.value == 2 && value_of(9) == 2);
  OK(hf_run(space, 0, exchange, &third));
  CHECK(third.found && third.old == 2 && value_of(9) == 3);

  hf_section *section = begin(0);
  IS(HF_INVALID, hf_map_exchange(section, &map, &third.key, 8, &third.value, 8, &third.value, &third.found));
  hf_end(section);
}

/* A call that finds nothing leaves nothing of what an earlier try found. */
#define FINDS_NOTHING(call)         \
  do {                              \
    value = 5;                      \
    found = true;                   \
    OK(call);                       \
    CHECK(!found && value == 0);    \
  } while (0)

static void no_output_outlives_its_try(void) {
  uint64_t key = 1, value, priority;
  bool found;
  OK(hf_run(space, 0, create, NULL));
  hf_section *section = begin(0);
  FINDS_NOTHING(hf_map_get(section, &map, &key, 8, &value, 8, &found));
  FINDS_NOTHING(hf_map_remove(section, &map, &key, 8, &value, 8, &found));
  FINDS_NOTHING(hf_map_exchange(section, &map, &key, 8, &key, 8, &value, &found));
  FINDS_NOTHING(hf_queue_peek(section, &queue, &priority, &value, 8, &found));
  FINDS_NOTHING(hf_queue_pop(section, &queue, 0, &priority, &value, 8, &found));
  hf_end(section);
}

MAIN(CASE(a_second_try_stores_the_new_value), CASE(no_output_outlives_its_try))
