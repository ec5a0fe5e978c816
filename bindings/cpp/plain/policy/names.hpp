// What a pass knows of a function by its link name.
#pragma once

#include <initializer_list>
#include <string>

namespace holdfast::policy {

// As a shell's patterns match files.
bool matches(const std::string &name, std::initializer_list<const char *> patterns);

// One of those through which holdfast/plain.hpp enters a body.
bool is_body_of_section(const std::string &name);
// Whether the runtime has a stand-in or a twin for it, or calls it as it is.
bool is_known_to_runtime(const std::string &name);
// The runtime's own HOLDFAST_PURE functions tell the log what they do.
bool is_part_of_runtime(const std::string &name);
// One of ../stand_ins/arithmetic.def, which a twin calls directly.
bool is_arithmetic(const std::string &name);
bool is_atomic_operation(const std::string &name);
// A standard name of a program's own allocator. Those that have no stand-in stop a section. Their twins would wind back a heap
// that others have used since.
bool is_allocator(const std::string &name);

}  // namespace holdfast::policy
