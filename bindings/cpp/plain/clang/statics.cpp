// The initialiser of a function's static variable runs for good, so it must take nothing from a try that may fail.
// The runtime watches memory, but it cannot see variables. Unlike GCC, Clang destroys temporaries before it releases the guard.
#include <llvm/ADT/DepthFirstIterator.h>
#include <llvm/IR/Dominators.h>

#include "pass.hpp"

namespace holdfast::pass {
namespace {

// Those after `acquire` that lead to the guard's release.
std::vector<BasicBlock *> blocks_of_initialiser(CallBase &acquire) {
  df_iterator_default_set<BasicBlock *> seen;
  seen.insert(acquire.getParent());
  std::vector<BasicBlock *> blocks;
  for (Instruction &instruction : instructions(acquire.getFunction())) {
    if (!calls(instruction, "__cxa_guard_release") || instruction.getOperand(0) != acquire.getArgOperand(0)) continue;
    for (BasicBlock *const block : inverse_depth_first_ext(instruction.getParent(), seen)) blocks.push_back(block);
  }
  return blocks;
}

}  // namespace

bool begins_dependent_initialiser(CallBase &acquire) {
  const DominatorTree dominators(*acquire.getFunction());
  const auto is_outside = [&](const Value *instruction) { return !dominators.dominates(&acquire, cast<Instruction>(instruction)); };
  const auto is_from_outside = [&](const Value *value) {
    // Every variable is declared at the function's start, even a temporary of the initialiser's.
    if (isa<AllocaInst>(value)) return any_of(value->users(), is_outside);
    return isa<Argument>(value) || (isa<Instruction>(value) && is_outside(value));
  };
  for (BasicBlock *const block : blocks_of_initialiser(acquire)) {
    for (const Instruction &instruction : *block) {
      if (any_of(instruction.operand_values(), is_from_outside)) return true;
    }
  }
  return false;
}

}  // namespace holdfast::pass
