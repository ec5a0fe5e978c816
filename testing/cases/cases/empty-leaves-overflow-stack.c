/* FILE build: a load builds an ordered map of 60,000 values of 1,000 bytes.   FILE fill|unfill: other data fills the nodes, or is freed.
 * FILE drain BATCH: removes the lowest keys, so many to a section, until none is left. */
#include <holdfast/ordered_map.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
#define TRY(call) do { hf_status status = (call); if (status) return status; } while (0)
#define MUST(call) do { if (call) printf("%s\n", hf_last_error()), exit(2); } while (0)
enum { KEYS = 60000, VALUE_BYTES = 1000 };
static struct { hf_collection map; hf_addr filler; } top;
static uint64_t batch, from, filled, len, numbers[KEYS];
static char data[256 << 10], value[VALUE_BYTES];
static hf_map_entry entries[KEYS];

static hf_status build(hf_section *s, void *_) {
  hf_addr at;
  TRY(hf_ordered_map_create(s, 8, VALUE_BYTES, HF_UNSIGNED(8), &top.map));
  for (uint64_t key = 0; key < KEYS; key++) numbers[key] = key, entries[key] = (hf_map_entry){&numbers[key], 8, value};
  TRY(hf_map_insert_many(s, &top.map, entries, KEYS, VALUE_BYTES));
  TRY(hf_alloc(s, sizeof top, 0, &at));
  TRY(hf_write(s, at, &top, sizeof top));
  return hf_root_set(s, "top", at);
}
static hf_status allocate(hf_section *s, void *_) { return hf_alloc(s, 700 << 20, 0, &top.filler); }
static hf_status find(hf_section *s, void *_) { hf_addr at; TRY(hf_root_get(s, "top", &at)); return hf_read(s, at, &top, sizeof top); }
static hf_status fill(hf_section *s, void *_) { return hf_write(s, top.filler + filled, data, len); }
static hf_status unfill(hf_section *s, void *_) { return hf_free(s, top.filler); }
static void see(const void *found, size_t count, void *_) { from = count ? *(uint64_t *)found : KEYS; }
static hf_status lowest(hf_section *s, void *_) { return hf_ordered_map_range(s, &top.map, 8, VALUE_BYTES, 0, 0, 0, 1, see, 0); }
static hf_status remove_keys(hf_section *s, void *_) {
  bool found;
  for (uint64_t key = from; key < from + batch && key < KEYS; key++) TRY(hf_map_remove(s, &top.map, &key, 8, value, VALUE_BYTES, &found));
  return HF_OK;
}
int main(int argc, char **argv) {
  hf_space *space;
  setvbuf(stdout, 0, _IOLBF, 0), memset(data, 7, sizeof data), memset(value, atoi(getenv("VALUE") ?: "0"), sizeof value);
  MUST(hf_attach(argv[1], &space));
  if (!strcmp(argv[2], "build")) { MUST(hf_run(space, 0, allocate, 0)); MUST(hf_run(space, HF_LOAD, build, 0)); }
  MUST(hf_run(space, HF_READ_ONLY, find, 0));
  if (!strcmp(argv[2], "unfill")) MUST(hf_run(space, 0, unfill, 0));
  if (!strcmp(argv[2], "fill"))
    for (size_t before = -1; before != filled; sleep(2))
      for (before = filled, len = sizeof data; len >= HF_PAGE_SIZE; len /= 64) while (!hf_run(space, 0, fill, 0)) filled += len;
  if (!strcmp(argv[2], "drain")) {
    MUST(hf_run(space, HF_READ_ONLY, lowest, 0));
    for (batch = atol(argv[3]); from < KEYS; from += batch) { printf("at key %lu\n", from); MUST(hf_run(space, 0, remove_keys, 0)); }
  }
  hf_detach(space);
}
