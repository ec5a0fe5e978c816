// Rewrites a twin, just before code generation. Only three kinds of statement touch memory: assignments, calls and
// assembly. Each is either made to go through the runtime, or known to be harmless, or refused when it is reached.
#include "pass.hpp"

#include <builtins.h>
#include <calls.h>
#include <cfgloop.h>
#include <fold-const.h>
#include <gimple-iterator.h>
#include <gimple-walk.h>
#include <gimplify-me.h>
#include <gimplify.h>
#include <internal-fn.h>
#include <tree-cfg.h>
#include <tree-cfgcleanup.h>
#include <tree-dfa.h>
#include <tree-eh.h>
#include <tree-into-ssa.h>
#include <tree-pass.h>
#include <tree-ssa-address.h>
#include <varasm.h>

#include "../abi.hpp"

namespace holdfast::pass {
namespace {

// ---- Building statements ----

// The declarations of the functions in ../abi.hpp that have been needed so far, as a list by name.
tree runtime_functions;
tree personality;

tree unsigned_of(unsigned bits) { return build_nonstandard_integer_type(bits, true); }
tree size_constant(HOST_WIDE_INT size) { return build_int_cst(long_unsigned_type_node, size); }
tree text_constant(const char *text) { return build_string_literal(strlen(text) + 1, text); }

tree runtime_function(const std::string &name, tree result, vec<tree> &parameters) {
  const tree identifier = get_identifier(("holdfast_plain_" + name).c_str());
  if (const tree known = purpose_member(identifier, runtime_functions)) return TREE_VALUE(known);
  const tree type = build_function_type_array(result, parameters.length(), parameters.address());
  const tree declaration = build_fn_decl(IDENTIFIER_POINTER(identifier), type);
  SET_DECL_ASSEMBLER_NAME(declaration, identifier);
  runtime_functions = tree_cons(identifier, declaration, runtime_functions);
  return declaration;
}

tree new_temporary(tree type) {
  const tree temporary = create_tmp_var_raw(TYPE_MAIN_VARIANT(type));
  TREE_ADDRESSABLE(temporary) = true;
  gimple_add_tmp_var(temporary);
  return temporary;
}

constexpr char pointers_attribute[] = "holdfast pointers";

using policy::PointerRows;
using policy::Precaution;

tree field_named(tree type, const char *name) {
  for (tree field = RECORD_OR_UNION_TYPE_P(type) ? TYPE_FIELDS(type) : NULL_TREE; field; field = DECL_CHAIN(field)) {
    if (TREE_CODE(field) == FIELD_DECL && DECL_NAME(field) && id_equal(DECL_NAME(field), name)) return field;
  }
  return NULL_TREE;
}

PointerRows pointers_in(tree type) {
  if (POINTER_TYPE_P(type)) return {{0, 0, 1}};
  PointerRows rows;
  if (const tree flag = field_named(type, "_M_engaged"), value = field_named(type, "_M_payload"); flag && value) {
    if (const tree held = field_named(TREE_TYPE(value), "_M_value")) policy::add_alternative(rows, pointers_in(TREE_TYPE(held)), int_byte_position(flag), true);
  } else if (tree index = field_named(type, "_M_index"), rest = field_named(type, "_M_u"); index && rest) {
    for (int nth = 0; const tree first = field_named(TREE_TYPE(rest), "_M_first"); ++nth) {
      policy::add_alternative(rows, pointers_in(TREE_TYPE(first)), int_byte_position(index), nth);
      rest = field_named(TREE_TYPE(rest), "_M_rest");
    }
  } else if (RECORD_OR_UNION_TYPE_P(type)) {
    for (tree field = TYPE_FIELDS(type); field; field = DECL_CHAIN(field)) {
      if (TREE_CODE(field) != FIELD_DECL || !tree_fits_shwi_p(byte_position(field))) continue;
      const bool is_wide = TREE_CODE(type) == RECORD_TYPE && TREE_CODE(TREE_TYPE(field)) == INTEGER_TYPE && TYPE_PRECISION(TREE_TYPE(field)) == 64;
      policy::add_part(rows, is_wide ? policy::wide_number() : pointers_in(TREE_TYPE(field)), int_byte_position(field));
    }
    for (auto &row : rows) {
      if (TREE_CODE(type) != RECORD_TYPE) row.kind = row.unsure;
    }
  } else if (TREE_CODE(type) == ARRAY_TYPE && int_size_in_bytes(type) > 0 && int_size_in_bytes(TREE_TYPE(type)) > 0) {
    const std::size_t stride = int_size_in_bytes(TREE_TYPE(type));
    return policy::pointers_in_array(pointers_in(TREE_TYPE(type)), stride, int_size_in_bytes(type) / stride);
  }
  return rows;
}

// The type of what `to` stores. A class whose padding another may use is assigned as an array of bytes that ends with its last field.
// The reference still names the class, but so may one to a member that really is such an array. That is shorter.
tree stored_type(tree to) {
  const tree type = TREE_TYPE(to);
  if (TREE_CODE(to) != MEM_REF || TREE_CODE(type) != ARRAY_TYPE || int_size_in_bytes(TREE_TYPE(type)) != 1) return type;
  const tree named = TREE_TYPE(TREE_TYPE(TREE_OPERAND(to, 1)));
  if (TREE_CODE(named) != RECORD_TYPE || int_size_in_bytes(named) <= int_size_in_bytes(type)) return type;
  for (tree field = TYPE_FIELDS(named); field; field = DECL_CHAIN(field)) {
    if (TREE_CODE(field) != FIELD_DECL || !DECL_SIZE(field) || !tree_fits_shwi_p(DECL_SIZE(field))) continue;
    if (int_bit_position(field) + tree_to_shwi(DECL_SIZE(field)) > 8 * int_size_in_bytes(type)) return type;
  }
  return named;
}

// Only what is reached through a pointer can be in the space.
bool is_indirect(tree operand) {
  const tree base = operand ? get_base_address(operand) : NULL_TREE;
  return base && (TREE_CODE(base) == MEM_REF || TREE_CODE(base) == TARGET_MEM_REF);
}

// GCC makes such an assignment of a `memcpy` whose length it knows.
bool stores_mere_bytes(tree to) {
  const tree base = get_base_address(to);
  return TREE_CODE(base) == MEM_REF && TYPE_REF_CAN_ALIAS_ALL(TREE_TYPE(TREE_OPERAND(base, 1)));
}

// Adds statements in front of a given one.
class Builder {
 public:
  explicit Builder(gimple *statement) : at_(gsi_for_stmt(statement)), location_(gimple_location(statement)) {}

