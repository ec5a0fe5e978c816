// What a section may do, whichever compiler builds it. A pass finds the facts, and these rules judge them.
#pragma once

#include <string>
#include <vector>

namespace holdfast::policy {

// Behind HOLDFAST_PURE.
inline constexpr char pure_attribute[] = "holdfast_pure";
// A linker may give one address to functions with the same code, and the runtime goes by addresses. So a
// HOLDFAST_PURE function gets this instruction, which does nothing, and which no other has.
inline constexpr char pure_instruction[] = ".byte 0x0f, 0x1f, 0x80, 0x50, 0x55, 0x52, 0x45";

// Each of these completes "a section cannot undo".
inline constexpr char atomic_write[] = "an atomic write";
inline constexpr char volatile_write[] = "a volatile write";
inline constexpr char inline_assembly[] = "inline assembly";
inline constexpr char va_list_setup[] = "setting up a va_list";
inline constexpr char unusual_access[] = "an access to a register variable, to another address space or in another byte order";
// Undoing a change to its heap would hand out again what the runtime and pure functions have taken from it since.
inline constexpr char allocator_state[] = "a direct use of the variables of the program's own allocator";

// ---- Operations that cannot go through the runtime ----

// What a twin does first. The last three are calls of ../abi.hpp.
enum class Precaution { none, declare_unseen_read, require_private_pointers, refuse };

struct MachineIntrinsic {
  std::string name;
  bool only_reads, takes_pointer, takes_arguments, returns_value;
};
Precaution precaution_for(const MachineIntrinsic &intrinsic);

// We cannot read assembly, so we go by what it declares.
struct Assembly {
  bool is_empty = false;
  // It is volatile, or clobbers memory.
  bool has_effects = false;
  // It writes anything but the twin's own variables, or reads through a pointer.
  bool touches_memory = false;
  bool reads_global = false;
};
Precaution precaution_for(const Assembly &assembly);

// ---- What stops the build. Each function returns the message, or an empty string. ----

struct Options {
  bool is_x86_64, sanitizes_addresses_or_threads, splits_stacks, locks_statics, has_transactional_memory;
};
std::string objection_to(const Options &options);

// A HOLDFAST_PURE constructor or destructor. The mark is a promise about what the author wrote, and to these functions the
// compiler adds work of its own. What it does to the object's bytes can be logged beforehand. Anything else stops the build.
struct PureObject {
  bool is_constructor, has_virtual_base;
  // It is a copy or a move that the compiler writes, and is not trivial.
  bool copies_members;
  // The same work on each base and member is trivial, pure, or known only to compute.
  bool has_harmless_parts;
};
std::string objection_to(const PureObject &function);

inline constexpr char objection_to_pure_coroutine[] =
    "a coroutine cannot be pure, since the code that the compiler adds to it must be undone; let it call a pure function";

}  // namespace holdfast::policy
