// A program whose `operator new` takes from a pool that its other code can reach too, and whose `free` has other names.
#include <algorithm>
#include <holdfast/plain.hpp>
#include <memory>

#include "check.hpp"
#include "restarts.hpp"
#include "unseen_work.hpp"

using holdfast::plain::atomically;

struct Pool {
  alignas(64) char bytes[1 << 24];
  size_t used;

  __attribute__((noinline)) void *take(size_t len) { return bytes + std::exchange(used, used + (len + 63) / 64 * 64); }
};
static Pool pool, spare_pool;
static long objects;

static void *take_from_pool(size_t len) { return pool.take(len); }

void *operator new(size_t len) {
  ++objects;
  return take_from_pool(len);
}
void operator delete(void *) noexcept {}
void operator delete(void *, size_t) noexcept {}

static thread_local void *watched;

extern "C" {
void __libc_free(void *);
void free(void *block) noexcept {
  if (block == watched) watched = nullptr;
  __libc_free(block);
}
}
#pragma GCC diagnostic ignored "-Wattribute-alias"
#pragma GCC diagnostic ignored "-Wmissing-attributes"
void operator delete(void *, std::align_val_t) noexcept __attribute__((alias("free")));

static long *shared_word() {
  holdfast::plain::use(ours());
  return reinterpret_cast<long *>(fresh(8));
}

// Winding the pool back would hand out again what the runtime and this function have taken from it since.
static long *kept;
HOLDFAST_PURE static void keep_a_number() {
  if (!kept) kept = new long(7);
}

template <class Take>
static void take_in_a_section(Take take) {
  long *const word = shared_word();
  restarts.force();
  atomically([=] {
    memset(take(restarts.count ? 4096 : 8), 0, restarts.count ? 4096 : 8);
    keep_a_number();
    ++*word;
  });
  CHECK(*kept == 7);
}

static void by_an_inner_function() { take_in_a_section([](size_t len) { return take_from_pool(len); }); }
static void by_the_pools_name() { take_in_a_section([](size_t len) { return pool.take(len); }); }

static void by_a_choice_of_pools() {
  take_in_a_section([](size_t len) { return (len % 8 ? spare_pool : pool).take(len); });
}

// The pass cannot see where this pointer leads.
Pool *volatile pool_from_outside;
long for_the_log[300];
HOLDFAST_PURE static void note_start(const Pool *own, size_t *used_at_start) {
  static int tries;
  if (tries < 2) used_at_start[tries++] = own->used;
}
template <class Take>
static void take_by_a_pointer(Take take) {
  pool_from_outside = &pool;
  long *const word = shared_word();
  restarts.force();
  static size_t used_at_start[2];
  atomically([=] {
    Pool *const own = pool_from_outside;
    note_start(own, used_at_start);
    take(own);
    keep_a_number();
    ++*word;
  });
  // The second try began with a heap that would hand out the number that the first had kept.
  const bool is_heap_rewound = pool.bytes + used_at_start[1] <= reinterpret_cast<char *>(kept);
  CHECK(!is_heap_rewound);
}

static void take_by_a_pointer_after_writing(size_t words) {
  take_by_a_pointer([=](Pool *own) {
    for (size_t nth = 0; nth < words; ++nth) ++for_the_log[nth];
    own->take(64);
  });
}

static void by_a_pointer_from_outside() { take_by_a_pointer_after_writing(20); }
static void by_a_pointer_in_a_wide_section() { take_by_a_pointer_after_writing(COUNT(for_the_log)); }

// Each of these moves the count on by other means than a store. The compiler must not know the lengths.
size_t two = 2, word_len = 8, tail_len = 128;
static void by_a_fill() { take_by_a_pointer([](Pool *own) { memset(&own->used, 0xc0, two); }); }
static void by_an_add() { take_by_a_pointer([](Pool *own) { holdfast::plain::add(reinterpret_cast<std::int64_t *>(&own->used), 64); }); }

