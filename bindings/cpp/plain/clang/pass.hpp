// The Clang plugin behind plain pointers. ../abi.hpp says what it must produce, and ../policy what it must refuse.
//
// Unlike GCC's, this pass comes first. twins.cpp copies each function as Clang generated it, and instrument.cpp makes a call of
// every access. The optimiser then finds no access in a twin that it could widen, merge or move, and may do with it what it likes.
#pragma once

#include <llvm/IR/IRBuilder.h>
#include <llvm/IR/InstIterator.h>
#include <llvm/IR/IntrinsicInst.h>
#include <llvm/IR/Module.h>

#include "../policy/pointers.hpp"
#include "../policy/rules.hpp"
#include "source.hpp"

namespace holdfast::pass {

using namespace llvm;

// A leading 1 only tells LLVM that the name is final.
inline std::string link_name(const Value &symbol) { return GlobalValue::dropLLVMManglingEscape(symbol.getName()).str(); }
inline PointerType *byte_pointer(LLVMContext &context) {
#if LLVM_VERSION_MAJOR < 17
  return Type::getInt8PtrTy(context);
#else
  return PointerType::getUnqual(context);
#endif
}
inline bool calls(const Instruction &instruction, StringRef name) {
  const auto *const call = dyn_cast<CallBase>(&instruction);
  return call && call->getCalledOperand()->stripPointerCasts()->getName() == name;
}

// Adds instructions in front of a given one.
class Builder : public IRBuilder<> {
 public:
  explicit Builder(Instruction &before) : IRBuilder<>(&before) {}

  // To a function of ../abi.hpp. The arguments' types are those of the parameters, but that any pointer will do.
  CallInst *call(const std::string &name, ArrayRef<Value *> arguments, Type *result = nullptr);
  // With a zero at its end.
  Constant *bytes(StringRef content);
  AllocaInst *temporary(Type *type);
  std::uint64_t size_of(Type *type);
};

// ---- accesses.cpp ----

// What an address is computed from. Only what is reached through a pointer can be in the space.
Value &base_of(Value *address);
// Whether it is in a variable of the function's own, which cannot outlive a failed try.
bool is_own_variable(Value *address);
bool is_known_constant(Value *address);
void route_load(LoadInst &load);
void route_store(StoreInst &store, const Function &original);
void route_copy(MemTransferInst &copy, const Function &original);
// Takes the runtime out again where inlining has shown that an address is the twin's own. Returns whether it did.
bool unroute_own_variables(Function &twin);

// ---- exempt.cpp ----

using Variables = SmallPtrSet<const Value *, 8>;

// A program's own `operator new`, `malloc` or the like, by any of its names. It gets no twin, since the runtime stands in for it.
bool is_allocator(const Function &function);
// The variables in which such functions, and those that they call in this file, keep their state.
Variables state_of_allocators(Module &module);
bool uses_state(const Instruction &instruction, const Variables &state);
// Whether sections call it as it is.
bool runs_for_good(const Function &function);
bool initialises_thread_locals(const GlobalValue &symbol);
void keep_from_folding(Function &pure);

// ---- statics.cpp ----

// Whether this call of `__cxa_guard_acquire` begins an initialiser that may use the variables of its function.
bool begins_dependent_initialiser(CallBase &acquire);

// ---- labels.cpp ----

// Whether a computed goto may use an address that an earlier call has left, which could be one in the original or the twin.
bool may_jump_to_kept_label(Function &function);

// ---- twins.cpp ----

class Twins {
 public:
  // Makes all that a section could reach, and their table.
  static void add_to(Module &module);

  // Null unless a call to `callee` is sure to reach a function that has a twin in this object file.
  Function *local_twin(GlobalValue &callee);
  const Variables &allocator_state() const { return allocator_state_; }

 private:
  explicit Twins(Module &module) : allocator_state_(state_of_allocators(module)) {}
  // Null if it can have none.
  Function *twin_of(Function &original);

  const Variables allocator_state_;
  DenseMap<Function *, Function *> twin_by_original_;
  // The originals of the twins that are not instrumented yet.
  std::vector<Function *> pending_;
};

inline constexpr char twin_attribute[] = "holdfast-twin";
// What the source says of a function's accesses is not true of its twin.
AttributeList without_memory_effects(LLVMContext &context, AttributeList attributes);

// ---- instrument.cpp ----

void instrument(Function &twin, const Function &original, Twins &twins);

}  // namespace holdfast::pass
