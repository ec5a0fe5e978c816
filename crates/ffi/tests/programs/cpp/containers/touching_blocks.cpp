// With an allocator that has no headers, a full vector's end is the start of another block.
#include "common.hpp"

// Once a case has set `last`, each of its next thousand blocks of four longs ends where the one before starts. The rest are the C library's.
using Four = long[4];
alignas(16) static Four arena[2048];
static thread_local Four *last;

extern "C" {
void *__libc_realloc(void *, size_t);

void *malloc(size_t len) noexcept { return len == sizeof(Four) && last && (last - arena) % 1024 != 1 ? --last : __libc_malloc(len); }
void free(void *block) noexcept {
  if (uintptr_t(block) - uintptr_t(arena) >= sizeof arena) __libc_free(block);
}
void *realloc(void *block, size_t len) noexcept {
  if (uintptr_t(block) - uintptr_t(arena) >= sizeof arena) return __libc_realloc(block, len);
  return memcpy(__libc_malloc(len), block, std::min(len, sizeof(Four)));
}
}

__attribute__((noinline)) static const std::vector<long> &rates() {
  static const std::vector<long> table{1, 2, 3, 4};
  return table;
}

static void a_statics_vector_may_end_at_a_block_of_the_section() {
  const Shared<long> count;
  std::vector<long> ids;
  last = arena + 1024;
  CHECK(atomically([&] { return ids.assign(4, ++*count), rates()[3]; }) == 4);
}

static void an_exceptions_vector_may_end_at_a_block_that_is_undone() {
  const Shared<long> count;
  std::vector<long> done;
  last = arena + 2048;
  const auto begin = [&] { plain::undo_on_throw(), done.assign(4, ++*count); };
  THROWS(std::vector<long>, atomically([&] { begin(), throw std::vector<long>(4, 7); }));
  struct Late {
    std::vector<long> ids;
    long count, total;
    const long *first_done;
  };
  CHECK(is_refused("has a pointer", [&] { begin(), throw Late{{1, 2, 3, 4}, 0, 0, done.data()}; }));
}

MAIN(CASE(a_statics_vector_may_end_at_a_block_of_the_section), CASE(an_exceptions_vector_may_end_at_a_block_that_is_undone))
