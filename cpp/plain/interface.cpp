// The functions of holdfast/plain.hpp. That header needs -fgnu-tm, which this library is built without.
#include "transaction.hpp"

namespace holdfast::plain {

void use(const Space &space) {
  guard_space();
  Transaction::use(space.handle());
}

void *allocate(std::size_t len, const void *near) noexcept { return Transaction::mine().allocate(len, near); }
void deallocate(void *block) noexcept { Transaction::mine().deallocate(block); }
void restart_on_change() noexcept { Transaction::mine().restart_on_change(); }

void add(std::int64_t *counter, std::int64_t delta) noexcept {
  Transaction &transaction = Transaction::mine();
  transaction.remember(counter, sizeof *counter);
  if (is_shared(counter)) return transaction.require(hf_add(transaction.section(), address(counter), delta));
  __builtin_add_overflow(*counter, delta, counter);
}

void prefetch(const void *start, std::size_t len) noexcept {
  const hf_range range{address(start), len};
  if (is_shared(start)) Transaction::mine().require(hf_prefetch(Transaction::mine().section(), &range, 1));
}

namespace detail {
void *root(const char *name, std::uint64_t tag) noexcept { return Transaction::mine().root(name, tag); }
void set_root(const char *name, const void *to, std::uint64_t tag) noexcept { Transaction::mine().set_root(name, to, tag); }
void announce(Mode mode) noexcept { Transaction::mine().announce(mode); }
void throw_if_failed() { Transaction::mine().throw_if_failed(); }
bool call(void (*function)(void *), void *argument) { return function(argument), false; }
}  // namespace detail

}  // namespace holdfast::plain