  void add(gimple *statement) {
    gimple_set_location(statement, location_);
    gsi_insert_before(&at_, statement, GSI_SAME_STMT);
  }
  tree evaluate(tree expression) {
    return force_gimple_operand_gsi(&at_, unshare_expr(expression), true, NULL_TREE, true, GSI_SAME_STMT);
  }
  tree convert(tree type, tree value) { return evaluate(fold_convert(type, value)); }

  // The arguments' types are those of the parameters, but that any pointer will do.
  tree call(const std::string &name, tree result_type, std::initializer_list<tree> arguments) {
    auto_vec<tree> types, values;
    for (const tree argument : arguments) {
      types.safe_push(POINTER_TYPE_P(TREE_TYPE(argument)) ? ptr_type_node : TREE_TYPE(argument));
      values.safe_push(convert(types.last(), argument));
    }
    gcall *const call = gimple_build_call_vec(runtime_function(name, result_type, types), values);
    if (!VOID_TYPE_P(result_type)) gimple_call_set_lhs(call, make_ssa_name(result_type));
    add(call);
    return gimple_call_lhs(call);
  }
  void copy(tree to, tree from, HOST_WIDE_INT len) { call("copy", void_type_node, {to, from, size_constant(len)}); }
  // For a target that may be in the space.
  void copy_into(tree target, tree to, tree from, HOST_WIDE_INT len) {
    if (!is_indirect(target)) return copy(to, from, len);
    const PointerRows rows = pointers_in(stored_type(target));
    if (rows.empty() && stores_mere_bytes(target)) return copy(to, from, len);
    const tree table = rows.empty() ? null_pointer_node : build_string_literal(rows.size() * sizeof rows[0], reinterpret_cast<const char *>(rows.data()));
    call("copy_pointers", void_type_node, {to, from, size_constant(len), table, size_constant(rows.size())});
  }
  void clear(tree to, HOST_WIDE_INT len) { call("clear", void_type_node, {to, size_constant(len)}); }
  void refuse(const char *what) { call("refuse", void_type_node, {text_constant(what)}); }

  // Takes out the given statement. Nothing can be added afterwards.
  void remove() {
    gimple *const statement = gsi_stmt(at_);
    unlink_stmt_vdef(statement);
    gsi_remove(&at_, true);
    release_defs(statement);
  }

