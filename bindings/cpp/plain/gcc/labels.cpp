// A twin has labels of its own. If a function keeps a label's address between calls, as a protothread does, a jump to
// it could lead from the twin into the original, or the other way, with the wrong frame. So we trace where each
// computed goto gets its address.
#include "pass.hpp"

#include <gimple-iterator.h>
#include <internal-fn.h>
#include <tree-cfg.h>

namespace holdfast::pass {
namespace {

template <class Test>
bool any_statement(function *body, Test test) {
  basic_block block;
  FOR_EACH_BB_FN(block, body) {
    for (gphi_iterator at = gsi_start_phis(block); !gsi_end_p(at); gsi_next(&at)) {
      if (test(at.phi())) return true;
    }
    for (gimple_stmt_iterator at = gsi_start_bb(block); !gsi_end_p(at); gsi_next(&at)) {
      if (!is_gimple_debug(gsi_stmt(at)) && test(gsi_stmt(at))) return true;
    }
  }
  return false;
}

// `statement` uses an address. -fsanitize=undefined computes with it, and hands the results to checks that write nothing.
bool only_checks_address(gimple *statement) {
  if (is_gimple_debug(statement)) return true;
  if (is_gimple_call(statement)) {
    return gimple_call_internal_p(statement) && startswith(internal_fn_name(gimple_call_internal_fn(statement)), "UBSAN_");
  }
  if (!is_gimple_assign(statement) || TREE_CODE(gimple_assign_lhs(statement)) != SSA_NAME) return false;
  imm_use_iterator uses;
  use_operand_p use;
  FOR_EACH_IMM_USE_FAST(use, uses, gimple_assign_lhs(statement)) {
    if (!only_checks_address(USE_STMT(use))) return false;
  }
  return true;
}

// Finds out whether a value may come from outside the present call.
class Tracer {
 public:
  explicit Tracer(function *body) : body_(body) {}

  bool may_be_kept(tree value) {
    if (is_gimple_min_invariant(value) || TREE_CODE(value) == CONSTRUCTOR) return false;
    const tree base = get_base_address(value);
    if (!seen_.insert(base).second) return false;
    if (TREE_CODE(base) != SSA_NAME) return !VAR_P(base) || is_global_var(base) || may_hold_kept(base);
    if (SSA_NAME_IS_DEFAULT_DEF(base)) return !VAR_P(SSA_NAME_VAR(base));
    return may_yield_kept(SSA_NAME_DEF_STMT(base));
  }

 private:
  bool may_yield_kept(gimple *statement) {
    if (const auto *const phi = dyn_cast<gphi *>(statement)) {
      for (unsigned nth = 0; nth < gimple_phi_num_args(phi); ++nth) {
        if (may_be_kept(gimple_phi_arg_def(phi, nth))) return true;
      }
      return false;
    }
    if (!is_gimple_assign(statement)) return true;
    for (unsigned nth = 1; nth < gimple_num_ops(statement); ++nth) {
      if (may_be_kept(gimple_op(statement, nth))) return true;
    }
    return false;
  }

  // For a local variable that lives in memory, such as a small table.
  bool may_hold_kept(tree variable) {
    return any_statement(body_, [&](gimple *statement) {
      auto_bitmap exposed;
      gimple_ior_addresses_taken(exposed, statement);
      if (bitmap_bit_p(exposed, DECL_UID(variable)) && !only_checks_address(statement)) return true;
      if (is_a<gasm *>(statement)) return true;
      const tree target = gimple_get_lhs(statement);
      return target && get_base_address(target) == variable && may_yield_kept(statement);
    });
  }

  function *const body_;
  std::set<tree> seen_;
};

}  // namespace

bool may_jump_to_kept_label(function *body) {
  Tracer tracer(body);
  return any_statement(body, [&](gimple *statement) {
    return computed_goto_p(statement) && tracer.may_be_kept(gimple_goto_dest(statement));
  });
}

}  // namespace holdfast::pass
