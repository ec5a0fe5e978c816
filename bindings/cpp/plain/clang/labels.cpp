// A twin has labels of its own, so we trace where each computed goto gets its address. See ../gcc/labels.cpp.
#include "pass.hpp"

namespace holdfast::pass {
namespace {

// Finds out whether a value may come from outside the present call.
class Tracer {
 public:
  bool may_be_kept(Value *value) {
    if (isa<BlockAddress, ConstantData>(value) || !seen_.insert(value).second) return false;
    if (auto *const load = dyn_cast<LoadInst>(value)) {
      Value &variable = base_of(load->getPointerOperand());
      return !isa<AllocaInst>(variable) || may_hold_kept(variable);
    }
    if (auto *const choice = dyn_cast<SelectInst>(value)) return may_be_kept(choice->getTrueValue()) || may_be_kept(choice->getFalseValue());
    if (!isa<PHINode, CastInst>(value)) return true;
    return any_of(cast<User>(value)->operand_values(), [&](Value *operand) { return may_be_kept(operand); });
  }

 private:
  // For an address in a local variable, such as a small table.
  bool may_hold_kept(Value &address) {
    return any_of(address.users(), [&](User *user) {
      auto &instruction = cast<Instruction>(*user);
      // From -fsanitize=undefined or -ftrivial-auto-var-init.
      const bool is_compilers_own = instruction.getMetadata("nosanitize") || (isa<MemCpyInst>(user) && instruction.getMetadata("annotation"));
      if (isa<LoadInst, MemSetInst>(instruction) || instruction.isLifetimeStartOrEnd() || is_compilers_own) return false;
      if (auto *const store = dyn_cast<StoreInst>(user)) return store->getValueOperand() == &address || may_be_kept(store->getValueOperand());
      return !isa<GetElementPtrInst, BitCastInst>(user) || may_hold_kept(*user);
    });
  }

  Variables seen_;
};

}  // namespace

bool may_jump_to_kept_label(Function &function) {
  return any_of(function, [](BasicBlock &block) {
    auto *const jump = dyn_cast<IndirectBrInst>(block.getTerminator());
    return jump && Tracer().may_be_kept(jump->getAddress());
  });
}

}  // namespace holdfast::pass