static void by_a_long_copy() {
  take_by_a_pointer([](Pool *own) {
    size_t tail[16] = {};
    tail[15] = own->used + 64;
    memcpy(reinterpret_cast<char *>(own) + offsetof(Pool, used) + sizeof own->used - tail_len, tail, tail_len);
  });
}

static void by_a_copy_from_the_space() {
  const hf_addr count = fresh(8);
  poke(count, 1 << 22);
  take_by_a_pointer([=](Pool *own) { memcpy(&own->used, reinterpret_cast<void *>(count), word_len); });
}

// The watch on long writes takes neither the section's own later stores, nor a pure function's work on a new block, for a clash.
char wide[10'000];
HOLDFAST_PURE static void scribble(char *at) { memset(at, 9, 1000); }
static void long_writes_are_undone() {
  char *const shared = reinterpret_cast<char *>(fresh(4096));
  holdfast::plain::use(ours());
  restarts.force();
  atomically([=] {
    if (std::count(wide, std::end(wide), 0) != sizeof wide) abort();
    memset(wide + 3, 1, 9000);
    wide[70] = 2;
    memmove(wide + 5, wide + 1, 5000);
    memcpy(wide + 6000, shared, 1000);
    const std::unique_ptr<char[]> block(new char[1000]());
    scribble(block.get());
    *shared = block[999];
  });
  CHECK(restarts.count > 0 && wide[74] == 2 && wide[6000] == 0 && wide[7000] == 1);
}

// A store to the pool's count would give away whatever has been taken since the load. No restart is needed for that.
HOLDFAST_PURE static size_t used_by_now() { return pool.used; }
template <class Work>
static void take_around(Work work) {
  pool_from_outside = &pool;
  holdfast::plain::use(ours());
  const bool is_taken_twice = atomically([=] {
    Pool *const own = pool_from_outside;
    const size_t start = own->used;
    work();
    const bool has_moved = used_by_now() != start;
    if (!has_moved) own->used = start + 64;
    return has_moved;
  });
  CHECK(!is_taken_twice);
}

static void while_the_log_grows() {
  take_around([] {
    for (long &word : for_the_log) ++word;
  });
}

static void while_the_runtime_allocates() {
  take_around([] {
    try {
      throw 1;
    } catch (int) {
    }
  });
}

static void while_the_space_is_used() {
  long *const word = shared_word();
  take_around([=] { work_for_the_runtime(word), throw_from_a_nested_block(word); });
}

static void from_another_pool() {
  take_in_a_section([](size_t len) { return spare_pool.take(len); });
  CHECK(spare_pool.used == 4096);
  CHECK(atomically([] { return objects; }) > 0);
}

// The runtime knows a function by its address, so one name's stand-in serves them all.
static void free_by_another_name() {
  void *volatile const aligned = aligned_alloc(64, 64), *volatile const plain = malloc(8);
  // `free` takes one argument, and the register of a second may hold anything.
  void (*volatile const free_with_zero)(void *, size_t) = reinterpret_cast<void (*)(void *, size_t)>(reinterpret_cast<void *>(free));
  watched = plain;
  atomically([&] {
    ::operator delete(aligned, std::align_val_t{64});
    free_with_zero(plain, 0);
  });
  CHECK(!watched);
}

MAIN(CASE(by_an_inner_function), CASE(by_the_pools_name), CASE(by_a_choice_of_pools), CASE(by_a_pointer_from_outside),
     CASE(by_a_pointer_in_a_wide_section), CASE(while_the_log_grows), CASE(while_the_runtime_allocates),
     CASE(while_the_space_is_used), CASE(by_a_fill), CASE(by_an_add), CASE(by_a_long_copy), CASE(by_a_copy_from_the_space),
     CASE(long_writes_are_undone), CASE(from_another_pool), CASE(free_by_another_name))
