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

}  // namespace holdfast::policy
