// The functions of ../abi.hpp by which twins touch memory.
#include <algorithm>
#include <cstring>

#include "../abi.hpp"
#include "block.hpp"

using namespace holdfast::plain;

namespace {

// These are apart, so that the quick ways need no stack.
template <class Word>
__attribute__((noinline)) Word load_slowly(const void *from) noexcept {
  Word value;
  if (is_shared(from)) {
    Block::current().read(&value, from, sizeof value);
  } else {
    Block::current().before_local_read(from, sizeof value);
    std::memcpy(&value, from, sizeof value);
  }
  return value;
}

template <class Word>
__attribute__((noinline)) void store_slowly(void *to, Word value) noexcept {
  if (is_shared(to)) return Block::current().copy(to, &value, sizeof value);
  Block::current().before_local_write(to, &value, sizeof value);
  std::memcpy(to, &value, sizeof value);
}

__attribute__((noinline)) void copy_slowly(void *to, const void *from, std::size_t len) noexcept { Block::current().copy(to, from, len); }

template <class Word>
Word load(const void *from) {
  const void *const bytes = Block::readable(from, sizeof(Word));
  if (!bytes) return load_slowly<Word>(from);
  Word value;
  std::memcpy(&value, bytes, sizeof value);
  return value;
}

template <class Word>
__attribute__((always_inline)) inline void store(void *to, Word value) {
  if (!Block::begin_quick_write(to, &value, sizeof value)) return store_slowly(to, value);
  std::memcpy(to, &value, sizeof value);
}

__attribute__((noinline)) void store_pointer_slowly(void *to, const void *pointer) noexcept {
  store(to, pointer);
  if (Block::current().minds_pointers_at(to)) Block::current().after_pointer_write(to, &pointer);
}

__attribute__((always_inline)) inline void copy(void *to, const void *from, std::size_t len) {
  const void *const bytes = Block::readable(from, len);
  if (!bytes || !Block::begin_quick_write(to, bytes, len)) return copy_slowly(to, from, len);
  std::memmove(to, bytes, len);
}

__attribute__((noinline)) void copy_of_any_length(void *to, const void *from, std::size_t len) noexcept { copy(to, from, len); }

// The bytes that hold a bit-field. Its neighbours in the first and the last keep their bits.
class BitField {
 public:
  BitField(const void *at, std::size_t first_bit, std::size_t bits)
      : first_bit_(first_bit), mask_(~__uint128_t{0} >> (128 - bits)), len_((first_bit + bits + 7) / 8) {
    Block::current().copy(&bytes_, at, len_);
  }

  __uint128_t value() const { return (bytes_.low >> first_bit_ | from_high(bytes_.high)) & mask_; }

  void store(void *at, __uint128_t value) {
    value &= mask_;
    bytes_.low = (bytes_.low & ~(mask_ << first_bit_)) | value << first_bit_;
    bytes_.high = (bytes_.high & ~to_high(mask_)) | to_high(value);
    Block::current().copy(at, &bytes_, len_);
  }

 private:
  // A field of 128 bits may reach into a seventeenth byte.
  __uint128_t from_high(unsigned char high) const { return first_bit_ ? __uint128_t{high} << (128 - first_bit_) : 0; }
  unsigned char to_high(__uint128_t value) const { return first_bit_ ? value >> (128 - first_bit_) : 0; }

  const std::size_t first_bit_;
  const __uint128_t mask_;
  const std::size_t len_;
  struct {
    __uint128_t low;
    unsigned char high;
  } bytes_{};
};

constexpr char advice[] = "; move it out of the section, or into a HOLDFAST_PURE function";
constexpr char not_on_the_space[] = " cannot be used on the space; in a section, ordinary reads and writes are atomic";

}  // namespace

std::uint8_t holdfast_plain_load1(const void *from) noexcept { return load<std::uint8_t>(from); }
std::uint16_t holdfast_plain_load2(const void *from) noexcept { return load<std::uint16_t>(from); }
std::uint32_t holdfast_plain_load4(const void *from) noexcept { return load<std::uint32_t>(from); }
std::uint64_t holdfast_plain_load8(const void *from) noexcept { return load<std::uint64_t>(from); }
void holdfast_plain_store1(void *to, std::uint8_t value) noexcept { store(to, value); }
void holdfast_plain_store2(void *to, std::uint16_t value) noexcept { store(to, value); }
void holdfast_plain_store4(void *to, std::uint32_t value) noexcept { store(to, value); }
void holdfast_plain_store8(void *to, std::uint64_t value) noexcept { store(to, value); }

void holdfast_plain_store_pointer(void *to, const void *pointer) noexcept {
  if (Block::is_watching() || !Block::begin_quick_write(to, &pointer, sizeof pointer)) return store_pointer_slowly(to, pointer);
  std::memcpy(to, &pointer, sizeof pointer);
}

