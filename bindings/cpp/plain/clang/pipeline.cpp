// Where the pass hooks into LLVM's optimiser.
#include <llvm/Passes/PassBuilder.h>

#include "pass.hpp"

namespace holdfast::pass {
namespace {

constexpr const char *coroutine_passes = LLVM_VERSION_MAJOR < 15 ? "function(coro-early),cgscc(coro-split),function(coro-cleanup)"
                                                                 : "coro-early,cgscc(coro-split),coro-cleanup";

// holdfast/plain.hpp calls this function, which stops a build that lacks the pass.
void confirm_presence(Module &module) {
  Function *const alarm = module.getFunction("holdfast_plain_lacks_pass");
  while (alarm && !alarm->use_empty()) cast<Instruction>(alarm->user_back())->eraseFromParent();
}

// holdfast/procedures.hpp leaves the body of `clear_padding` to us.
void fill_in_clear_padding(Module &module) {
  for (Function &function : module) {
    if (function.isDeclaration() || !policy::matches(link_name(function), {"_ZN8holdfast6detail13clear_paddingI*"})) continue;
    Builder builder(*function.getEntryBlock().getTerminator());
    Value *const object = builder.CreatePointerCast(function.getArg(0), byte_pointer(module.getContext()));
    const BitVector padding = padding_of_argument(function);
    for (const unsigned byte : padding.set_bits()) builder.CreateStore(builder.getInt8(0), builder.CreateConstGEP1_32(builder.getInt8Ty(), object, byte));
  }
}

// Ordinary code may hold a reference into the space, where a read ahead of its condition would stop the program.
void forbid_reading_ahead(Module &module) {
  const auto strip = [&](auto &holder) {
    AttributeList all = holder.getAttributes();
    for (const Attribute::AttrKind kind : {Attribute::Dereferenceable, Attribute::DereferenceableOrNull}) {
      all = all.removeRetAttribute(module.getContext(), kind);
      for (unsigned nth = 0; nth < holder.arg_size(); ++nth) all = all.removeParamAttribute(module.getContext(), nth, kind);
    }
    holder.setAttributes(all);
  };
  for (Function &function : module) {
    strip(function);
    for (Instruction &instruction : instructions(function)) {
      if (auto *const call = dyn_cast<CallBase>(&instruction)) strip(*call);
    }
  }
}

class AddTwins : public PassInfoMixin<AddTwins> {
 public:
  AddTwins(PassBuilder &builder, bool warns) : warns_(warns) { cantFail(builder.parsePassPipeline(split_coroutines_, coroutine_passes)); }
  static bool isRequired() { return true; }

  PreservedAnalyses run(Module &module, ModuleAnalysisManager &analyses) {
    link_to_source(module);
    confirm_presence(module);
    fill_in_clear_padding(module);
    // A coroutine may be made outside a section and resumed inside, so its twin must have the same frame.
    const auto is_for_coroutines = [](const Function &function) { return policy::matches(link_name(function), {"llvm.coro.*"}); };
    if (any_of(module, is_for_coroutines)) split_coroutines_.run(module, analyses);
    Twins::add_to(module);
    forbid_reading_ahead(module);
    if (warns_) policy::print_report();
    return PreservedAnalyses::none();
  }

 private:
  bool warns_;
  ModulePassManager split_coroutines_;
};

// Once a variable is in registers, an address that it held may turn out to be that of another.
class FreeOwnVariables : public PassInfoMixin<FreeOwnVariables> {
 public:
  explicit FreeOwnVariables(PassBuilder &builder) { cantFail(builder.parsePassPipeline(move_to_registers_, "sroa")); }

  PreservedAnalyses run(Function &function, FunctionAnalysisManager &analyses) {
    if (!function.hasFnAttribute(twin_attribute)) return PreservedAnalyses::all();
    while (unroute_own_variables(function)) {
      analyses.invalidate(function, PreservedAnalyses::none());
      move_to_registers_.run(function, analyses);
    }
    return PreservedAnalyses::none();
  }

 private:
  FunctionPassManager move_to_registers_;
};

// A function that is only `__builtin_unreachable()` would have no code, and so the address of the next. Twins go by addresses.
struct FillEmptyFunctions : PassInfoMixin<FillEmptyFunctions> {
  static bool isRequired() { return true; }

  PreservedAnalyses run(Module &module, ModuleAnalysisManager &) {
    for (Function &function : module) {
      if (function.isDeclaration() || !isa<UnreachableInst>(function.getEntryBlock().getTerminator())) continue;
      Builder(*function.getEntryBlock().getTerminator()).CreateIntrinsic(Intrinsic::trap, ArrayRef<Type *>(), ArrayRef<Value *>());
    }
    return PreservedAnalyses::none();
  }
};

}  // namespace

void add_passes(PassBuilder &builder, bool warns) {
  builder.registerPipelineStartEPCallback([&builder, warns](ModulePassManager &passes, OptimizationLevel) {
    passes.addPass(AddTwins(builder, warns));
    // A released Clang would not check our work.
    cantFail(builder.parsePassPipeline(passes, "verify"));
  });
  builder.registerOptimizerLastEPCallback([](ModulePassManager &passes, auto...) { passes.addPass(FillEmptyFunctions()); });
  builder.registerCGSCCOptimizerLateEPCallback([&builder](CGSCCPassManager &passes, OptimizationLevel level) {
    if (level != OptimizationLevel::O0) passes.addPass(createCGSCCToFunctionPassAdaptor(FreeOwnVariables(builder)));
  });
}

}  // namespace holdfast::pass
