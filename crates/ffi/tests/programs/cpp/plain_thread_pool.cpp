// A program whose `malloc` takes from a pool for each thread. That needs no lock, so a section can take from it too.
#include <sys/mman.h>

#include <holdfast/plain.hpp>
#include <thread>

#include "check.hpp"
#include "unseen_work.hpp"

struct Pool {
  char *bytes;
  size_t used;
};
static thread_local Pool pool;

static size_t &size_of(void *block) { return static_cast<size_t *>(block)[-1]; }

static void *carve(size_t alignment, size_t len) {
  constexpr size_t pool_bytes = 256 * MIB;
  if (!pool.bytes) pool.bytes = static_cast<char *>(mmap(nullptr, pool_bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0));
  const size_t start = (pool.used + sizeof len + alignment - 1) / alignment * alignment;
  if (start + len > pool_bytes) return nullptr;
  pool.used = start + len;
  size_of(pool.bytes + start) = len;
  return pool.bytes + start;
}

extern "C" {
void *malloc(size_t len) noexcept { return carve(16, len); }
void *calloc(size_t count, size_t len) noexcept { return carve(16, count * len); }
void *aligned_alloc(size_t alignment, size_t len) noexcept { return carve(alignment, len); }
int posix_memalign(void **into, size_t alignment, size_t len) noexcept { return (*into = carve(alignment, len)) ? 0 : ENOMEM; }
void free(void *) noexcept {}

void *realloc(void *old, size_t len) noexcept {
  void *const block = carve(16, len);
  return old && block ? memcpy(block, old, std::min(len, size_of(old))) : block;
}
}

// The pass cannot see where this pointer leads.
Pool *volatile pool_from_outside;
HOLDFAST_PURE static size_t used_by_now() { return pool.used; }

// A store to the pool's count would give away whatever has been taken since the load.
template <class Work>
static void take_around(Work work) {
  holdfast::plain::use(ours());
  std::thread([=] {
    pool_from_outside = &pool;
    const bool is_taken_twice = holdfast::plain::atomically([=] {
      const size_t start = pool_from_outside->used;
      work();
      return used_by_now() != start;
    });
    CHECK(!is_taken_twice);
  }).join();
}

static void in_a_threads_first_section() {
  long *const word = reinterpret_cast<long *>(fresh(8));
  take_around([=] { work_for_the_runtime(word); });
}

// Open sections fill the first lane, so the block's own starts the second.
static void while_a_lane_is_started() {
  CHECK(setenv("HOLDFAST_LANES", "2", true) == 0 && setenv("HOLDFAST_SECTIONS_PER_LANE", "1", true) == 0);
  const holdfast::Section open(ours());
  long *const word = reinterpret_cast<long *>(fresh(8));
  take_around([=] { ++*word; });
}

// The loader knows no name for the `strrchr` that the C library has picked.
const char *(*volatile find_last)(const char *, int) = strrchr;
static void while_a_function_is_looked_up() {
  take_around([] {
    if (!find_last("word", 'w')) abort();
  });
}

MAIN(CASE(in_a_threads_first_section), CASE(while_a_lane_is_started), CASE(while_a_function_is_looked_up))
