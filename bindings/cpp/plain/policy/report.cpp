#include "report.hpp"

#include <cxxabi.h>

#include <cstdio>
#include <cstdlib>
#include <map>
#include <set>
#include <tuple>
#include <vector>

#include "names.hpp"

namespace holdfast::policy {

static bool operator<(const Line &left, const Line &right) { return std::tie(left.file, left.number) < std::tie(right.file, right.number); }

namespace {

using Mentions = std::vector<std::pair<std::string, Line>>;

struct Function {
  Mentions callees, refusals;
};

std::map<std::string, Function> functions;

// Without the parameters, which for a template can fill a screen.
std::string readable(const std::string &link_name) {
  char *const demangled = matches(link_name, {"_Z*"}) ? abi::__cxa_demangle(link_name.c_str(), nullptr, nullptr, nullptr) : nullptr;
  const std::string name = demangled ? demangled : link_name;
  std::free(demangled);
  return name.substr(0, name.rfind('('));
}

// One refusal for each line.
std::map<Line, std::string> find_refusals() {
  Mentions pending;
  for (const auto &function : functions) {
    if (is_body_of_section(function.first)) pending.emplace_back(function.first, Line());
  }
  std::set<Mentions::value_type> seen;
  std::map<Line, std::string> found;
  while (!pending.empty()) {
    const auto [name, reached_from] = pending.back();
    pending.pop_back();
    if (!seen.emplace(name, reached_from).second) continue;
    for (const auto &[what, line] : functions[name].refusals) found.emplace(line.file.empty() ? reached_from : line, what);
    for (const auto &[callee, line] : functions[name].callees) pending.emplace_back(callee, line.file.empty() ? reached_from : line);
  }
  return found;
}

}  // namespace

bool is_holdfast_header(const std::string &file) { return matches(file, {"*include/holdfast.h*", "*include/holdfast/*"}); }

void note_call(const std::string &caller, const std::string &callee, const Line &line) { functions[caller].callees.emplace_back(callee, line); }

void note_outside_call(const std::string &caller, const std::string &callee, bool is_from_system_header, const Line &line) {
  // Any other may have a twin in another file.
  const bool lacks_twin = is_from_system_header || matches(callee, {"hf_*"});
  if (lacks_twin && !is_known_to_runtime(callee)) note_refusal(caller, "a call to " + readable(callee), line);
}

void note_refusal(const std::string &function, const std::string &what, const Line &line) { functions[function].refusals.emplace_back(what, line); }

void note_lack_of_twin(const std::string &function) {
  note_refusal(function, "a call to " + readable(function) + ", which is naked or uses setjmp or stored labels", {});
}

void print_report() {
  for (const auto &[line, what] : find_refusals()) {
    if (!line.file.empty()) std::fprintf(stderr, "%s:%u: ", line.file.c_str(), line.number);
    std::fprintf(stderr, "warning: holdfast: a section that gets here fails, since it cannot undo %s; move it out of the "
                 "section, or into a HOLDFAST_PURE function\n", what.c_str());
  }
}

}  // namespace holdfast::policy
