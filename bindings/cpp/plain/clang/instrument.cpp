// Rewrites a twin. Each instruction that touches memory is either made to go through the runtime, or known to be harmless, or
// refused when it is reached.
#include <llvm/ADT/DepthFirstIterator.h>
#include <llvm/IR/CFG.h>
#include <llvm/IR/InlineAsm.h>
#include <llvm/IR/InstVisitor.h>

#include "pass.hpp"

namespace holdfast::pass {
namespace {

using policy::Precaution;

bool is_pointer(const Value *value) { return value->getType()->isPtrOrPtrVectorTy(); }
bool is_global(Value *address) { return isa<GlobalVariable>(base_of(address)); }
bool has_name(Value *address, std::initializer_list<const char *> patterns) {
  return is_global(address) && policy::matches(link_name(base_of(address)), patterns);
}

// These count every try. Twins share them with the originals, in all threads.
bool is_coverage_counter(Value *address) { return has_name(address, {"__profc_*", "__llvm_gcov_ctr*"}); }
// Whether a write there may outlive a failed try.
bool may_be_older(Value *address) { return !is_own_variable(address) && !is_coverage_counter(address); }

// They touch no memory of the program's, whatever LLVM says to keep them in their place.
bool is_harmless_intrinsic(const std::string &name) {
  return policy::matches(name, {"llvm.lifetime.*", "llvm.invariant.*", "llvm.*.invariant.group*", "llvm.assume", "llvm.*annotation*",
                                "llvm.stacksave*", "llvm.stackrestore*", "llvm.va_end*", "llvm.prefetch*", "llvm.*trap", "llvm.instrprof.*",
                                "llvm.experimental.constrained.*", "llvm.experimental.noalias.*", "llvm.read*counter", "llvm.allow.*",
                                "llvm.flt.rounds", "llvm.get.rounding", "llvm.fake.use"});
}

policy::Assembly describe(const InlineAsm &code, const CallBase &call) {
  policy::Assembly assembly;
  assembly.is_empty = code.getAsmString().empty();
  assembly.has_effects = code.hasSideEffects() || StringRef(code.getConstraintString()).contains("~{memory}");
  unsigned nth = 0;
  for (const InlineAsm::ConstraintInfo &constraint : code.ParseConstraints()) {
    if (!constraint.hasArg()) continue;
    Value *const operand = call.getArgOperand(nth++);
    if (!constraint.isIndirect || is_own_variable(operand) || is_known_constant(operand)) continue;
    if (constraint.Type == InlineAsm::isInput && is_global(operand)) assembly.reads_global = true;
    else assembly.touches_memory = true;
  }
  return assembly;
}

// All but those of static variables' initialisers, which run for good and so may call anything.
df_iterator_default_set<BasicBlock *> blocks_to_report(Function &twin) {
  df_iterator_default_set<BasicBlock *> blocks;
  for (Instruction &instruction : instructions(twin)) {
    if (calls(instruction, "__cxa_guard_acquire")) blocks.insert(instruction.getParent());
  }
  for_each(depth_first_ext(&twin, blocks), [](BasicBlock *) {});
  return blocks;
}

class Instrumenter : public InstVisitor<Instrumenter> {
 public:
  Instrumenter(Function &twin, const Function &original, Twins &twins)
      : original_(original), twins_(twins), blocks_to_report_(blocks_to_report(twin)) {}

  // These two need the code as it was.
  void examine(Instruction &instruction) {
    if (uses_state(instruction, twins_.allocator_state())) {
      refuse(isa<PHINode>(instruction) ? *instruction.getParent()->getFirstInsertionPt() : instruction, policy::allocator_state);
    }
    if (calls(instruction, "__cxa_guard_acquire") && begins_dependent_initialiser(cast<CallBase>(instruction))) {
      Builder(instruction).call("before_dependent_initialiser", {});
    }
  }

  void visitLoadInst(LoadInst &load) {
    Value *const from = load.getPointerOperand();
    if (!may_be_older(from) || is_known_constant(from)) return;
    if (load.getPointerAddressSpace() != 0) return refuse(load, policy::unusual_access);
    if (!load.isAtomic()) return route_load(load);
    // Each use of a static variable loads its guard, which no try writes.
    if (has_name(from, {"_ZGV*"})) return;
    Builder builder(load);
    builder.call("before_atomic_load", {from, builder.getInt64(builder.size_of(load.getType()))});
  }

