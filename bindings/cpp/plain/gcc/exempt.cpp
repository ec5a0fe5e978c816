// Functions that a section must not run as twins. They are kept out of their callers, before any inlining.
#include "pass.hpp"

#include <cfghooks.h>
#include <diagnostic.h>
#include <gimple-iterator.h>
#include <tree-cfg.h>
#include <varasm.h>

namespace holdfast::pass {
namespace {

constexpr char exempted_attribute[] = "holdfast exempted";
constexpr char allocator_state_attribute[] = "holdfast allocator state";

// As `__attribute__((noipa))` does.
void hide_from_callers(tree function) {
  DECL_UNINLINABLE(function) = true;
  for (const char *name : {"noipa", "noinline", "noclone", "no_icf", exempted_attribute}) add_attribute(function, name);
}

void keep_from_folding(tree function) {
  gasm *const mark = gimple_build_asm_vec(policy::pure_instruction, nullptr, nullptr, nullptr, nullptr);
  gimple_asm_set_volatile(mark, true);
  push_cfun(DECL_STRUCT_FUNCTION(function));
  gsi_insert_on_edge_immediate(single_succ_edge(ENTRY_BLOCK_PTR_FOR_FN(cfun)), mark);
  pop_cfun();
}

// Link-time optimisation replaces a declaration with the definition, which need not be marked. So the call itself
// takes the mark, and goes through a pointer that the inliner cannot follow.
void pin_pure_call(gcall *call) {
  const tree address = gimple_call_fn(call), hidden = create_tmp_reg(TREE_TYPE(address));
  const auto operand = [](const char *constraint, tree value) {
    vec<tree, va_gc> *list = nullptr;
    vec_safe_push(list, build_tree_list(build_tree_list(NULL_TREE, build_string(strlen(constraint) + 1, constraint)), value));
    return list;
  };
  gimple_stmt_iterator at = gsi_for_stmt(call);
  gsi_insert_before(&at, gimple_build_asm_vec("", operand("0", address), operand("=r", hidden), nullptr, nullptr), GSI_SAME_STMT);
  const tree type = build_variant_type_copy(gimple_call_fntype(call));
  TYPE_ATTRIBUTES(type) = tree_cons(get_identifier(pure_attribute), NULL_TREE, TYPE_ATTRIBUTES(type));
  if (const tree object = lookup_attribute(object_attribute, DECL_ATTRIBUTES(gimple_call_fndecl(call)))) {
    TYPE_ATTRIBUTES(type) = tree_cons(TREE_PURPOSE(object), TREE_VALUE(object), TYPE_ATTRIBUTES(type));
  }
  gimple_call_set_nothrow(call, gimple_call_nothrow_p(call));
  gimple_call_set_fntype(call, type);
  gimple_call_set_fn(call, hidden);
}

void pin_pure_calls(cgraph_node *caller) {
  std::vector<gcall *> calls;
  for (const cgraph_edge *edge = caller->callees; edge; edge = edge->next_callee) {
    if (!edge->callee->definition && is_marked_pure(edge->callee->decl)) calls.push_back(edge->call_stmt);
  }
  if (calls.empty()) return;
  push_cfun(DECL_STRUCT_FUNCTION(caller->decl));
  for (gcall *const call : calls) pin_pure_call(call);
  cgraph_edge::rebuild_edges();
  pop_cfun();
}

bool is_named(tree decl, const char *name) { return DECL_ARTIFICIAL(decl) && DECL_NAME(decl) && id_equal(DECL_NAME(decl), name); }

// Turns `call` into `if (!guard) call`.
void skip_once_guard_is_set(gcall *call, tree guard) {
  gimple_stmt_iterator at = gsi_for_stmt(call);
  const tree is_set = create_tmp_var(TREE_TYPE(guard));
  gcond *const test = gimple_build_cond(EQ_EXPR, is_set, build_zero_cst(TREE_TYPE(guard)), NULL_TREE, NULL_TREE);
  gsi_insert_before(&at, gimple_build_assign(is_set, guard), GSI_SAME_STMT);
  gsi_insert_before(&at, test, GSI_SAME_STMT);
  const edge to_call = split_block(gimple_bb(test), test);
  const edge from_call = split_block(to_call->dest, call);
  to_call->flags = EDGE_TRUE_VALUE;
  make_edge(to_call->src, from_call->dest, EDGE_FALSE_VALUE);
}

// The inliner would have brought the initialiser's first test to its callers, so we do.
void test_guard_in_callers(cgraph_node *initialiser, tree guard) {
  std::vector<std::pair<tree, gcall *>> calls;
  const auto collect = [](cgraph_node *name, void *list) {
    if (!decl_binds_to_current_def_p(name->decl)) return false;
    for (cgraph_edge *edge = name->callers; edge; edge = edge->next_caller) {
      static_cast<decltype(calls) *>(list)->emplace_back(edge->caller->decl, edge->call_stmt);
    }
    return false;
  };
  initialiser->call_for_symbol_and_aliases(collect, &calls, true);
  for (const auto &[caller, call] : calls) {
    push_cfun(DECL_STRUCT_FUNCTION(caller));
    if (!gimple_in_ssa_p(cfun) && !stmt_ends_bb_p(call)) {
      skip_once_guard_is_set(call, guard);
      cgraph_edge::rebuild_edges();
    }
    pop_cfun();
  }
}

// One function initialises all the thread-local variables of a file, at the first use of any. Undoing it would also
// wipe those that the section knows nothing of, such as the log of a HOLDFAST_PURE function. So it runs for good.
void exempt_thread_local_initialiser(cgraph_node *initialiser) {
  add_attribute(initialiser->decl, pure_attribute);
  hide_from_callers(initialiser->decl);
  ipa_ref *reference;
  for (unsigned nth = 0; initialiser->iterate_reference(nth, reference); ++nth) {
    if (is_thread_local_guard(reference->referred->decl)) return test_guard_in_callers(initialiser, reference->referred->decl);
  }
}

bool has_name_of_allocator(cgraph_node *function, void *) {
  return TREE_PUBLIC(function->decl) && policy::is_allocator(link_name(function->decl));
}

// A number that an allocator only reads is a setting. Through anything else it may change its heap.
bool may_be_state(const ipa_ref *reference) {
  const tree used = reference->referred->decl;
  if (!VAR_P(used) || TREE_READONLY(used) || DECL_ARTIFICIAL(used)) return false;
  return reference->use != IPA_REF_LOAD || !is_number(TREE_TYPE(used));
}

// An allocator's inner functions have twins, or are inlined into twins. So we mark the variables that it can reach, and
// twins refuse those. By then it does not matter which function a statement came from.
void mark_state_of_allocator(cgraph_node *allocator) {
  std::set<symtab_node *> seen;
  for (std::vector<symtab_node *> pending{allocator}; !pending.empty();) {
    symtab_node *const node = pending.back();
    pending.pop_back();
    // That function names all the thread-local variables of the file, whoever uses them.
    if (!seen.insert(node).second || is_named(node->decl, "__tls_init")) continue;
    ipa_ref *reference;
    for (unsigned nth = 0; node->iterate_reference(nth, reference); ++nth) {
      const tree used = reference->referred->decl;
      if (may_be_state(reference) && !belongs_to_allocator(used)) add_attribute(used, allocator_state_attribute);
      pending.push_back(reference->referred);
    }
    const auto *const function = dyn_cast<cgraph_node *>(node);
    for (cgraph_edge *call = function ? function->callees : nullptr; call; call = call->next_callee) pending.push_back(call->callee);
  }
}

}  // namespace

bool belongs_to_allocator(tree variable) {
  return VAR_P(variable) && lookup_attribute(allocator_state_attribute, DECL_ATTRIBUTES(variable));
}

bool is_allocator(tree function) {
  return cgraph_node::get(function)->call_for_symbol_and_aliases(has_name_of_allocator, nullptr, true);
}

void exempt_functions() {
  // That was done when each file was compiled, and the bodies are not loaded now.
  if (in_lto_p) return;
  cgraph_node *node;
  FOR_EACH_FUNCTION(node) {
    if (is_pure_with_object(node->decl)) examine_pure_object(node->decl);
  }
  FOR_EACH_DEFINED_FUNCTION(node) {
    if (is_allocator(node->decl)) {
      hide_from_callers(node->decl);
      mark_state_of_allocator(node);
    }
    if (is_named(node->decl, "__tls_init")) exempt_thread_local_initialiser(node);
    if (!node->has_gimple_body_p()) continue;
    if (is_marked_pure(node->decl) && node->get_fun()->coroutine_component) stop_build(node->decl, policy::objection_to_pure_coroutine);
    if (is_marked_pure(node->decl)) keep_from_folding(node->decl);
    if (flag_generate_lto) pin_pure_calls(node);
    examine_static_initialisers(node);
    mark_copies_of_pointers(node);
  }
}

void require_exempted(tree function) {
  if (!in_lto_p || !is_allocator(function) || lookup_attribute(exempted_attribute, DECL_ATTRIBUTES(function))) return;
  error_at(DECL_SOURCE_LOCATION(function), "holdfast: %qD may have been inlined into sections; compile its file with the flags "
           "of holdfast-plain, or without %<-flto%>", function);
}

bool is_thread_local_guard(tree variable) { return VAR_P(variable) && is_named(variable, "__tls_guard"); }

bool calls_pure(const gcall *call) {
  const tree callee = gimple_call_fndecl(call);
  // The optimiser has made a virtual call direct, to a destructor that we have not examined. Its own file has.
  if (callee && is_pure_with_object(callee) && !object_bytes(DECL_ATTRIBUTES(callee))) return false;
  return (callee && is_marked_pure(callee)) || lookup_attribute(pure_attribute, TYPE_ATTRIBUTES(gimple_call_fntype(call)));
}

}  // namespace holdfast::pass
