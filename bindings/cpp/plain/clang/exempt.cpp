// Functions that a section must not run as twins.
#include <llvm/IR/InlineAsm.h>

#include "pass.hpp"

namespace holdfast::pass {
namespace {

// Visits the functions and global variables that an instruction or a constant names.
template <class Visit>
void each_symbol(const User &user, const Visit &visit) {
  for (const Value *const operand : user.operand_values()) {
    if (const auto *const symbol = dyn_cast<GlobalValue>(operand)) visit(*symbol);
    else if (const auto *const constant = dyn_cast<Constant>(operand)) each_symbol(*constant, visit);
  }
}

// Reading a number, such as a setting or a count of blocks, changes nothing and leads nowhere.
bool only_reads_number(const User *user) {
  if (isa<LoadInst>(user)) return user->getType()->isIntegerTy() || user->getType()->isFloatingPointTy();
  const auto *const intrinsic = dyn_cast<IntrinsicInst>(user);
  const bool finds_thread_local = intrinsic && intrinsic->doesNotAccessMemory();
  return (isa<GetElementPtrInst>(user) || finds_thread_local) && all_of(user->users(), only_reads_number);
}

bool has_name_of_allocator(const User *user) {
  const auto *const symbol = dyn_cast<GlobalValue>(user);
  if (symbol && !symbol->hasLocalLinkage() && policy::is_allocator(link_name(*symbol))) return true;
  return any_of(user->users(), [](const User *other) { return isa<GlobalAlias, ConstantExpr>(other) && has_name_of_allocator(other); });
}

}  // namespace

// One function initialises all the thread-local variables of a file, at the first use of any. Undoing it would also wipe those
// that the section knows nothing of.
bool initialises_thread_locals(const GlobalValue &symbol) { return policy::matches(link_name(symbol), {"__tls_init", "_ZT[HW]*"}); }

bool is_allocator(const Function &function) { return has_name_of_allocator(&function); }

Variables state_of_allocators(Module &module) {
  std::vector<const GlobalValue *> pending;
  for (const Function &function : module) {
    if (!function.isDeclaration() && is_allocator(function)) pending.push_back(&function);
  }
  Variables seen, state;
  const auto follow = [&](const User &user) {
    each_symbol(user, [&](const GlobalValue &symbol) {
      const auto *const variable = dyn_cast<GlobalVariable>(&symbol);
      const bool is_compilers_own = policy::matches(link_name(symbol), {"_ZGV*", "_ZT*", "__dso_handle"});
      if (variable && !variable->isConstant() && !is_compilers_own && !only_reads_number(&user)) state.insert(variable);
      pending.push_back(&symbol);
    });
  };
  while (!pending.empty()) {
    const GlobalValue *const symbol = pending.back();
    pending.pop_back();
    // That function names all the thread-local variables of the file, whoever uses them.
    if (!seen.insert(symbol).second || symbol->getName() == "__tls_init") continue;
    if (const auto *const function = dyn_cast<Function>(symbol)) for_each(instructions(function), follow);
    else follow(*symbol);
  }
  // A thread-local variable may be reached only through its wrapper.
  for (const Value *const symbol : seen) {
    if (policy::matches(link_name(*symbol), {"_ZTW*"})) state.insert(symbol);
  }
  return state;
}

bool uses_state(const Instruction &instruction, const Variables &state) {
  bool names_state = false;
  each_symbol(instruction, [&](const GlobalValue &symbol) { names_state |= state.contains(&symbol); });
  return names_state && !only_reads_number(&instruction);
}

bool runs_for_good(const Function &function) { return is_marked_pure(function) || initialises_thread_locals(function); }

void keep_from_folding(Function &pure) {
  Builder builder(*pure.getEntryBlock().getTerminator());
  builder.CreateCall(InlineAsm::get(FunctionType::get(builder.getVoidTy(), false), policy::pure_instruction, "", true));
}

}  // namespace holdfast::pass
