/* Collections that live in the space, as bytes. holdfast/collections.hpp has them with types, and
 * docs/guides/collections.md has their layout and their costs. They are the same as Rust's.
 *
 * Every call is part of its section, and fails the try if it fails. Each states the sizes that the
 * caller has in mind, and is HF_INVALID if the collection was created with others.
 *
 * A body may run many times, so no argument is both an input and an output, and a call that
 * succeeds sets all of its outputs: where there is no value to give, they are zeros. */
#ifndef HOLDFAST_COLLECTIONS_H
#define HOLDFAST_COLLECTIONS_H
#include <holdfast.h>
#include <stdbool.h>
#ifdef __cplusplus
extern "C" {
#endif

/* Names a collection. It never changes: store it in the space, and copy it freely. */
typedef struct hf_collection {
  hf_addr addr;
  uint64_t count; /* an array's elements, a map's first buckets, a queue's shards */
  uint32_t kind, key_len, value_len, version;
} hf_collection;

/* Called once with all the entries: each one's key or priority, and then its value, with no gaps. */
typedef void (*hf_entries_visitor)(const void *entries, size_t count, void *arg);
/* Called for each entry. The bytes have no alignment, and a string key has no zero at its end.
 * Neither kind of visitor may use the section. */
typedef void (*hf_entry_visitor)(const void *key, size_t key_len, const void *value, void *arg);

/* How far a scan of a map has come. All zeros is the start. It holds no address, so it stays good
 * whatever happens to the map, and can be stored in the space. */
typedef struct hf_cursor {
  uint64_t first;
  uint8_t further[32];
} hf_cursor;
static inline bool hf_cursor_is_at_end(const hf_cursor *cursor) { return cursor->first == UINT64_MAX; }

/* The key_len of hf_map_create and hf_map_scan for a map whose keys may each have any length. The
 * other functions take the length of the key at hand. */
#define HF_STRING_KEYS SIZE_MAX

/* An array of zeroed elements, one after another. Read and write them with hf_read and hf_write. */
hf_status hf_array_create(hf_section *section, size_t element_len, uint64_t count, hf_collection *array);
/* The address of `count` elements from `start` on. HF_INVALID if the array does not have them,
 * or if the try is open and finds it destroyed. A try's first call for an array may wait
 * for a round trip. After eight such calls, a try of hf_run or a writing one may find out only
 * when it allocates, frees or ends. */
hf_status hf_array_locate(hf_section *section, const hf_collection *array, size_t element_len,
                          uint64_t start, uint64_t count, hf_addr *addr);
hf_status hf_array_destroy(hf_section *section, const hf_collection *array);

/* A hash map that is quickest up to `expected` entries, and holds any number. Keys are compared as
 * bytes. Keys and values have at most 1,024 bytes. `found` says whether the key was there. */
hf_status hf_map_create(hf_section *section, size_t key_len, size_t value_len, uint64_t expected,
                        hf_collection *map);
hf_status hf_map_get(hf_section *section, const hf_collection *map, const void *key, size_t key_len,
                     void *value, size_t value_len, bool *found);
hf_status hf_map_insert(hf_section *section, const hf_collection *map, const void *key, size_t key_len,
                        const void *value, size_t value_len, bool *found);
/* Inserts these in order. They share their round trips. */
typedef struct hf_map_entry { const void *key; size_t key_len; const void *value; } hf_map_entry;
hf_status hf_map_insert_many(hf_section *section, const hf_collection *map, const hf_map_entry *entries,
                             size_t count, size_t value_len);
/* Inserts, and gives the value that the key had in `old`, which must not overlap `value`. */
hf_status hf_map_exchange(hf_section *section, const hf_collection *map, const void *key, size_t key_len,
                          const void *value, size_t value_len, void *old, bool *found);
/* Gives the value that the key had. */
hf_status hf_map_remove(hf_section *section, const hf_collection *map, const void *key, size_t key_len,
                        void *value, size_t value_len, bool *found);
/* The whole map, if its keys have a fixed size. */
hf_status hf_map_walk(hf_section *section, const hf_collection *map, size_t key_len, size_t value_len,
                      hf_entries_visitor visit, void *arg);
/* Visits the next `count` entries or a few more, and gives the cursor after them in `next`, which must
 * not be `from`. Only the last part has fewer. Each part may be read in a section of its own. No key
 * comes twice, and one that stays in the map comes once. */
hf_status hf_map_scan(hf_section *section, const hf_collection *map, size_t key_len, size_t value_len,
                      const hf_cursor *from, size_t count, hf_entry_visitor visit, void *arg,
                      hf_cursor *next);
hf_status hf_map_destroy(hf_section *section, const hf_collection *map);

/* A priority queue: lower priorities leave first. With one shard it is exact. With n shards, about
 * 5n/6 entries are on average more urgent than the one popped. */
hf_status hf_queue_create(hf_section *section, size_t value_len, uint64_t shards, hf_collection *queue);
hf_status hf_queue_push(hf_section *section, const hf_collection *queue, uint64_t priority,
                        const void *value, size_t value_len);
/* Sleeps for up to `wait_ms` while the queue is empty. If an entry arrives meanwhile, it returns
 * HF_CONFLICT, and the next try finds it. */
hf_status hf_queue_pop(hf_section *section, const hf_collection *queue, uint32_t wait_ms,
                       uint64_t *priority, void *value, size_t value_len, bool *found);
/* Takes out `count` entries, or all if there are fewer, and shows them. It waits as hf_queue_pop does. */
hf_status hf_queue_pop_many(hf_section *section, const hf_collection *queue, uint32_t wait_ms, size_t count,
                            size_t value_len, hf_entries_visitor visit, void *arg);
/* About how many entries it has, from a sample. It conflicts with no push or pop, so it is only a hint. */
hf_status hf_queue_approximate_len(hf_section *section, const hf_collection *queue, uint64_t *len);
hf_status hf_queue_peek(hf_section *section, const hf_collection *queue, uint64_t *priority, void *value,
                        size_t value_len, bool *found);
/* Takes out one entry with this priority and these bytes. `found` says whether there was one. */
hf_status hf_queue_remove(hf_section *section, const hf_collection *queue, uint64_t priority,
                          const void *value, size_t value_len, bool *found);
/* Gives such an entry a new priority, behind those that have it already. */
hf_status hf_queue_reprioritize(hf_section *section, const hf_collection *queue, uint64_t priority,
                                const void *value, size_t value_len, uint64_t new_priority, bool *found);
/* Shard by shard, in the order of leaving. HF_INVALID if the queue's links or order are broken. */
hf_status hf_queue_walk(hf_section *section, const hf_collection *queue, size_t value_len,
                        hf_entries_visitor visit, void *arg);
hf_status hf_queue_destroy(hf_section *section, const hf_collection *queue);

/* Names a claim on a job: see docs/guides/claims.md. Copy it freely, and keep it beyond its section. */
typedef struct hf_claim { uint64_t slot, token; } hf_claim;
/* Takes an entry out as hf_queue_pop does. It returns to the queue if this program is fenced, or after
 * `time_limit_ms` unless that is 0, if the claim has not been completed or released by then. */
hf_status hf_queue_claim(hf_section *section, const hf_collection *queue, uint32_t wait_ms,
                         uint32_t time_limit_ms, hf_claim *claim, uint64_t *priority, void *value,
                         size_t value_len, bool *found);
/* Ends the claim for good. Call it in the section that saves the job's result. If the claim has ended
 * already, the try fails with HF_LAPSED, so each job is completed once. */
hf_status hf_queue_complete(hf_section *section, const hf_collection *queue, const hf_claim *claim);
/* Ends the claim, and puts its entry back. It is refused likewise. */
hf_status hf_queue_release(hf_section *section, const hf_collection *queue, const hf_claim *claim);
/* Is refused likewise, and otherwise leaves the claim as it is. */
hf_status hf_queue_validate(hf_section *section, const hf_collection *queue, const hf_claim *claim);
/* The entries that are under a claim, in no particular order. */
hf_status hf_queue_claimed(hf_section *section, const hf_collection *queue, size_t value_len,
                           hf_entries_visitor visit, void *arg);

/* A push, a pop or a claim by itself, as a call that needs no definition: see docs/guides/queue-calls.md.
 * Each takes effect exactly once, and never ends with HF_UNKNOWN. While a queue of one shard is busy, all
 * programs' calls gather in one executor. They sleep for up to `wait_ms` while the queue is empty. */
hf_status hf_queue_call_push(hf_space *space, const hf_collection *queue, uint64_t priority,
                             const void *value, size_t value_len);
hf_status hf_queue_call_pop(hf_space *space, const hf_collection *queue, uint32_t wait_ms,
                            uint64_t *priority, void *value, size_t value_len, bool *found);
hf_status hf_queue_call_claim(hf_space *space, const hf_collection *queue, uint32_t wait_ms,
                              uint32_t time_limit_ms, hf_claim *claim, uint64_t *priority, void *value,
                              size_t value_len, bool *found);

#ifdef __cplusplus
}
#endif
#endif
