// Makes the twins, and the table by which the runtime finds them.
#include "pass.hpp"

#include <cfgloop.h>
#include <opts.h>
#include <output.h>
#include <tree-inline.h>
#include <varasm.h>

#include "../abi.hpp"

namespace holdfast::pass {
namespace {

// By the original's DECL_UID. The call graph keeps the twins from the garbage collector.
std::map<unsigned, tree> twin_by_original;
std::set<unsigned> twin_uids;
// The table's entries, in assembly.
std::string table;

bool is_own_twin(tree function) { return is_marked_pure(function) && !is_pure_with_object(function); }

bool needs_twin(tree function) {
  const bool is_main = TREE_PUBLIC(function) && strcmp(link_name(function), "main") == 0;
  const bool only_starts_up = DECL_ARTIFICIAL(function) && (DECL_STATIC_CONSTRUCTOR(function) || DECL_STATIC_DESTRUCTOR(function));
  return !is_main && !only_starts_up && !is_allocator(function);
}

// A section that calls any other function throws Invalid. A static table of labels, or a label's address
// that is kept between calls, would lead from the twin back into the original.
bool can_have_twin(function *body) {
  if (copy_forbidden(body) || may_jump_to_kept_label(body)) return false;
  return !body->calls_setjmp && !lookup_attribute("naked", DECL_ATTRIBUTES(body->decl));
}

// A twin's accesses become calls, so vectors and unrolling would only make it larger. Without the vectoriser there
// are no masked accesses, gathers or scatters either, but for those that the program spells out.
tree options_for_twin() {
  gcc_options options = global_options;
  options.x_flag_tree_loop_vectorize = false;
  options.x_flag_tree_slp_vectorize = false;
  options.x_flag_tree_loop_if_convert = false;
  options.x_flag_tree_parallelize_loops = 1;
  options.x_flag_unroll_loops = false;
  options.x_flag_peel_loops = false;
  options.x_flag_unswitch_loops = false;
  options.x_flag_ivopts = false;
  // These would add accesses that the program does not make: conflicts, or a write in a read-only section.
  options.x_flag_store_data_races = false;
  options.x_flag_hoist_adjacent_loads = false;
  // This turns a loop of assignments into a `memcpy`, which does not say which words are pointers.
  if (stores_pointers_in_a_loop(cfun)) options.x_flag_tree_loop_distribute_patterns = false;
  // Nor do the stores of numbers that this makes of a pointer and its neighbours.
  options.x_flag_store_merging = false;
  // This turns comparisons of strings into intrinsics, which have no address to look up.
  options.x_flag_optimize_strlen = false;
  // What these find out about a twin is no longer true once it is instrumented.
  options.x_flag_ipa_pure_const = false;
  options.x_flag_ipa_modref = false;
  // GCC would analyse the new function for this between two others, when its state is not fit for that, and crash.
  options.x_flag_ipa_cp = false;
  return build_optimization_node(&options, &global_options_set);
}

// `#pragma omp simd` overrides the options.
void forget_simd_pragmas(function *body) {
  body->has_force_vectorize_loops = false;
  if (!loops_for_fn(body)) return;
  for (class loop *loop : loops_list(body, 0)) loop->force_vectorize = false;
}

// An ordinary function of this file's own, whatever the original is to the linker and the optimiser.
tree declare_twin(tree original) {
  const tree twin = copy_node(original);
  DECL_NAME(twin) = clone_function_name(original, "twin");
  SET_DECL_ASSEMBLER_NAME(twin, DECL_NAME(twin));
  SET_DECL_RTL(twin, nullptr);
  TREE_PUBLIC(twin) = false;
  DECL_EXTERNAL(twin) = false;
  DECL_COMDAT(twin) = false;
  DECL_WEAK(twin) = false;
  DECL_VISIBILITY(twin) = VISIBILITY_DEFAULT;
  DECL_VISIBILITY_SPECIFIED(twin) = false;
  DECL_VIRTUAL_P(twin) = false;
  DECL_STATIC_CONSTRUCTOR(twin) = false;
  DECL_STATIC_DESTRUCTOR(twin) = false;
  TREE_READONLY(twin) = false;
  DECL_PURE_P(twin) = false;
  DECL_LOOPING_CONST_OR_PURE_P(twin) = false;
  set_decl_built_in_function(twin, NOT_BUILT_IN, 0);
  return twin;
}

// Not by create_version_clone_with_body. That obeys `noclone`, which is meant for the optimiser, and it analyses the
// copy by way of the call graph's edges, some of which are stale once inlining is done.
cgraph_node *copy_function(cgraph_node *original) {
  const tree twin = declare_twin(original->decl);
  cgraph_node *const copy = original->create_version_clone(twin, vNULL, nullptr);
  // It would share the original's record of the registers that it leaves alone, which callers then rely on.
  copy->rtl = nullptr;
  tree_function_versioning(original->decl, twin, nullptr, nullptr, false, nullptr, nullptr);
  push_cfun(DECL_STRUCT_FUNCTION(twin));
  cgraph_edge::rebuild_edges();
  pop_cfun();
  return copy;
}

// Every object file that has an inline function has its twin, and the linker keeps one of each. The twin has a
// group of its own, because the original that is kept may come from a file that was built without the pass.
void share_between_files(cgraph_node *twin) {
  TREE_PUBLIC(twin->decl) = true;
  DECL_COMDAT(twin->decl) = true;
  DECL_VISIBILITY(twin->decl) = VISIBILITY_HIDDEN;
  DECL_VISIBILITY_SPECIFIED(twin->decl) = true;
  make_decl_one_only(twin->decl, DECL_ASSEMBLER_NAME(twin->decl));
}

bool is_shared_between_files(tree function) { return TREE_PUBLIC(function) && DECL_COMDAT(function); }

// To GCC an indirect function is an alias of its resolver, but a call to it reaches whatever the resolver picks.
bool leads_to_indirect_function(cgraph_node *name) {
  return name->ifunc_resolver || (name->alias && name->analyzed && leads_to_indirect_function(name->get_alias_target()));
}

void add_entry(const std::string &original, const std::string &twin) { table += "\t.quad\t" + original + ", " + twin + "\n"; }

// `twin` is null for a function that is its own.
void list_in_table(cgraph_node *original, tree twin) {
  const auto is_reachable = [](cgraph_node *name, void *) { return TREE_PUBLIC(name->decl) || name->address_taken; };
  if (!original->call_for_symbol_and_aliases(is_reachable, nullptr, true)) return;

  if (original->get_comdat_group()) {
    // All copies are alike, so our twin serves whichever one the linker keeps.
    const auto add = [](cgraph_node *name, void *twin) {
      if (leads_to_indirect_function(name)) return false;
      if (TREE_PUBLIC(name->decl)) add_entry(link_name(name->decl), link_name(twin ? static_cast<tree>(twin) : name->decl));
      return false;
    };
    original->call_for_symbol_and_aliases(add, twin, true);
    return;
  }
  // The name may come to mean another function: a strong one over our weak one, or one in another library.
  const std::string here = ".Lholdfast_original" + std::to_string(original->get_uid());
  table += "\t.set\t" + here + ", " + link_name(original->decl) + "\n";
  add_entry(here, twin ? link_name(twin) : here);
}

}  // namespace

void make_twin(tree original) {
  cgraph_node *const node = cgraph_node::get(original);
  if (is_own_twin(original)) return list_in_table(node, NULL_TREE);
  if (!needs_twin(original)) return;
  if (!can_have_twin(cfun)) return policy::note_lack_of_twin(link_name(original));

  cgraph_node *const copy = copy_function(node);
  const tree twin = copy->decl;
  DECL_FUNCTION_SPECIFIC_OPTIMIZATION(twin) = options_for_twin();
  forget_simd_pragmas(DECL_STRUCT_FUNCTION(twin));
  if (is_shared_between_files(original)) share_between_files(copy);
  cgraph_node::add_new_function(twin, true);

  twin_by_original[DECL_UID(original)] = twin;
  twin_uids.insert(DECL_UID(twin));
  list_in_table(node, twin);
}

bool is_twin(tree function) { return twin_uids.count(DECL_UID(function)); }

tree local_twin(tree callee) {
  cgraph_node *const node = cgraph_node::get(callee);
  if (!node || leads_to_indirect_function(node) || node->weakref) return NULL_TREE;
  if (TREE_PUBLIC(callee) && !DECL_COMDAT(callee) && !decl_binds_to_current_def_p(callee)) return NULL_TREE;
  const tree target = node->ultimate_alias_target()->decl;
  if (is_own_twin(target)) return callee;
  const auto found = twin_by_original.find(DECL_UID(target));
  return found == twin_by_original.end() ? NULL_TREE : found->second;
}

void write_twin_table() {
  if (table.empty()) return;
  fputs("\t.globl\t" HOLDFAST_MODULE_SYMBOL "\n\t.hidden\t" HOLDFAST_MODULE_SYMBOL "\n", asm_out_file);
  // R: keep it under --gc-sections.
  fputs("\t.pushsection\t" HOLDFAST_TWINS_SECTION ",\"awR\",@progbits\n\t.balign\t8\n", asm_out_file);
  fputs(table.c_str(), asm_out_file);
  fputs("\t.popsection\n", asm_out_file);
}

}  // namespace holdfast::pass
