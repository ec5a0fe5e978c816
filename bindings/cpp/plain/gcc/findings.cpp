// Reads an instrumented twin for ../policy/report.hpp. Its calls to the runtime show what would stop a section.
#include "pass.hpp"

#include <fold-const.h>
#include <gimple-iterator.h>

namespace holdfast::pass {
namespace {

bool is_programs_own(location_t location) {
  return LOCATION_FILE(location) && !in_system_header_at(location) && !policy::is_holdfast_header(LOCATION_FILE(location));
}

// For code that was inlined from a library's header, the line that calls it.
policy::Line line_of(const gimple *statement) {
  location_t location = expansion_point_location(gimple_location(statement));
  for (tree scope = gimple_block(statement); !is_programs_own(location); scope = BLOCK_SUPERCONTEXT(scope)) {
    if (!scope || TREE_CODE(scope) != BLOCK) return {};
    location = expansion_point_location(BLOCK_SOURCE_LOCATION(scope));
  }
  return {LOCATION_FILE(location), static_cast<unsigned>(LOCATION_LINE(location))};
}

std::string name_of_original(tree twin) {
  const std::string name = link_name(twin);
  return name.substr(0, name.rfind(".twin"));
}

// The function or variable that the first argument points to, or null.
tree target_of(const gcall *call) {
  tree pointer = gimple_call_arg(call, 0);
  while (TREE_CODE(pointer) == SSA_NAME && is_gimple_assign(SSA_NAME_DEF_STMT(pointer))) pointer = gimple_assign_rhs1(SSA_NAME_DEF_STMT(pointer));
  return TREE_CODE(pointer) == ADDR_EXPR ? get_base_address(TREE_OPERAND(pointer, 0)) : NULL_TREE;
}

bool writes_to_global(const gcall *call) {
  const tree target = target_of(call);
  return target && VAR_P(target) && is_global_var(target);
}

bool calls(const gcall *call, const char *name) { return strcmp(link_name(gimple_call_fndecl(call)), name) == 0; }

std::string text_argument(const gcall *call, unsigned nth) {
  const char *const text = c_getstr(gimple_call_arg(call, nth));
  return text ? text : "";
}

void note_lookup(const std::string &caller, const gcall *lookup) {
  const tree callee = target_of(lookup);
  const bool only_reads = integer_onep(gimple_call_arg(lookup, 2));
  if (!callee || TREE_CODE(callee) != FUNCTION_DECL || only_reads) return;
  cgraph_node *const node = cgraph_node::get(callee);
  const tree definition = node ? node->ultimate_alias_target()->decl : callee;
  if (!DECL_EXTERNAL(definition)) return policy::note_call(caller, link_name(definition), line_of(lookup));
  policy::note_outside_call(caller, link_name(definition), DECL_IN_SYSTEM_HEADER(callee) || fndecl_built_in_p(callee), line_of(lookup));
}

void note(const std::string &caller, const gcall *call) {
  if (is_twin(gimple_call_fndecl(call))) {
    policy::note_call(caller, name_of_original(gimple_call_fndecl(call)), line_of(call));
  } else if (calls(call, "holdfast_plain_twin")) {
    note_lookup(caller, call);
  } else if (calls(call, "holdfast_plain_refuse")) {
    policy::note_refusal(caller, text_argument(call, 0), line_of(call));
  } else if (calls(call, "holdfast_plain_require_private") && writes_to_global(call)) {
    policy::note_refusal(caller, text_argument(call, 1), line_of(call));
  } else if (calls(call, "holdfast_plain_before_volatile") && writes_to_global(call)) {
    policy::note_refusal(caller, policy::volatile_write, line_of(call));
  }
}

// Returns false at the start of a static variable's initialiser, which runs for good and so may call anything.
bool note_block(const std::string &caller, basic_block block) {
  for (gimple_stmt_iterator at = gsi_start_bb(block); !gsi_end_p(at); gsi_next(&at)) {
    const auto *const call = dyn_cast<gcall *>(gsi_stmt(at));
    if (!call || !gimple_call_fndecl(call)) continue;
    if (calls(call, "holdfast_plain_twin") && text_argument(call, 1) == "__cxa_guard_acquire") return false;
    note(caller, call);
  }
  return true;
}

}  // namespace

void report_on(function *twin) {
  const std::string caller = name_of_original(twin->decl);
  std::set<basic_block> seen{EXIT_BLOCK_PTR_FOR_FN(twin)};
  for (std::vector<basic_block> pending{single_succ(ENTRY_BLOCK_PTR_FOR_FN(twin))}; !pending.empty();) {
    const basic_block block = pending.back();
    pending.pop_back();
    if (!seen.insert(block).second || !note_block(caller, block)) continue;
    for (const edge exit : block->succs) pending.push_back(exit->dest);
  }
}

}  // namespace holdfast::pass
