// The GCC plugin behind plain pointers. ../abi.hpp says what it must produce.
//
// Once inlining is done, twins.cpp copies each function. GCC compiles the original as if we were not there, and
// the copies after all originals. When the optimiser has finished with a copy, instrument.cpp rewrites it. That
// must come last: an optimiser that runs afterwards makes accesses of its own, which no section would see.
#pragma once

#define INCLUDE_MAP
#define INCLUDE_SET
#define INCLUDE_STRING
#define INCLUDE_VECTOR
// GCC's headers must come in this order.
#include <gcc-plugin.h>
#include <tree.h>
#include <backend.h>
#include <gimple.h>
#include <ssa.h>
#include <cgraph.h>
#include <stringpool.h>
#include <attribs.h>

#include "../policy/pointers.hpp"
#include "../policy/report.hpp"
#include "../policy/rules.hpp"

namespace holdfast::pass {

using policy::pure_attribute;

// A virtual destructor passes its mark on to the variant that `delete` calls, which also frees the object. That
// must wait for the try, so this variant gets an ordinary twin, which calls the pure destructor.
inline bool is_marked_pure(tree function) {
  const bool also_frees = DECL_NAME(function) && id_equal(DECL_NAME(function), "__dt_del ");
  return !also_frees && lookup_attribute(pure_attribute, DECL_ATTRIBUTES(function));
}

inline void add_attribute(tree decl, const char *name) {
  DECL_ATTRIBUTES(decl) = tree_cons(get_identifier(name), NULL_TREE, DECL_ATTRIBUTES(decl));
}

inline bool is_number(tree type) { return INTEGRAL_TYPE_P(type) || FLOAT_TYPE_P(type); }

// A leading star only tells GCC that the name is final.
inline const char *link_name(tree decl) {
  const char *const name = IDENTIFIER_POINTER(DECL_ASSEMBLER_NAME(decl));
  return name + (*name == '*');
}

// ---- plugin.cpp ----

// Does nothing if `objection` is empty. `function` may be null.
void stop_build(tree function, const std::string &objection);

// ---- exempt.cpp ----

// A program's own `operator new`, `malloc` or the like, by any of its names. It gets no twin, since the runtime stands in for it.
bool is_allocator(tree function);
// Whether such a function, or one that it calls in its own file, keeps its state there.
bool belongs_to_allocator(tree variable);
void exempt_functions();
// With -flto, a file may meet the pass only when it is linked, which is too late to exempt its functions. The first
// stops the build if that has befallen an allocator. No twin writes what the second looks for, unless it has befallen
// the initialiser of thread-local variables.
void require_exempted(tree function);
bool is_thread_local_guard(tree variable);
// Whether the callee is HOLDFAST_PURE, or was so declared in the caller's file.
bool calls_pure(const gcall *call);

// ---- objects.cpp ----

// A failed try must put back the object of a pure constructor or destructor. A caller that sees the mark logs it. Any
// other finds a twin, which logs it and is otherwise the same as the original.
inline bool is_pure_with_object(tree function) {
  return is_marked_pure(function) && (DECL_CXX_CONSTRUCTOR_P(function) || DECL_CXX_DESTRUCTOR_P(function));
}
// Stops the build, or gives the function this attribute, which says how many bytes to log.
void examine_pure_object(tree function);
inline constexpr char object_attribute[] = "holdfast object";
// Null if that is not among them.
inline tree object_bytes(tree attributes) {
  const tree found = lookup_attribute(object_attribute, attributes);
  return found ? TREE_VALUE(TREE_VALUE(found)) : NULL_TREE;
}

// ---- statics.cpp ----

void examine_static_initialisers(cgraph_node *function);
// Whether `call` begins an initialiser that may use the variables of its function.
bool begins_dependent_initialiser(const gcall *call);
// Whether it says that a function's static variable has been initialised. Only the C++ library writes one, unless the
// initialiser takes no lock.
bool is_static_guard(tree variable);

// ---- labels.cpp ----

// Whether a computed goto may use an address that an earlier call has left, which could be one in the original or the twin.
bool may_jump_to_kept_label(function *body);

// ---- twins.cpp ----

// Queues a twin of the function that is being compiled, if it can have one.
void make_twin(tree original);
bool is_twin(tree function);
// Null unless a call to `callee` is sure to reach a function that has a twin in this object file, or is its own.
tree local_twin(tree callee);
void write_twin_table();

// ---- findings.cpp ----

// Tells the report what an instrumented twin calls and refuses.
void report_on(function *twin);

// ---- instrument.cpp ----

void register_gc_roots(const char *plugin);
void instrument(function *twin);
// Only stores that could reach the space count.
bool stores_pointers_in_a_loop(function *body);
// Call before any optimisation.
void mark_copies_of_pointers(cgraph_node *function);

}  // namespace holdfast::pass
