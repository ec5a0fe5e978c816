// Marks the functions that may change an owner (see ../abi.hpp), since nothing is left of them once they are inlined.
#include "pass.hpp"

// Only for its macros: the plugin is also loaded into compilers that lack the C++ front end's functions.
#include <cp/cp-tree.h>
#include <gimple-iterator.h>
#include <langhooks.h>

#include "../abi.hpp"

namespace holdfast::pass {
namespace {

constexpr char mark_text[] = "# holdfast owner";

bool is_move_of(tree function, tree type) {
  const tree parameters = TREE_CHAIN(TYPE_ARG_TYPES(TREE_TYPE(function)));
  const tree source = parameters ? TREE_VALUE(parameters) : void_type_node;
  return TYPE_REF_P(source) && TYPE_REF_IS_RVALUE(source) && TYPE_MAIN_VARIANT(TREE_TYPE(source)) == type;
}

const std::vector<std::size_t> &owners_in(tree type) {
  static std::map<unsigned, std::vector<std::size_t>> by_type;
  const auto [entry, is_new] = by_type.try_emplace(TYPE_UID(type));
  if (!is_new || !NON_UNION_CLASS_TYPE_P(type) || TYPE_READONLY(type) || int_size_in_bytes(type) <= 0) return entry->second;
  type = TYPE_MAIN_VARIANT(type);
  if (!TYPE_NAME(type) || !DECL_P(TYPE_NAME(type)) || !TYPE_IDENTIFIER(type)) return entry->second;
  policy::Class facts{};
  facts.name = IDENTIFIER_POINTER(TYPE_IDENTIFIER(type));
  facts.is_from_system_header = DECL_IN_SYSTEM_HEADER(TYPE_NAME(type));
  facts.size = int_size_in_bytes(type);
  for (tree member = TYPE_FIELDS(type); member; member = DECL_CHAIN(member)) {
    if (DECL_ARTIFICIAL(member)) continue;
    if (TREE_CODE(member) == FIELD_DECL && TYPE_PTR_P(TREE_TYPE(member))) facts.pointers.push_back(int_byte_position(member));
    if (TREE_CODE(member) != FUNCTION_DECL || !DECL_LANG_SPECIFIC(member) || DECL_DEFAULTED_FN(member) || DECL_DELETED_FN(member)) continue;
    facts.has_own_destructor |= DECL_CXX_DESTRUCTOR_P(member);
    facts.has_own_move |= DECL_CXX_CONSTRUCTOR_P(member) && is_move_of(member, type);
  }
  return entry->second = policy::owners_in(facts);
}

void add_mark(tree object, std::size_t offset, holdfast_plain_owner_event event) {
  const tree start = create_tmp_reg(TREE_TYPE(object)), owner = create_tmp_reg(build_pointer_type(ptr_type_node));
  vec<tree, va_gc> *inputs = nullptr;
  vec_safe_push(inputs, build_tree_list(build_tree_list(NULL_TREE, build_string(2, "X")), owner));
  vec_safe_push(inputs, build_tree_list(build_tree_list(NULL_TREE, build_string(2, "X")), build_int_cst(long_unsigned_type_node, event)));
  gasm *const mark = gimple_build_asm_vec(mark_text, inputs, nullptr, nullptr, nullptr);
  gimple_asm_set_volatile(mark, true);
  gimple_seq all = nullptr;
  gimple_seq_add_stmt(&all, gimple_build_assign(start, object));
  gimple_seq_add_stmt(&all, gimple_build_assign(owner, POINTER_PLUS_EXPR, start, size_int(offset)));
  gimple_seq_add_stmt(&all, mark);
  gsi_insert_seq_on_edge_immediate(single_succ_edge(ENTRY_BLOCK_PTR_FOR_FN(cfun)), all);
}

}  // namespace

void mark_owners(cgraph_node *function) {
  const tree decl = function->decl;
  if (!lang_GNU_CXX() || !DECL_ARGUMENTS(decl) || !function->get_fun()->cfg || gimple_in_ssa_p(function->get_fun())) return;
  const bool is_member = TREE_CODE(TREE_TYPE(decl)) == METHOD_TYPE && !owners_in(TREE_TYPE(TREE_TYPE(DECL_ARGUMENTS(decl)))).empty();
  if (!is_member && !(DECL_NAME(decl) && id_equal(DECL_NAME(decl), "swap"))) return;
  push_cfun(function->get_fun());
  for (tree parameter = DECL_ARGUMENTS(decl); parameter; parameter = DECL_CHAIN(parameter)) {
    const bool is_this = is_member && parameter == DECL_ARGUMENTS(decl);
    if (!is_this && !TYPE_REF_P(TREE_TYPE(parameter))) continue;
    auto event = holdfast_plain_owner_changed;
    if (is_this && DECL_CXX_CONSTRUCTOR_P(decl)) event = holdfast_plain_owner_made;
    if (is_this && DECL_CXX_DESTRUCTOR_P(decl)) event = holdfast_plain_owner_destroyed;
    for (const std::size_t offset : owners_in(TREE_TYPE(TREE_TYPE(parameter)))) add_mark(parameter, offset, event);
  }
  pop_cfun();
}

bool is_mark_of_owner(const gasm *assembly) { return strcmp(gimple_asm_string(assembly), mark_text) == 0; }

}  // namespace holdfast::pass