 private:
  gimple_stmt_iterator at_;
  location_t location_;
};

// ---- Places in memory ----

// With --coverage or -fprofile-generate, these count every try. Twins share them with the originals, in all threads.
bool is_coverage_counter(tree base) {
  return base && VAR_P(base) && DECL_NAME(base) && startswith(IDENTIFIER_POINTER(DECL_NAME(base)), "__gcov");
}

// Whether it may outlive a failed try. A twin's own variables cannot.
bool may_be_older(tree operand) {
  const tree base = operand ? get_base_address(operand) : NULL_TREE;
  return is_indirect(operand) || (base && VAR_P(base) && is_global_var(base));
}

// A `const` that another file defines may be set as the process starts, to a value of its own. The runtime can tell by its address.
bool is_known_constant(tree variable) {
  return TREE_READONLY(variable) && !TREE_THIS_VOLATILE(variable) && !DECL_HARD_REGISTER(variable) && decl_binds_to_current_def_p(variable);
}

// Whether the try may have changed it, which the initialiser of a static variable minds, or it may differ between
// processes, which an executor minds.
bool is_changeable_global(tree operand) {
  const tree base = get_base_address(operand);
  return base && VAR_P(base) && is_global_var(base) && !is_known_constant(base);
}

bool is_in_register(tree operand) {
  const tree base = get_base_address(operand);
  return base && VAR_P(base) && DECL_HARD_REGISTER(base);
}

// The base of a reference. Without the optimiser, even a known variable may be reached through a temporary pointer.
tree variable_behind(tree reference) {
  const tree base = get_base_address(reference);
  if (TREE_CODE(base) != MEM_REF) return base;
  tree pointer = TREE_OPERAND(base, 0);
  while (TREE_CODE(pointer) == SSA_NAME) {
    const gimple *const definition = SSA_NAME_DEF_STMT(pointer);
    if (!gimple_assign_single_p(definition) && !gimple_assign_cast_p(definition)) break;
    pointer = gimple_assign_rhs1(definition);
  }
  return TREE_CODE(pointer) == ADDR_EXPR ? TREE_OPERAND(pointer, 0) : base;
}

// The bits that a reference names.
class Place {
 public:
  explicit Place(tree reference) {
    poly_int64 bits, position;
    machine_mode mode;
    int is_unsigned, is_reversed = false, is_volatile = false;
    base_ = get_inner_reference(reference, &bits, &position, &offset_, &mode, &is_unsigned, &is_reversed, &is_volatile);
    position_ = position.to_constant();
    // The rest of a long double is padding, which a store leaves alone.
    bits_ = SCALAR_FLOAT_TYPE_P(TREE_TYPE(reference)) && mode == XFmode ? 80 : bits.to_constant();
    is_integer_ = INTEGRAL_TYPE_P(TREE_TYPE(reference)) && bits_ <= 128;
    is_ordinary_ = bits_ >= 0 && !is_reversed && ADDR_SPACE_GENERIC_P(TYPE_ADDR_SPACE(TREE_TYPE(base_))) &&
                   !(VAR_P(base_) && DECL_HARD_REGISTER(base_)) && (is_whole_bytes() || is_integer_);
  }

  bool is_ordinary() const { return is_ordinary_; }
  // Not one of the wider integers that the optimiser makes out of short copies.
  bool is_integer() const { return is_integer_; }
  HOST_WIDE_INT bits() const { return bits_; }
  HOST_WIDE_INT bytes() const { return bits_ / 8; }
  HOST_WIDE_INT first_bit() const { return position_ & 7; }
  bool is_whole_bytes() const { return first_bit() == 0 && bits_ % 8 == 0; }
  bool is_word() const { return is_whole_bytes() && bytes() <= 8 && pow2p_hwi(bytes()); }

  // A small variable may be meant for a register, and a constant has no address at all.
  bool has_address() const {
    if (TREE_CODE(base_) == MEM_REF || TREE_CODE(base_) == TARGET_MEM_REF) return true;
    return DECL_P(base_) && (is_global_var(base_) || int_size_in_bytes(TREE_TYPE(base_)) > 64);
  }

  // Of the first byte.
  tree address(Builder &builder) const {
    if (DECL_P(base_)) TREE_ADDRESSABLE(base_) = true;
    tree address = TREE_CODE(base_) == TARGET_MEM_REF ? tree_mem_ref_addr(ptr_type_node, base_) : build_fold_addr_expr(base_);
    address = builder.convert(ptr_type_node, address);
    if (offset_) address = fold_build_pointer_plus(address, offset_);
    return builder.evaluate(fold_build_pointer_plus_hwi(address, position_ >> 3));
  }

