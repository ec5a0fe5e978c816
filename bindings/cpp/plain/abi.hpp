// What a compiler pass and the runtime agree on. Nothing here is particular to GCC.
//
// The pass leaves every function as it is, and adds a *twin* of it that runs only inside sections. A twin makes
// its accesses through the functions below, and calls only twins. None of these functions throws: if the try has
// failed they do not return, and the runtime discards the twins' frames and undoes what they did.
#pragma once

#include <cstddef>
#include <cstdint>

// Each object file lists its twins in this ELF section, and refers to this hidden symbol. The reference makes the
// linker add runtime/module.cpp, which hands the list to the runtime, to each executable and shared library.
#define HOLDFAST_TWINS_SECTION "holdfast_twins"
#define HOLDFAST_MODULE_SYMBOL "holdfast_plain_module"

// The pass puts calls to these around the destructors of the temporaries in a static variable's initialiser, in the
// original too. There they do nothing.
#define HOLDFAST_BEGIN_CLEANUP "holdfast_plain_begin_cleanup"
#define HOLDFAST_END_CLEANUP "holdfast_plain_end_cleanup"

// Twins unwind by this language's personality routine, `__holdfast_personality_v0`. It is C++'s, but that it stops the
// program if the thread is exiting.
#define HOLDFAST_PERSONALITY "holdfast"

extern "C" {

void holdfast_plain_begin_cleanup() noexcept;
void holdfast_plain_end_cleanup() noexcept;
// Comes before a static variable's initialiser that may use the variables of its function.
void holdfast_plain_before_dependent_initialiser() noexcept;
// These come before reads that a twin makes by itself. A static variable's initialiser and an executor mind them.
void holdfast_plain_before_atomic_load(const void *at, std::size_t len) noexcept;
void holdfast_plain_before_unseen_read(const char *what) noexcept;
// Comes before a call that may initialise thread-local variables, which an executor must not do for another's call.
void holdfast_plain_before_thread_local() noexcept;

// An entry of that section. A HOLDFAST_PURE function is its own twin, unless it is a constructor or a destructor.
struct holdfast_plain_pair {
  void *original, *twin;
};
void holdfast_plain_register(const holdfast_plain_pair *begin, const holdfast_plain_pair *end) noexcept;

// What to call instead of `function`. `name` is its link name, or null for a call through a pointer. If it has no
// twin the section throws Invalid, unless the compiler knows that it `only_reads`.
void *holdfast_plain_twin(void *function, const char *name, bool only_reads) noexcept;

// Each address may be in the space or in the process's own memory, and have any alignment.
std::uint8_t holdfast_plain_load1(const void *from) noexcept;
std::uint16_t holdfast_plain_load2(const void *from) noexcept;
std::uint32_t holdfast_plain_load4(const void *from) noexcept;
std::uint64_t holdfast_plain_load8(const void *from) noexcept;
void holdfast_plain_store1(void *to, std::uint8_t value) noexcept;
void holdfast_plain_store2(void *to, std::uint16_t value) noexcept;
void holdfast_plain_store4(void *to, std::uint32_t value) noexcept;
void holdfast_plain_store8(void *to, std::uint64_t value) noexcept;
void holdfast_plain_store_pointer(void *to, const void *pointer) noexcept;
// For bit-fields: `first_bit` is below 8, and `bits` at most 128.
__uint128_t holdfast_plain_load_bits(const void *from, std::size_t first_bit, std::size_t bits) noexcept;
void holdfast_plain_store_bits(void *to, std::size_t first_bit, std::size_t bits, __uint128_t value) noexcept;
// The ranges may overlap.
void holdfast_plain_copy(void *to, const void *from, std::size_t len) noexcept;
// The same for a type that is known. `rows` says where it has pointers, and may have any alignment.
struct holdfast_plain_pointer_row {
  std::size_t offset, stride, count;
  // `of_member` is a function's address or a small number. `unsure` lies in a union that does not say what it holds.
  // A `number` is a field that is wide enough for an address.
  enum Kind : std::size_t { sure, of_member, unsure, number } kind = sure;
  // In a std::optional or a std::variant, it is a pointer only while the byte at this distance has this value. 0 is no distance.
  struct Tag {
    std::int32_t distance, value;
  } tags[3] = {};
};
void holdfast_plain_copy_pointers(void *to, const void *from, std::size_t len, const void *rows, std::size_t row_count) noexcept;
// The same for any number of elements. The first row has only their stride, and the others describe one of them.
void holdfast_plain_copy_elements(void *to, const void *from, std::size_t len, const void *rows, std::size_t row_count) noexcept;
void holdfast_plain_clear(void *to, std::size_t len) noexcept;
// Without optimisation, this comes before a write whose address is computed from another pointer. It is for the checking mode.
void holdfast_plain_before_indexed_write(const void *base, const void *to) noexcept;
// Comes before a call that makes its result in place, and before a HOLDFAST_PURE constructor or destructor.
void holdfast_plain_before_result(void *at, std::size_t len) noexcept;
// Comes before a direct call of the program's HOLDFAST_PURE functions, and begins the twin of a pure constructor or destructor.
void holdfast_plain_before_pure() noexcept;

// These come before what cannot be undone, and have the section throw Invalid with `what` in the message. The second lets a
// write pass if the try itself made that memory, so that it vanishes with the try. The third lets the space pass too.
[[noreturn]] void holdfast_plain_refuse(const char *what) noexcept;
void holdfast_plain_require_private(const void *at, const char *what) noexcept;
void holdfast_plain_before_volatile(const void *at) noexcept;
}
