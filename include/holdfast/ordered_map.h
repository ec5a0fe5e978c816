/* A map that keeps its keys in order. holdfast/ordered_map.hpp has it with types, and
 * docs/guides/ordered-map.md is the guide.
 *
 * Every hf_map function of holdfast/collections.h takes one too, but for hf_map_scan.
 * hf_map_walk shows its entries in order. */
#ifndef HOLDFAST_ORDERED_MAP_H
#define HOLDFAST_ORDERED_MAP_H
#include <holdfast/collections.h>
#ifdef __cplusplus
extern "C" {
#endif

/* A key is one or more numbers of one type, and is compared from the first on. These name that
 * type by its size. HF_UNSIGNED(1) compares keys as memcmp does. NaN is no key, and -0 is 0. */
#define HF_UNSIGNED(size) ((uint32_t)(0x100 + (size)))
#define HF_SIGNED(size) ((uint32_t)(0x200 + (size)))
#define HF_FLOAT(size) ((uint32_t)(0x300 + (size)))

hf_status hf_ordered_map_create(hf_section *section, size_t key_len, size_t value_len, uint32_t order,
                                hf_collection *map);

#define HF_RANGE_DESCENDING 1u
#define HF_RANGE_EXCLUDE_LOW 2u
#define HF_RANGE_INCLUDE_HIGH 4u
/* Shows the first `limit` entries whose keys are at least `low` and below `high`, from the lowest up,
 * unless the flags say otherwise. A null bound is none. */
hf_status hf_ordered_map_range(hf_section *section, const hf_collection *map, size_t key_len,
                               size_t value_len, const void *low, const void *high, uint32_t flags,
                               size_t limit, hf_entries_visitor visit, void *arg);

#ifdef __cplusplus
}
#endif
#endif
