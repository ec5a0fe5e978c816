// The initialiser of a function's static variable runs for good, so it must take nothing from a try that may fail.
// The runtime watches memory, but it cannot see variables. We look at those before the optimiser does, which would
// turn `x ? f(1) : f(2)` into two initialisers that each use only a constant.
#include "pass.hpp"

#include <cfghooks.h>
#include <gimple-iterator.h>
#include <gimple-walk.h>
#include <tree-cfg.h>
#include <tree-eh.h>

#include "../abi.hpp"

namespace holdfast::pass {
namespace {

// On the guard of an initialiser that uses none of its function's variables. An unmarked one is refused.
constexpr char self_contained_attribute[] = "holdfast self-contained";

// The guard that `statement` passes to this function of the C++ ABI, or null.
tree guard_given_to(const char *function, const gimple *statement) {
  const tree callee = is_gimple_call(statement) ? gimple_call_fndecl(statement) : NULL_TREE;
  if (!callee || !DECL_NAME(callee) || !id_equal(DECL_NAME(callee), function) || gimple_call_num_args(statement) != 1) return NULL_TREE;
  const tree argument = gimple_call_arg(statement, 0);
  return TREE_CODE(argument) == ADDR_EXPR ? TREE_OPERAND(argument, 0) : argument;
}

template <class Visit>
void each_statement(basic_block block, Visit visit) {
  for (gimple_stmt_iterator at = gsi_start_bb(block); !gsi_end_p(at); gsi_next(&at)) visit(gsi_stmt(at));
}

void collect_variables(basic_block block, std::set<tree> &variables) {
  const auto collect = [](tree *operand, int *, void *info) {
    const bool is_local = TREE_CODE(*operand) == SSA_NAME || (SSA_VAR_P(*operand) && !is_global_var(*operand));
    if (is_local) static_cast<std::set<tree> *>(static_cast<walk_stmt_info *>(info)->info)->insert(*operand);
    return NULL_TREE;
  };
  each_statement(block, [&](gimple *statement) {
    walk_stmt_info info{};
    info.info = &variables;
    if (!gimple_clobber_p(statement) && !is_gimple_debug(statement)) walk_gimple_op(statement, collect, &info);
  });
}

// From `__cxa_guard_acquire` to `__cxa_guard_release`, and then the destructors of its temporaries.
class Initialiser {
 public:
  Initialiser(gimple *acquire, gimple *release) : first_(gimple_bb(acquire)), release_(release) {
    add_leading_to(gimple_bb(release));
    add_following(gimple_bb(release));
  }

  bool is_self_contained() const {
    std::set<tree> used, outer;
    for (const basic_block block : blocks_) collect_variables(block, used);
    basic_block block;
    FOR_EACH_BB_FN(block, cfun) {
      if (!dominated_by_p(CDI_DOMINATORS, block, first_)) collect_variables(block, outer);
    }
    for (const tree variable : used) {
      if (TREE_CODE(variable) == PARM_DECL || TREE_CODE(variable) == RESULT_DECL || outer.count(variable)) return false;
    }
    return !cleanup_may_throw_;
  }

  // The temporaries were made for good, so they must be destroyed for good, though the guard is released by then.
  void bracket_cleanup() const {
    if (!has_cleanup_) return;
    gimple_stmt_iterator at = gsi_for_stmt(release_);
    gsi_insert_before(&at, call_to(HOLDFAST_BEGIN_CLEANUP), GSI_SAME_STMT);
    for (const edge exit : exits_) gsi_insert_on_edge(exit, call_to(HOLDFAST_END_CLEANUP));
  }

 private:
  static gcall *call_to(const char *name) {
    const tree function = build_fn_decl(name, build_function_type_list(void_type_node, NULL_TREE));
    SET_DECL_ASSEMBLER_NAME(function, DECL_NAME(function));
    // Two declarations of one name would be two symbols to the call graph.
    const cgraph_node *const known = cgraph_node::get_for_asmname(DECL_NAME(function));
    return gimple_build_call((known ? known : cgraph_node::get_create(function))->decl, 0);
  }

  void add_leading_to(basic_block last) {
    for (std::vector<basic_block> pending{last}; !pending.empty();) {
      const basic_block block = pending.back();
      pending.pop_back();
      if (!blocks_.insert(block).second || block == first_) continue;
      for (const edge entry : block->preds) pending.push_back(entry->src);
    }
  }

  // Other paths join where the cleanup ends.
  void add_following(basic_block released) {
    bool is_released = false;
    for (const basic_block block : get_all_dominated_blocks(CDI_DOMINATORS, released)) {
      blocks_.insert(block);
      each_statement(block, [&](gimple *statement) {
        has_cleanup_ |= is_released && is_gimple_call(statement);
        cleanup_may_throw_ |= is_released && stmt_could_throw_p(cfun, statement) && lookup_stmt_eh_lp(statement) >= 0;
        is_released |= statement == release_;
      });
      for (const edge exit : block->succs) {
        if (!dominated_by_p(CDI_DOMINATORS, exit->dest, released)) exits_.push_back(exit);
      }
    }
  }

  const basic_block first_;
  gimple *const release_;
  std::set<basic_block> blocks_;
  std::vector<edge> exits_;
  bool has_cleanup_ = false, cleanup_may_throw_ = false;
};

void examine_function() {
  std::vector<gimple *> acquires, releases;
  basic_block block;
  FOR_EACH_BB_FN(block, cfun) {
    each_statement(block, [&](gimple *statement) {
      if (guard_given_to("__cxa_guard_acquire", statement)) acquires.push_back(statement);
      if (guard_given_to("__cxa_guard_release", statement)) releases.push_back(statement);
    });
  }
  calculate_dominance_info(CDI_DOMINATORS);
  for (gimple *const acquire : acquires) {
    const tree guard = guard_given_to("__cxa_guard_acquire", acquire);
    for (gimple *const release : releases) {
      if (!VAR_P(guard) || guard_given_to("__cxa_guard_release", release) != guard) continue;
      if (!dominated_by_p(CDI_DOMINATORS, gimple_bb(release), gimple_bb(acquire))) continue;
      const Initialiser initialiser(acquire, release);
      if (!initialiser.is_self_contained()) continue;
      add_attribute(guard, self_contained_attribute);
      initialiser.bracket_cleanup();
    }
  }
  free_dominance_info(CDI_DOMINATORS);
  gsi_commit_edge_inserts();
  cgraph_edge::rebuild_edges();
}

}  // namespace

void examine_static_initialisers(cgraph_node *function) {
  for (const cgraph_edge *call = function->callees; call; call = call->next_callee) {
    if (!call->call_stmt || !guard_given_to("__cxa_guard_acquire", call->call_stmt)) continue;
    push_cfun(DECL_STRUCT_FUNCTION(function->decl));
    examine_function();
    return pop_cfun();
  }
}

bool begins_dependent_initialiser(const gcall *call) {
  const tree guard = guard_given_to("__cxa_guard_acquire", call);
  return guard && !(VAR_P(guard) && lookup_attribute(self_contained_attribute, DECL_ATTRIBUTES(guard)));
}

bool is_static_guard(tree variable) {
  if (!VAR_P(variable) || DECL_THREAD_LOCAL_P(variable)) return false;
  return DECL_NAME(variable) && startswith(IDENTIFIER_POINTER(DECL_NAME(variable)), "_ZGVZ");
}

}  // namespace holdfast::pass