 private:
  tree base_, offset_;
  HOST_WIDE_INT position_, bits_;
  bool is_integer_, is_ordinary_;
};

// What only reads is right on local memory, and faults on the space. But a static variable's initialiser must not
// read what the try has written, nor a call its executor's variables, so the runtime hears of it.
void declare_unseen_read(gimple *statement, const char *what) {
  Builder(statement).call("before_unseen_read", void_type_node, {text_constant(what)});
}

// ---- Assignments ----

bool is_number_or_pointer(tree type) { return INTEGRAL_TYPE_P(type) || POINTER_TYPE_P(type); }

// Returns what to assign instead of `from`.
tree load(Builder &builder, tree from) {
  const Place place(from);
  const tree type = TYPE_MAIN_VARIANT(TREE_TYPE(from));
  const tree address = place.address(builder);
  if (place.is_word() && is_number_or_pointer(type)) {
    const tree word = builder.call("load" + std::to_string(place.bytes()), unsigned_of(place.bits()), {address});
    return builder.convert(type, builder.convert(build_nonstandard_integer_type(place.bits(), TYPE_UNSIGNED(type)), word));
  }
  if (place.is_integer()) {
    const tree bits = builder.call("load_bits", unsigned_of(128), {address, size_constant(place.first_bit()), size_constant(place.bits())});
    return builder.convert(type, builder.convert(build_nonstandard_integer_type(place.bits(), TYPE_UNSIGNED(type)), bits));
  }
  const tree temporary = new_temporary(type);
  builder.copy(build_fold_addr_expr(temporary), address, place.bytes());
  return temporary;
}

void store(Builder &builder, tree to, tree value) {
  const Place place(to);
  const tree type = TREE_TYPE(to);
  const tree address = place.address(builder);
  if (place.is_word() && place.bytes() == sizeof(void *) && POINTER_TYPE_P(type)) {
    builder.call("store_pointer", void_type_node, {address, builder.convert(ptr_type_node, value)});
  } else if (place.is_word() && is_number_or_pointer(type)) {
    builder.call("store" + std::to_string(place.bytes()), void_type_node, {address, builder.convert(unsigned_of(place.bits()), value)});
  } else if (place.is_integer()) {
    const tree bits = builder.convert(unsigned_of(128), value);
    builder.call("store_bits", void_type_node, {address, size_constant(place.first_bit()), size_constant(place.bits()), bits});
  } else {
    const tree temporary = new_temporary(TREE_TYPE(value));
    builder.add(gimple_build_assign(temporary, value));
    builder.copy_into(to, address, build_fold_addr_expr(temporary), MIN(place.bytes(), int_size_in_bytes(TREE_TYPE(value))));
  }
}

// A struct or an array may be too large for a copy on the stack. Returns false if one side has no address.
bool copy_in_place(Builder &builder, tree to, tree from) {
  const Place target(to);
  if (!target.has_address()) return false;
  if (TREE_CODE(from) == CONSTRUCTOR) {
    gcc_assert(CONSTRUCTOR_NELTS(from) == 0);
    builder.clear(target.address(builder), target.bytes());
    return true;
  }
  if (TREE_CODE(from) == STRING_CST) {
    const HOST_WIDE_INT len = MIN(target.bytes(), TREE_STRING_LENGTH(from));
    const tree address = target.address(builder);
    builder.copy(address, build_string_literal(len, TREE_STRING_POINTER(from)), len);
    if (len < target.bytes()) builder.clear(fold_build_pointer_plus_hwi(address, len), target.bytes() - len);
    return true;
  }
  const Place source(from);
  if (!source.has_address()) return false;
  // A base class may be shorter than its type, with another's fields in the padding.
  builder.copy_into(to, target.address(builder), source.address(builder), MIN(target.bytes(), source.bytes()));
  return true;
}

// The optimiser may compute an address from a pointer into another block.
void declare_index(Builder &builder, tree to) {
  const tree reference = get_base_address(to);
  if (optimize || TREE_CODE(reference) != MEM_REF || Place(to).bits() == 0) return;
  tree base = TREE_OPERAND(reference, 0);
  while (TREE_CODE(base) == SSA_NAME) {
    const gimple *const definition = SSA_NAME_DEF_STMT(base);
    if (!is_gimple_assign(definition) || gimple_assign_rhs_code(definition) != POINTER_PLUS_EXPR) break;
    base = gimple_assign_rhs1(definition);
  }
  builder.call("before_indexed_write", void_type_node, {base, Place(to).address(builder)});
}

void visit_assignment(gassign *assignment) {
  if (!gimple_assign_single_p(assignment) || gimple_clobber_p(assignment)) return;
  const tree to = gimple_assign_lhs(assignment), from = gimple_assign_rhs1(assignment);
  const bool writes = may_be_older(to), reads = is_indirect(from) || (is_changeable_global(from) && !is_in_register(from));
  if (is_changeable_global(from) && is_in_register(from)) declare_unseen_read(assignment, "a register variable");
  if (!writes && !reads) return;
  if (is_coverage_counter(variable_behind(writes ? to : from))) return;

  Builder builder(assignment);
  if ((writes && !Place(to).is_ordinary()) || (reads && !Place(from).is_ordinary())) {
    return builder.refuse(policy::unusual_access);
  }
  if (writes && is_thread_local_guard(get_base_address(to))) {
    return builder.refuse("making the thread-local variables of a file that was compiled with -flto but without the pass");
  }
  if (writes && is_static_guard(variable_behind(to))) {
    return builder.refuse("the initialiser of a static variable that was compiled with -fno-threadsafe-statics");
  }
  if (writes) declare_index(builder, to);
  if (writes && TREE_THIS_VOLATILE(to)) builder.call("before_volatile", void_type_node, {Place(to).address(builder)});
  if (!is_gimple_reg_type(TREE_TYPE(to)) && copy_in_place(builder, to, from)) return builder.remove();
  const tree value = reads ? load(builder, from) : from;
  if (writes) {
    store(builder, to, value);
    return builder.remove();
  }
  gimple_stmt_iterator at = gsi_for_stmt(assignment);
  gimple_assign_set_rhs_from_tree(&at, value);
  update_stmt(gsi_stmt(at));
  maybe_clean_or_replace_eh_stmt(assignment, gsi_stmt(at));
}

// ---- Calls ----

// Objects that may not be copied are passed by address, and the callee's twin makes the accesses.
bool is_passed_by_value(tree operand) { return !TREE_ADDRESSABLE(TREE_TYPE(operand)); }
bool has_constant_size(tree operand) { return TREE_CODE(operand) != WITH_SIZE_EXPR && int_size_in_bytes(TREE_TYPE(operand)) >= 0; }

// The code generator itself copies a struct that is passed by value, so it is given a local one.
void localise_arguments(gcall *call) {
  for (unsigned nth = 0; nth < gimple_call_num_args(call); ++nth) {
    const tree argument = gimple_call_arg(call, nth);
    if (!has_constant_size(argument)) return Builder(call).refuse("passing a struct of variable size");
    if (!(is_indirect(argument) || is_changeable_global(argument)) || !is_passed_by_value(argument)) continue;
    const tree temporary = new_temporary(TREE_TYPE(argument));
    gimple_call_set_arg(call, nth, temporary);
    gimple_call_set_tail(call, false);
    if (is_empty_type(TREE_TYPE(argument))) continue;
    gassign *const copy = gimple_build_assign(temporary, argument);
    Builder(call).add(copy);
    visit_assignment(copy);
  }
}

// The callee takes a returned struct for its own variable, so it is given one.
void localise_result(gcall *call) {
  const tree result = gimple_call_lhs(call);
  if (!may_be_older(result)) return;
  if (!has_constant_size(result)) return Builder(call).refuse("returning a struct of variable size");
  if (!is_passed_by_value(result)) {
    // It is made in place, and the callee may be a HOLDFAST_PURE function, which logs nothing.
    const Place place(result);
    Builder builder(call);
    builder.call("before_result", void_type_node, {place.address(builder), size_constant(place.bytes())});
    return;
  }
  const tree temporary = new_temporary(TREE_TYPE(result));
  gimple_call_set_lhs(call, temporary);
  gimple_call_set_tail(call, false);
  gassign *const copy = gimple_build_assign(result, temporary);
  gimple_set_location(copy, gimple_location(call));
  if (!stmt_ends_bb_p(call)) {
    gimple_stmt_iterator at = gsi_for_stmt(call);
    gsi_insert_after(&at, copy, GSI_SAME_STMT);
  } else if (const edge returns = find_fallthru_edge(gimple_bb(call)->succs)) {
    gsi_insert_on_edge_immediate(returns, copy);
  } else {
    return;
  }
  visit_assignment(copy);
}

bool only_reads(const gcall *call) { return gimple_call_flags(call) & (ECF_CONST | ECF_PURE); }

bool reads_memory(const gcall *call) { return (gimple_call_flags(call) & (ECF_CONST | ECF_PURE | ECF_NOVOPS)) == ECF_PURE; }

bool is_data_pointer(tree type) { return POINTER_TYPE_P(type) && !FUNC_OR_METHOD_TYPE_P(TREE_TYPE(type)); }

template <class Test>
bool any_argument(const gcall *call, Test test) {
  for (unsigned nth = 0; nth < gimple_call_num_args(call); ++nth) {
    if (test(TREE_TYPE(gimple_call_arg(call, nth)))) return true;
  }
  return false;
}

bool points_to_coverage_counter(tree pointer) {
  return TREE_CODE(pointer) == ADDR_EXPR && is_coverage_counter(get_base_address(TREE_OPERAND(pointer, 0)));
}

// For what writes through its pointers behind the runtime's back.
void require_private_pointers(gcall *call, const char *what) {
  for (unsigned nth = 0; nth < gimple_call_num_args(call); ++nth) {
    const tree argument = gimple_call_arg(call, nth);
    if (!is_data_pointer(TREE_TYPE(argument)) || points_to_coverage_counter(argument)) continue;
    Builder(call).call("require_private", void_type_node, {argument, text_constant(what)});
  }
}

void declare_atomic_load(gcall *call) {
  const tree address = gimple_call_arg(call, 0);
  // Each use of a static variable loads its guard, which no try writes.
  if (TREE_CODE(address) == ADDR_EXPR && is_static_guard(TREE_OPERAND(address, 0))) return;
  const tree len = size_constant(int_size_in_bytes(gimple_call_return_type(call)));
  Builder(call).call("before_atomic_load", void_type_node, {address, len});
}

void visit_internal_call(gcall *call) {
  const char *const name = internal_fn_name(gimple_call_internal_fn(call));
  if (startswith(name, "ATOMIC_")) return require_private_pointers(call, policy::atomic_write);
  if (reads_memory(call) && any_argument(call, is_data_pointer)) declare_unseen_read(call, name);
  if (!only_reads(call) && !(gimple_call_flags(call) & ECF_NOVOPS)) Builder(call).refuse(name);
}

void visit_machine_intrinsic(gcall *call, const char *name) {
  const Precaution precaution = policy::precaution_for(policy::MachineIntrinsic{
      name, only_reads(call), any_argument(call, is_data_pointer), gimple_call_num_args(call) > 0, !VOID_TYPE_P(gimple_call_return_type(call))});
  if (precaution == Precaution::declare_unseen_read) declare_unseen_read(call, name);
  if (precaution == Precaution::require_private_pointers) require_private_pointers(call, name);
  if (precaution == Precaution::refuse) Builder(call).refuse(name);
}

// Returns false if it is a function of the C library, to be treated like any other.
bool visit_builtin(gcall *call, tree callee) {
  const char *const name = link_name(callee);
  if (DECL_BUILT_IN_CLASS(callee) == BUILT_IN_MD) {
    visit_machine_intrinsic(call, name);
    return true;
  }
  if (DECL_BUILT_IN_CLASS(callee) != BUILT_IN_NORMAL) return false;
  switch (DECL_FUNCTION_CODE(callee)) {
    CASE_BUILT_IN_ALLOCA:
    case BUILT_IN_STACK_SAVE:
    case BUILT_IN_STACK_RESTORE:
    case BUILT_IN_VA_END:
    case BUILT_IN_EH_POINTER:
    case BUILT_IN_EH_FILTER:
    case BUILT_IN_EH_COPY_VALUES:
    case BUILT_IN_UNWIND_RESUME:
    case BUILT_IN_FRAME_ADDRESS:
    case BUILT_IN_RETURN_ADDRESS:
    case BUILT_IN_PREFETCH:
    case BUILT_IN_TRAP:
    case BUILT_IN_UNREACHABLE:
    case BUILT_IN_ATOMIC_THREAD_FENCE:
    case BUILT_IN_ATOMIC_SIGNAL_FENCE:
    case BUILT_IN_SYNC_SYNCHRONIZE:
      return true;
    case BUILT_IN_ATOMIC_LOAD_1:
    case BUILT_IN_ATOMIC_LOAD_2:
    case BUILT_IN_ATOMIC_LOAD_4:
    case BUILT_IN_ATOMIC_LOAD_8:
    case BUILT_IN_ATOMIC_LOAD_16:
      declare_atomic_load(call);
      return true;
    // These set `signgam`.
    CASE_FLT_FN(BUILT_IN_LGAMMA):
    CASE_FLT_FN(BUILT_IN_GAMMA):
      return false;
    case BUILT_IN_VA_START:
    case BUILT_IN_VA_COPY:
      require_private_pointers(call, policy::va_list_setup);
      return true;
    default:
      break;
  }
  if (policy::is_atomic_operation(name)) {
    if (!only_reads(call)) require_private_pointers(call, policy::atomic_write);
    return true;
  }
  // These change nothing but errno, which the runtime puts back.
  const auto is_float = [](tree type) { return FLOAT_TYPE_P(type); };
  if (any_argument(call, is_float) && !any_argument(call, is_data_pointer)) return true;
  if (!startswith(name, "__builtin_")) return false;
  if (reads_memory(call) && any_argument(call, is_data_pointer)) declare_unseen_read(call, name);
  if (!only_reads(call)) Builder(call).refuse(name);
  return true;
}

void look_up_callee(gcall *call, tree callee) {
  tree target = gimple_call_fn(call);
  if (TREE_CODE(target) == OBJ_TYPE_REF) target = OBJ_TYPE_REF_EXPR(target);
  Builder builder(call);
  const tree name = callee ? text_constant(link_name(callee)) : null_pointer_node;
  const tree twin = builder.call("twin", ptr_type_node, {target, name, build_int_cst(unsigned_of(8), only_reads(call))});
  gimple_call_set_nothrow(call, gimple_call_nothrow_p(call));
  gimple_call_set_fn(call, builder.convert(build_pointer_type(gimple_call_fntype(call)), twin));
}

void log_object(gimple *before, tree object, tree bytes) {
  if (!integer_zerop(bytes)) Builder(before).call("before_result", void_type_node, {object, bytes});
}

void visit_pure_call(gcall *call) {
  const tree callee = gimple_call_fndecl(call);
  tree bytes = object_bytes(TYPE_ATTRIBUTES(gimple_call_fntype(call)));
  if (!bytes && callee) bytes = object_bytes(DECL_ATTRIBUTES(callee));
  if (!callee || !policy::is_part_of_runtime(link_name(callee))) Builder(call).call("before_pure", void_type_node, {});
  if (bytes) log_object(call, gimple_call_arg(call, 0), bytes);
}

void redirect(gcall *call) {
  if (gimple_call_internal_p(call)) return visit_internal_call(call);
  if (calls_pure(call)) return visit_pure_call(call);
  const tree callee = gimple_call_fndecl(call);
  if (!callee) return look_up_callee(call, NULL_TREE);
  if (begins_dependent_initialiser(call)) Builder(call).call("before_dependent_initialiser", void_type_node, {});
  if (const tree twin = local_twin(callee)) return gimple_call_set_fndecl(call, twin);
  if (fndecl_built_in_p(callee) && visit_builtin(call, callee)) return;
  look_up_callee(call, callee);
}

bool copies_bytes(const gcall *call) { return gimple_call_builtin_p(call, BUILT_IN_MEMMOVE) || gimple_call_builtin_p(call, BUILT_IN_MEMCPY); }

// Returns whether it had the mark of `mark_copies_of_pointers`, and is gone.
bool visit_copy_of_pointers(gcall *call) {
  if (!copies_bytes(call)) return false;
  const tree mark = lookup_attribute(pointers_attribute, TYPE_ATTRIBUTES(gimple_call_fntype(call)));
  if (!mark || stmt_ends_bb_p(call)) return false;
  const tree rows = TREE_VALUE(TREE_VALUE(mark)), to = gimple_call_arg(call, 0);
  const tree table = build_string_literal(TREE_STRING_LENGTH(rows), TREE_STRING_POINTER(rows));
  const tree row_count = size_constant(TREE_STRING_LENGTH(rows) / sizeof(holdfast_plain_pointer_row));
  Builder builder(call);
  builder.call("copy_elements", void_type_node, {to, gimple_call_arg(call, 1), gimple_call_arg(call, 2), table, row_count});
  if (const tree result = gimple_call_lhs(call)) {
    gimple_call_set_lhs(call, NULL_TREE);
    builder.add(gimple_build_assign(result, to));
  }
  builder.remove();
  return true;
}

void visit_call(gcall *call) {
  // From -ftrivial-auto-var-init. It fills a variable of the twin's own, perhaps through a pointer.
  if (gimple_call_internal_p(call, IFN_DEFERRED_INIT)) return;
  if (visit_copy_of_pointers(call)) return;
  localise_arguments(call);
  localise_result(call);
  redirect(call);
  update_stmt(call);
}

// ---- Assembly ----

void visit_assembly(gasm *assembly) {
  policy::Assembly facts;
  facts.is_empty = !*gimple_asm_string(assembly);
  facts.has_effects = gimple_asm_volatile_p(assembly) || gimple_asm_clobbers_memory_p(assembly);
  for (unsigned nth = 0; nth < gimple_asm_noutputs(assembly); ++nth) {
    facts.touches_memory |= may_be_older(TREE_VALUE(gimple_asm_output_op(assembly, nth)));
  }
  for (unsigned nth = 0; nth < gimple_asm_ninputs(assembly); ++nth) {
    const tree input = TREE_VALUE(gimple_asm_input_op(assembly, nth));
    facts.touches_memory |= is_indirect(input);
    facts.reads_global |= is_changeable_global(input);
  }
  const Precaution precaution = policy::precaution_for(facts);
  if (precaution == Precaution::declare_unseen_read) declare_unseen_read(assembly, policy::inline_assembly);
  if (precaution != Precaution::refuse) return;
  Builder(assembly).refuse(policy::inline_assembly);
  // It will never run, and may define labels that the original has already.
  assembly->string = "";
  update_stmt(assembly);
}

// ---- A program's own allocator ----

tree find_allocator_state(tree *operand, int *, void *) { return belongs_to_allocator(*operand) ? *operand : NULL_TREE; }

// Reading a number, such as a count of blocks, changes nothing and leads nowhere.
bool uses_allocator_state(gimple *statement) {
  if (is_gimple_debug(statement)) return false;
  if (gimple_assign_load_p(statement) && is_number(TREE_TYPE(gimple_assign_lhs(statement)))) return false;
  if (auto *const phi = dyn_cast<gphi *>(statement)) {
    for (unsigned nth = 0; nth < gimple_phi_num_args(phi); ++nth) {
      if (walk_tree(gimple_phi_arg_def_ptr(phi, nth), find_allocator_state, nullptr, nullptr)) return true;
    }
    return false;
  }
  return walk_gimple_op(statement, find_allocator_state, nullptr);
}

void refuse_allocator_state(basic_block block) {
  for (gphi_iterator phi = gsi_start_phis(block); !gsi_end_p(phi); gsi_next(&phi)) {
    if (!uses_allocator_state(phi.phi())) continue;
    // The block may have no statement to put the refusal in front of.
    gimple *const start = gimple_build_nop();
    gimple_stmt_iterator at = gsi_after_labels(block);
    gsi_insert_before(&at, start, GSI_SAME_STMT);
    return Builder(start).refuse(policy::allocator_state);
  }
  for (gimple_stmt_iterator at = gsi_start_bb(block); !gsi_end_p(at); gsi_next(&at)) {
    if (uses_allocator_state(gsi_stmt(at))) return Builder(gsi_stmt(at)).refuse(policy::allocator_state);
  }
}

// ---- Whole functions ----

void visit_statements(function *twin) {
  auto_vec<gimple *> statements;
  basic_block block;
  FOR_EACH_BB_FN(block, twin) {
    for (gimple_stmt_iterator at = gsi_start_bb(block); !gsi_end_p(at); gsi_next(&at)) statements.safe_push(gsi_stmt(at));
    refuse_allocator_state(block);
  }
  for (gimple *const statement : statements) {
    if (auto *const assignment = dyn_cast<gassign *>(statement)) {
      visit_assignment(assignment);
    } else if (auto *const call = dyn_cast<gcall *>(statement)) {
      visit_call(call);
    } else if (auto *const assembly = dyn_cast<gasm *>(statement)) {
      visit_assembly(assembly);
    }
  }
}

// This is all that the twin of a pure constructor or destructor adds.
void log_object_on_entry(function *twin, tree bytes) {
  gimple *const start = gimple_build_nop();
  gsi_insert_on_edge_immediate(single_succ_edge(ENTRY_BLOCK_PTR_FOR_FN(twin)), start);
  const tree self = DECL_ARGUMENTS(twin->decl);
  Builder(start).call("before_pure", void_type_node, {});
  log_object(start, is_gimple_reg(self) ? get_or_create_ssa_default_def(twin, self) : self, bytes);
}

}  // namespace

void register_gc_roots(const char *plugin) {
  static const ggc_root_tab roots[] = {
      {&runtime_functions, 1, sizeof(tree), gt_ggc_mx_tree_node, gt_pch_nx_tree_node},
      {&personality, 1, sizeof(tree), gt_ggc_mx_tree_node, gt_pch_nx_tree_node},
      LAST_GGC_ROOT_TAB};
  register_callback(plugin, PLUGIN_REGISTER_GGC_ROOTS, nullptr, const_cast<ggc_root_tab *>(roots));
}

void instrument(function *twin) {
  if (!personality) personality = build_personality_function(HOLDFAST_PERSONALITY);
  DECL_FUNCTION_PERSONALITY(twin->decl) = personality;
  free_dominance_info(CDI_DOMINATORS);
  free_dominance_info(CDI_POST_DOMINATORS);
  if (const tree bytes = object_bytes(DECL_ATTRIBUTES(twin->decl))) {
    log_object_on_entry(twin, bytes);
  } else {
    visit_statements(twin);
  }
  mark_virtual_operands_for_renaming(twin);
  update_ssa(TODO_update_ssa_only_virtuals);

  // With -fnon-call-exceptions, an access that is now a call had an edge to a handler.
  bool lost_edges = false;
  basic_block block;
  FOR_EACH_BB_FN(block, twin) lost_edges |= gimple_purge_dead_eh_edges(block);
  if (lost_edges) {
    cleanup_tree_cfg();
    maybe_remove_unreachable_handlers();
  }
  cgraph_edge::rebuild_edges();
}

bool stores_pointers_in_a_loop(function *body) {
  basic_block block;
  FOR_EACH_BB_FN(block, body) {
    if (block->loop_father && !loop_outer(block->loop_father)) continue;
    for (gimple_stmt_iterator at = gsi_start_bb(block); !gsi_end_p(at); gsi_next(&at)) {
      const tree to = gimple_get_lhs(gsi_stmt(at));
      for (const auto &row : is_indirect(to) ? pointers_in(stored_type(to)) : PointerRows()) {
        if (row.kind != row.number) return true;
      }
    }
  }
  return false;
}

// Only now are the types sure in `std::copy` and its kin: the optimiser puts any pointer in the place of an equal one.
// So the call's own type takes the list of pointers along.
void mark_copies_of_pointers(cgraph_node *function) {
  const char *const file = DECL_SOURCE_FILE(function->decl);
  if (!file || !policy::copies_whole_elements(file)) return;
  for (const cgraph_edge *edge = function->callees; edge; edge = edge->next_callee) {
    gcall *const call = edge->call_stmt;
    if (!copies_bytes(call) || !POINTER_TYPE_P(TREE_TYPE(gimple_call_arg(call, 0)))) continue;
    const tree element = TREE_TYPE(TREE_TYPE(gimple_call_arg(call, 0)));
    PointerRows rows = pointers_in(element);
    // A struct with no pointer needs the mark too, or its padding would be searched for one.
    if ((rows.empty() && !RECORD_OR_UNION_TYPE_P(element)) || int_size_in_bytes(element) <= 0) continue;
    rows.insert(rows.begin(), {0, static_cast<std::size_t>(int_size_in_bytes(element)), 0});
    const tree table = build_string(rows.size() * sizeof rows[0], reinterpret_cast<const char *>(rows.data()));
    TREE_TYPE(table) = build_array_type_nelts(char_type_node, TREE_STRING_LENGTH(table));
    const tree type = build_variant_type_copy(gimple_call_fntype(call));
    TYPE_ATTRIBUTES(type) = tree_cons(get_identifier(pointers_attribute), build_tree_list(NULL_TREE, table), TYPE_ATTRIBUTES(type));
    gimple_call_set_fntype(call, type);

    // GCC folds functions that differ only in such a type. So each list also leaves a statement that does nothing.
    // The length passes through it, since GCC would trim a copy of known length, or make stores of numbers of it.
    push_cfun(function->get_fun());
    const tree len = create_tmp_reg(size_type_node);
    const tree digest = size_constant(iterative_hash(rows.data(), TREE_STRING_LENGTH(table), 0));
    vec<tree, va_gc> *inputs = nullptr, *outputs = nullptr;
    vec_safe_push(outputs, build_tree_list(build_tree_list(NULL_TREE, build_string(3, "=r")), len));
    vec_safe_push(inputs, build_tree_list(build_tree_list(NULL_TREE, build_string(2, "0")), gimple_call_arg(call, 2)));
    gimple_call_set_arg(call, 2, len);
    vec_safe_push(inputs, build_tree_list(build_tree_list(NULL_TREE, build_string(2, "X")), digest));
    gasm *const difference = gimple_build_asm_vec("", inputs, outputs, nullptr, nullptr);
    gimple_asm_set_volatile(difference, true);
    Builder(call).add(difference);
    pop_cfun();
  }
}

}  // namespace holdfast::pass
