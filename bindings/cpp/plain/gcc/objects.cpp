// Finds what ../policy/rules.hpp asks about a HOLDFAST_PURE constructor or destructor.
#include "pass.hpp"

// Only for its macros: the plugin is also loaded into compilers that lack the C++ front end's functions.
#include <cp/cp-tree.h>
#include <calls.h>

namespace holdfast::pass {
namespace {

enum class Work { construction, destruction };

bool needs_no_arguments(tree method) {
  const tree first = TREE_CHAIN(TYPE_ARG_TYPES(TREE_TYPE(method)));
  return !first || first == void_list_node || TREE_PURPOSE(first);
}

// GCC makes variants of each constructor and destructor, and only those have bodies.
tree as_written(tree function) { return DECL_ORIGIN(function); }

bool does(tree function, Work work) {
  if (TREE_CODE(function) != FUNCTION_DECL) return false;
  if (work == Work::destruction) return DECL_CXX_DESTRUCTOR_P(function);
  // Any other constructor runs only because the author calls it.
  return DECL_CXX_CONSTRUCTOR_P(function) && needs_no_arguments(as_written(function));
}

// GCC takes an implicit constructor for `constexpr` whatever its members' initialisers do, so we look at the bodies too.
bool only_computes(tree function, std::set<tree> &seen) {
  if (!seen.insert(function).second || is_marked_pure(function) || fndecl_built_in_p(function, BUILT_IN_MEMSET)) return true;
  if (!DECL_DECLARED_CONSTEXPR_P(function) && !(flags_from_decl_or_type(function) & ECF_CONST)) return false;
  cgraph_node *node = cgraph_node::get(function);
  if (!node) return true;
  node = node->ultimate_alias_target();
  ipa_ref *reference;
  for (unsigned nth = 0; node->iterate_reference(nth, reference); ++nth) {
    if (VAR_P(reference->referred->decl) && !TREE_READONLY(reference->referred->decl)) return false;
  }
  for (const cgraph_edge *call = node->callees; call; call = call->next_callee) {
    if (!only_computes(call->callee->decl, seen)) return false;
  }
  return !node->indirect_calls;
}

// Whether its own body can be run in each try.
bool is_harmless(tree function, Work work) {
  if (is_marked_pure(as_written(function))) return true;
  if (work == Work::destruction) return DECL_DEFAULTED_IN_CLASS_P(as_written(function));
  std::set<tree> seen;
  return only_computes(function, seen);
}

bool has_harmless_parts(tree type, Work work);

bool is_harmless_part(tree type, Work work) {
  while (TREE_CODE(type) == ARRAY_TYPE) type = TREE_TYPE(type);
  type = TYPE_MAIN_VARIANT(type);
  if (!CLASS_TYPE_P(type)) return true;
  const bool runs_code = work == Work::construction ? TYPE_HAS_COMPLEX_DFLT(type) : TYPE_HAS_NONTRIVIAL_DESTRUCTOR(type);
  if (!runs_code) return true;
  for (tree member = TYPE_FIELDS(type); member; member = DECL_CHAIN(member)) {
    const tree function = STRIP_TEMPLATE(member);
    if (does(function, work) && !is_harmless(function, work)) return false;
  }
  return has_harmless_parts(type, work);
}

bool has_harmless_parts(tree type, Work work) {
  if (TREE_CODE(type) == UNION_TYPE) return true;
  tree base;
  for (unsigned nth = 0; TYPE_BINFO(type) && BINFO_BASE_ITERATE(TYPE_BINFO(type), nth, base); ++nth) {
    if (!is_harmless_part(BINFO_TYPE(base), work)) return false;
  }
  for (tree field = TYPE_FIELDS(type); field; field = DECL_CHAIN(field)) {
    if (TREE_CODE(field) == FIELD_DECL && !DECL_FIELD_IS_BASE(field) && !is_harmless_part(TREE_TYPE(field), work)) return false;
  }
  return true;
}

// Less than its size, if it ends in padding. Another object's fields may lie there.
HOST_WIDE_INT bytes_in_use(tree type) {
  HOST_WIDE_INT bits = 0;
  for (tree field = TYPE_FIELDS(type); field; field = DECL_CHAIN(field)) {
    if (TREE_CODE(field) != FIELD_DECL || !DECL_SIZE(field) || integer_zerop(DECL_SIZE(field))) continue;
    bits = MAX(bits, int_bit_position(field) + tree_to_shwi(DECL_SIZE(field)));
  }
  return CEIL(bits, 8);
}

}  // namespace

void examine_pure_object(tree function) {
  const tree type = DECL_CONTEXT(function);
  const bool is_generated_copy = DECL_CXX_CONSTRUCTOR_P(function) && DECL_DEFAULTED_FN(as_written(function)) && !does(function, Work::construction);
  policy::PureObject facts{};
  facts.is_constructor = DECL_CXX_CONSTRUCTOR_P(function);
  facts.has_virtual_base = CLASSTYPE_VBASECLASSES(type);
  facts.copies_members = is_generated_copy && (TYPE_HAS_COMPLEX_COPY_CTOR(type) || TYPE_HAS_COMPLEX_MOVE_CTOR(type));
  facts.has_harmless_parts = has_harmless_parts(type, facts.is_constructor ? Work::construction : Work::destruction);
  stop_build(function, policy::objection_to(facts));
  const tree bytes = build_tree_list(NULL_TREE, build_int_cst(long_unsigned_type_node, bytes_in_use(type)));
  DECL_ATTRIBUTES(function) = tree_cons(get_identifier(object_attribute), bytes, DECL_ATTRIBUTES(function));
}

}  // namespace holdfast::pass
