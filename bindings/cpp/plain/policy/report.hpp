// Warns, when a file is compiled, of what would fail a section that reached it.
//
// A pass tells us what each twin calls and refuses. We follow the direct calls from the body of each section.
// Functions go by the link names of their originals.
#pragma once

#include <string>

namespace holdfast::policy {

// A line of the program's own code. For a line of a library's header `file` is empty, and the report names the line that led there.
struct Line {
  std::string file;
  unsigned number = 0;
};
bool is_holdfast_header(const std::string &file);

void note_call(const std::string &caller, const std::string &callee, const Line &line);
// For a callee that this file only declares, and that may write.
void note_outside_call(const std::string &caller, const std::string &callee, bool is_from_system_header, const Line &line);
// `what` completes "a section cannot undo".
void note_refusal(const std::string &function, const std::string &what, const Line &line);
void note_lack_of_twin(const std::string &function);

// These are not the compiler's own warnings, which -Werror would make errors: a program that never reaches such a line is right.
void print_report();

}  // namespace holdfast::policy
