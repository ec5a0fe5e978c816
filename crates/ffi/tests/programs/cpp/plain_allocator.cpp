// A program with a `malloc` of its own, which need not come with a `malloc_usable_size`.
#include <atomic>
#include <holdfast/plain.hpp>

#include "check.hpp"

alignas(4096) static char arena[1 << 29];
static std::atomic<size_t> used;

// It lies where the C library does not look for it.
static size_t &size_of(void *block) { return static_cast<size_t *>(block)[-2]; }

static void *carve(size_t alignment, size_t len) {
  const size_t start = used.fetch_add((len + alignment + 31) / 16 * 16) + 16;
  void *const block = arena + (start + alignment - 1) / alignment * alignment;
  size_of(block) = len;
  return block;
}

extern "C" {
void *arena_malloc(size_t len) noexcept { return carve(16, len); }
void *malloc(size_t len) noexcept __attribute__((alias("arena_malloc")));
void *memalign(size_t alignment, size_t len) noexcept { return carve(alignment, len); }
void *calloc(size_t count, size_t len) noexcept { return carve(16, count * len); }
void *aligned_alloc(size_t alignment, size_t len) noexcept { return carve(alignment, len); }
void free(void *) noexcept {}

int posix_memalign(void **into, size_t alignment, size_t len) noexcept {
  *into = carve(alignment, len);
  return 0;
}

void *realloc(void *old, size_t len) noexcept {
  void *const block = carve(16, len);
  return old ? memcpy(block, old, std::min(len, size_of(old))) : block;
}

#ifdef KNOWS_SIZES
size_t malloc_usable_size(void *block) noexcept { return size_of(block); }
#endif
}

static void grow_a_block() {
  char *const name = strdup("kept");
  CHECK(strcmp(holdfast::plain::atomically([=] { return static_cast<char *>(realloc(name, 100)); }), "kept") == 0);
}

#ifdef KNOWS_SIZES
static void allocate_by_an_alias() { CHECK(holdfast::plain::atomically([] { return malloc(100); })); }

MAIN(CASE(grow_a_block), CASE(allocate_by_an_alias))
#else
static void allocate_with_no_stand_in() { CHECK(holdfast::plain::atomically([] { return memalign(64, 100); })); }

MAIN(CASE(grow_a_block), CASE(allocate_with_no_stand_in))
#endif