  void visitStoreInst(StoreInst &store) {
    Value *const to = store.getPointerOperand();
    if (!may_be_older(to)) return;
    if (store.getPointerAddressSpace() != 0) return refuse(store, policy::unusual_access);
    if (store.isAtomic()) return require_private(store, to, policy::atomic_write);
    if (store.isVolatile()) Builder(store).call("before_volatile", to);
    if (store.isVolatile() && is_global(to)) report_refusal(store, policy::volatile_write);
    route_store(store, original_);
  }

  void visitAtomicRMWInst(AtomicRMWInst &change) { require_private(change, change.getPointerOperand(), policy::atomic_write); }
  void visitAtomicCmpXchgInst(AtomicCmpXchgInst &change) { require_private(change, change.getPointerOperand(), policy::atomic_write); }
  void visitVAArgInst(VAArgInst &next) { require_private(next, next.getPointerOperand(), policy::va_list_setup); }

  void visitCallBase(CallBase &call) {
    if (auto *const copy = dyn_cast<MemTransferInst>(&call)) return route_copy(*copy, original_);
    if (auto *const fill = dyn_cast<MemSetInst>(&call)) return visit_fill(*fill);
    if (isa<IntrinsicInst>(call)) return visit_intrinsic(call);
    if (const auto *const code = dyn_cast<InlineAsm>(call.getCalledOperand())) return visit_assembly(*code, call);
    localise_arguments(call);
    redirect(call);
  }

 private:
  void report_refusal(Instruction &instruction, const std::string &what) {
    if (!blocks_to_report_.count(instruction.getParent())) return;
    for (const policy::Line &line : lines_that_do(original_, what)) policy::note_refusal(link_name(original_), what, line);
  }

  void report_call(CallBase &call, const Function &callee) {
    if (!blocks_to_report_.count(call.getParent()) || !reported_callees_.insert(&callee).second) return;
    for (const policy::Line &line : lines_that_call(original_, callee)) {
      if (!callee.isDeclaration()) policy::note_call(link_name(original_), link_name(callee), line);
      else if (!call.onlyReadsMemory()) policy::note_outside_call(link_name(original_), link_name(callee), is_from_system_header(callee), line);
    }
  }

  void refuse(Instruction &instruction, const std::string &what) {
    Builder builder(instruction);
    builder.call("refuse", builder.bytes(what));
    report_refusal(instruction, what);
  }

  // For what writes through a pointer behind the runtime's back.
  void require_private(Instruction &instruction, Value *pointer, const std::string &what) {
    if (!may_be_older(pointer)) return;
    Builder builder(instruction);
    builder.call("require_private", {pointer, builder.bytes(what)});
    if (is_global(pointer)) report_refusal(instruction, what);
  }

  void take(Precaution precaution, CallBase &call, const std::string &what) {
    Builder builder(call);
    if (precaution == Precaution::refuse) refuse(call, what);
    if (precaution == Precaution::declare_unseen_read) builder.call("before_unseen_read", builder.bytes(what));
    if (precaution != Precaution::require_private_pointers) return;
    for (Value *const argument : call.args()) {
      if (is_pointer(argument)) require_private(call, argument, what);
    }
  }

  void visit_fill(MemSetInst &fill) {
    if (!may_be_older(fill.getRawDest())) return;
    Builder builder(fill);
    Value *const to = fill.getRawDest(), *const len = builder.CreateZExt(fill.getLength(), builder.getInt64Ty());
    if (fill.getValue() == builder.getInt8(0)) {
      builder.call("clear", {to, len});
    } else {
      Value *const byte = builder.CreateZExt(fill.getValue(), builder.getInt32Ty());
      const FunctionCallee memset = fill.getModule()->getOrInsertFunction("memset", to->getType(), to->getType(), byte->getType(), len->getType());
      redirect(*builder.CreateCall(memset, {to, byte, len}));
    }
    fill.eraseFromParent();
  }

  void visit_intrinsic(CallBase &call) {
    const std::string name = link_name(*call.getCalledFunction());
    if (call.doesNotAccessMemory() || is_harmless_intrinsic(name)) return;
    if (isa<VAStartInst, VACopyInst>(call)) return require_private(call, call.getArgOperand(0), policy::va_list_setup);
    const policy::MachineIntrinsic intrinsic{name, call.onlyReadsMemory(), any_of(call.args(), is_pointer), !call.arg_empty(), !call.getType()->isVoidTy()};
    // It takes the machine's new state through a pointer.
    take(name == "llvm.x86.sse.ldmxcsr" ? Precaution::refuse : policy::precaution_for(intrinsic), call, name);
  }

  void visit_assembly(const InlineAsm &code, CallBase &call) {
    const Precaution precaution = policy::precaution_for(describe(code, call));
    take(precaution, call, policy::inline_assembly);
    // It will never run, and may define labels that the original has already.
    if (precaution == Precaution::refuse) call.setCalledOperand(InlineAsm::get(code.getFunctionType(), "", code.getConstraintString(), true));
  }

