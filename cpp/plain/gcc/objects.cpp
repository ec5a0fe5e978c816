// HOLDFAST_PURE constructors and destructors. The mark is a promise about what the author wrote, and to these functions the
// compiler adds work of its own. What it does to the object's bytes can be logged beforehand. Anything else stops the build.
#include "pass.hpp"

// Only for its macros: the plugin is also loaded into compilers that lack the C++ front end's functions.
#include <cp/cp-tree.h>
#include <diagnostic.h>

namespace holdfast::pass {
namespace {

enum class Work { construction, destruction };

bool needs_no_arguments(tree method) {
  const tree first = TREE_CHAIN(TYPE_ARG_TYPES(TREE_TYPE(method)));
  return !first || first == void_list_node || TREE_PURPOSE(first);
}

bool does(tree function, Work work) {
  if (TREE_CODE(function) != FUNCTION_DECL || DECL_CLONED_FUNCTION_P(function)) return false;
  // Any other constructor runs only because the author calls it.
  return work == Work::construction ? DECL_CXX_CONSTRUCTOR_P(function) && needs_no_arguments(function) : DECL_CXX_DESTRUCTOR_P(function);
}

// Whether its own body, leaving aside its bases and members, can be run in each try.
bool is_harmless(tree function, Work work) {
  if (is_marked_pure(function)) return true;
  return work == Work::construction ? DECL_DECLARED_CONSTEXPR_P(function) : DECL_DEFAULTED_IN_CLASS_P(function);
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

void refuse(tree function, const char *reason) {
  error_at(DECL_SOURCE_LOCATION(function), "holdfast: this %s cannot be pure, since %s; let it call a pure function",
           DECL_CXX_CONSTRUCTOR_P(function) ? "constructor" : "destructor", reason);
}

}  // namespace

void examine_pure_object(tree function) {
  const tree type = DECL_CONTEXT(function);
  // Only the whole object knows where those lie.
  if (CLASSTYPE_VBASECLASSES(type)) return refuse(function, "its class has a virtual base");
  if (!has_harmless_parts(type, DECL_CXX_CONSTRUCTOR_P(function) ? Work::construction : Work::destruction)) {
    return refuse(function, "it also runs that of a base or a member, which must be undone");
  }
  const tree bytes = build_tree_list(NULL_TREE, build_int_cst(long_unsigned_type_node, bytes_in_use(type)));
  DECL_ATTRIBUTES(function) = tree_cons(get_identifier(object_attribute), bytes, DECL_ATTRIBUTES(function));
}

}  // namespace holdfast::pass