__uint128_t holdfast_plain_load_bits(const void *from, std::size_t first_bit, std::size_t bits) noexcept {
  return BitField(from, first_bit, bits).value();
}
void holdfast_plain_store_bits(void *to, std::size_t first_bit, std::size_t bits, __uint128_t value) noexcept {
  BitField(to, first_bit, bits).store(to, value);
}

void holdfast_plain_copy(void *to, const void *from, std::size_t len) noexcept {
  switch (len) {
    case 4: return copy(to, from, 4);
    case 8: return copy(to, from, 8);
    case 16: return copy(to, from, 16);
    default: return copy_of_any_length(to, from, len);
  }
}

static holdfast_plain_pointer_row row_of(const void *rows, std::size_t nth) {
  holdfast_plain_pointer_row row;
  std::memcpy(&row, static_cast<const char *>(rows) + nth * sizeof row, sizeof row);
  return row;
}

static void check_row(Block &block, void *to, const void *from, std::size_t len, holdfast_plain_pointer_row row) {
  for (; row.count > 0 && row.offset + sizeof(void *) <= len; --row.count, row.offset += row.stride) {
    const char *const pointer = static_cast<char *>(to) + row.offset;
    if (block.is_present(pointer, row)) block.after_pointer_write(pointer, static_cast<const char *>(from) + row.offset, row);
  }
}

// Returns whether the pointers in it must be checked.
static bool copy_typed(void *to, const void *from, std::size_t len) {
  if (is_shared(to)) {
    Block::current().copy(to, from, len, Strays::maybe_unused);
    return !is_shared(from);
  }
  holdfast_plain_copy(to, from, len);
  return !Block::is_quick() && Block::current().minds_pointers_at(to);
}

void holdfast_plain_copy_pointers(void *to, const void *from, std::size_t len, const void *rows, std::size_t row_count) noexcept {
  if (!copy_typed(to, from, len)) return;
  for (std::size_t nth = 0; nth < row_count; ++nth) check_row(Block::current(), to, from, len, row_of(rows, nth));
}

void holdfast_plain_copy_elements(void *to, const void *from, std::size_t len, const void *rows, std::size_t row_count) noexcept {
  if (!copy_typed(to, from, len)) return;
  Block &block = Block::current();
  const std::size_t stride = row_of(rows, 0).stride;
  for (std::size_t start = 0; row_count > 1 && start < len; start += stride) {
    for (std::size_t nth = 1; nth < row_count; ++nth) {
      holdfast_plain_pointer_row row = row_of(rows, nth);
      row.offset += start;
      check_row(block, to, from, len, row);
    }
  }
}

void holdfast_plain_clear(void *to, std::size_t len) noexcept { Block::current().fill(to, 0, len); }

void holdfast_plain_before_indexed_write(const void *base, const void *to) noexcept {
  if (is_shared(to) && base != to) Block::current().check_index(base, to);
}

void holdfast_plain_before_result(void *at, std::size_t len) noexcept {
  if (!is_shared(at)) Block::current().before_local_write(at, nullptr, len);
}

void holdfast_plain_before_pure() noexcept {
  Block::current().before_unseen_code(false);
  Block::current().before_pure();
}

void holdfast_plain_before_atomic_load(const void *at, std::size_t len) noexcept {
  if (is_shared(at)) refuse({"an atomic read", not_on_the_space});
  Block::current().before_local_read(at, len);
}

void holdfast_plain_before_unseen_read(const char *what) noexcept {
  Block::decline_if_executing();
  Block::current().before_unseen_code(true);
  if (Block::current().is_for_good()) Block::current().before_unseen_reads(what);
}

void holdfast_plain_before_thread_local() noexcept { Block::decline_if_executing(); }

void holdfast_plain_before_dependent_initialiser() noexcept {
  // Within another initialiser, every variable is that one's own.
  if (Block::current().is_for_good()) return;
  refuse({"the initialiser of a static variable uses its function's variables, or has a destructor that may throw; it would keep "
          "what a failed try saw, so run it before the section"});
}

void holdfast_plain_refuse(const char *what) noexcept { refuse({"a section cannot undo ", what, advice}); }

void holdfast_plain_require_private(const void *at, const char *what) noexcept {
  Block &block = Block::current();
  if (is_shared(at)) refuse({what, not_on_the_space});
  if (block.is_for_good()) return block.before_local_write(const_cast<void *>(at), nullptr, 1);
  block.before_unlogged_write(at);
  if (!block.is_private(at)) refuse({"a section cannot undo ", what, " to memory that is older than it", advice});
}

void holdfast_plain_before_volatile(const void *at) noexcept {
  if (!is_shared(at)) holdfast_plain_require_private(at, "a volatile write");
}