  // The code generator itself copies a struct that is passed by value, so it is given a local one.
  void localise_arguments(CallBase &call) {
    for (unsigned nth = 0; nth < call.arg_size(); ++nth) {
      if (!call.isByValArgument(nth) || is_own_variable(call.getArgOperand(nth))) continue;
      Builder builder(call);
      AllocaInst *const copy = builder.temporary(call.getParamByValType(nth));
      copy->setAlignment(std::max(copy->getAlign(), call.getParamAlign(nth).valueOrOne()));
      builder.call("copy", {copy, call.getArgOperand(nth), builder.getInt64(builder.size_of(copy->getAllocatedType()))});
      call.setArgOperand(nth, copy);
    }
  }

  static void log_object(CallBase &call, Value *object, std::uint64_t bytes) {
    Builder builder(call);
    if (bytes > 0 && may_be_older(object)) builder.call("before_result", {object, builder.getInt64(bytes)});
  }

  // For a callee that may be a HOLDFAST_PURE function, which logs nothing.
  static void log_result(CallBase &call) {
    if (!call.hasStructRetAttr()) return;
    log_object(call, call.getArgOperand(0), Builder(call).size_of(call.getAttributes().getParamStructRetType(0)));
  }

  static void set_callee(CallBase &call, Value *twin) {
    call.setCalledOperand(Builder(call).CreatePointerCast(twin, call.getCalledOperand()->getType()));
    call.setAttributes(without_memory_effects(call.getContext(), call.getAttributes()));
  }

  static void look_up_callee(CallBase &call, const GlobalValue *symbol) {
    log_result(call);
    Builder builder(call);
    PointerType *const pointer = byte_pointer(call.getContext());
    Constant *const name = symbol ? builder.bytes(StringRef(link_name(*symbol)).split(".ifunc").first) : ConstantPointerNull::get(pointer);
    if (call.doesNotThrow()) call.setDoesNotThrow();
    set_callee(call, builder.call("twin", {call.getCalledOperand(), name, builder.getInt8(call.onlyReadsMemory())}, pointer));
  }

  void redirect(CallBase &call) {
    auto *const symbol = dyn_cast<GlobalValue>(call.getCalledOperand()->stripPointerCasts());
    const auto *const callee = symbol ? dyn_cast<Function>(symbol->stripPointerCastsAndAliases()) : nullptr;
    if (!callee) return look_up_callee(call, symbol);
    if (is_marked_pure(*callee) && !policy::is_part_of_runtime(link_name(*callee))) Builder(call).call("before_pure", {});
    if (const auto bytes = pure_object_bytes(*callee)) return log_object(call, call.getArgOperand(0), *bytes);
    if (initialises_thread_locals(*symbol)) Builder(call).call("before_thread_local", {});
    if (runs_for_good(*callee)) return log_result(call);
    if (callee->isDeclaration() && policy::is_arithmetic(link_name(*callee))) return;
    if (policy::is_atomic_operation(link_name(*callee))) return take(Precaution::require_private_pointers, call, policy::atomic_write);
    report_call(call, *callee);
    if (Function *const twin = twins_.local_twin(*symbol)) return set_callee(call, twin);
    look_up_callee(call, symbol);
  }

  const Function &original_;
  Twins &twins_;
  const df_iterator_default_set<BasicBlock *> blocks_to_report_;
  SmallPtrSet<const Function *, 8> reported_callees_;
};

}  // namespace

void instrument(Function &twin, const Function &original, Twins &twins) {
  if (twin.hasPersonalityFn()) {
    FunctionType *const type = FunctionType::get(Type::getInt32Ty(twin.getContext()), true);
    twin.setPersonalityFn(cast<Constant>(twin.getParent()->getOrInsertFunction("__" HOLDFAST_PERSONALITY "_personality_v0", type).getCallee()));
  }
  // This is all that the twin of a pure constructor or destructor adds.
  if (const auto bytes = pure_object_bytes(original)) {
    Builder builder(twin.getEntryBlock().front());
    builder.call("before_pure", {});
    if (*bytes > 0) builder.call("before_result", {twin.getArg(0), builder.getInt64(*bytes)});
    return;
  }
  const SmallVector<Instruction *> all(make_pointer_range(instructions(twin)));
  Instrumenter instrumenter(twin, original, twins);
  for (Instruction *const instruction : all) instrumenter.examine(*instruction);
  for (Instruction *const instruction : all) instrumenter.visit(*instruction);
}

}  // namespace holdfast::pass
