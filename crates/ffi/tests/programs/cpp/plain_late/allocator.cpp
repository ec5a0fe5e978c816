// Built with -flto, but without the pass. A restart that undid its work would hand out the same memory twice.
#include <cstddef>

alignas(16) static char arena[1 << 26];
static std::size_t used;

void *operator new(std::size_t len) {
  void *const block = arena + used;
  used += (len + 16) / 16 * 16;
  return block;
}
void operator delete(void *) noexcept {}
void operator delete(void *, std::size_t) noexcept {}
