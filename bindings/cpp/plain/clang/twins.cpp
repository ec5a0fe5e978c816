// Makes the twins, and the table by which the runtime finds them.
#include <llvm/Transforms/Utils/Cloning.h>
#include <llvm/Transforms/Utils/ModuleUtils.h>

#include "pass.hpp"

namespace holdfast::pass {
namespace {

bool needs_twin(const Function &function) {
  const bool only_starts_up = policy::matches(link_name(function), {"main", "_GLOBAL__*", "__cxx_global_var_init*"});
  return !only_starts_up && !is_allocator(function);
}

// A section that calls any other function throws Invalid.
bool can_have_twin(Function &function) {
  return !function.callsFunctionThatReturnsTwice() && !function.hasFnAttribute(Attribute::Naked) && !may_jump_to_kept_label(function);
}

// Any file that calls an inline function, or takes its address, has a copy of its own.
bool may_be_looked_up(const Function &function) {
  if (function.isDeclarationForLinker()) return false;
  const bool stays_out_of_line = !function.hasLocalLinkage() && function.hasFnAttribute(Attribute::NoInline);
  return !function.isDiscardableIfUnused() || function.hasAddressTaken() || stays_out_of_line;
}

bool is_same_everywhere(const GlobalValue &symbol) {
  return symbol.hasLinkOnceODRLinkage() || symbol.hasWeakODRLinkage() || symbol.hasAvailableExternallyLinkage();
}

// Whether the name may come to mean another function: a strong one over our weak one, or one in another library.
bool may_be_replaced(const GlobalValue &symbol) { return !is_same_everywhere(symbol) && (symbol.isInterposable() || !symbol.isDSOLocal()); }

Function *copy_function(Function &original) {
  ValueToValueMapTy copies;
  Function *const twin = CloneFunction(&original, copies);
  // Not GCC's name for it, whose twins the linker must not take for ours.
  twin->setName(link_name(original) + ".llvm_twin");
  twin->setAttributes(without_memory_effects(twin->getContext(), twin->getAttributes()));
  twin->addFnAttr(twin_attribute);
  // That is for -fsanitize=function, and leads to the original.
  twin->setPrologueData(nullptr);
  // A pragma may demand vectors, and the optimiser would warn that a loop of calls cannot have them.
  for (BasicBlock &block : *twin) block.getTerminator()->setMetadata(LLVMContext::MD_loop, nullptr);
  twin->setComdat(nullptr);
  twin->setLinkage(GlobalValue::InternalLinkage);
  // The twin has a group of its own, because the original that the linker keeps may come from a file that was built without the pass.
  if (is_same_everywhere(original)) {
    twin->setLinkage(GlobalValue::LinkOnceODRLinkage);
    twin->setVisibility(GlobalValue::HiddenVisibility);
    twin->setComdat(twin->getParent()->getOrInsertComdat(twin->getName()));
  }
  return twin;
}

// This very definition, whatever its name comes to mean.
Constant *address_for_table(Function &function) {
  // The table must not lead into a group that the linker discards.
  if (function.hasLocalLinkage()) function.setComdat(nullptr);
  Constant *address = &function;
  if (may_be_replaced(function)) address = GlobalAlias::create(GlobalValue::PrivateLinkage, "holdfast_original", &function);
  return ConstantExpr::getPointerCast(address, byte_pointer(function.getContext()));
}

void write_table(Module &module, std::vector<Constant *> words) {
  if (words.empty()) return;
  PointerType *const pointer = byte_pointer(module.getContext());
  // The runtime skips an entry that has no original.
  auto *const registration = cast<Function>(module.getOrInsertFunction(HOLDFAST_MODULE_SYMBOL, Type::getVoidTy(module.getContext())).getCallee());
  registration->setVisibility(GlobalValue::HiddenVisibility);
  words.insert(words.end(), {ConstantPointerNull::get(pointer), ConstantExpr::getPointerCast(registration, pointer)});

  ArrayType *const type = ArrayType::get(pointer, words.size());
  auto *const table = new GlobalVariable(module, type, false, GlobalValue::PrivateLinkage, ConstantArray::get(type, words), "holdfast_table");
  table->setSection(HOLDFAST_TWINS_SECTION);
  table->setAlignment(Align(alignof(holdfast_plain_pair)));
  appendToUsed(module, table);
}

}  // namespace

AttributeList without_memory_effects(LLVMContext &context, AttributeList attributes) {
  for (const char *name : {"readnone", "readonly", "argmemonly", "memory", "speculatable", "builtin", "allocsize"}) {
    const Attribute::AttrKind kind = Attribute::getAttrKindFromName(name);
    if (kind != Attribute::None) attributes = attributes.removeFnAttribute(context, kind);
  }
  return attributes;
}

void Twins::add_to(Module &module) {
  Twins twins(module);
  std::vector<Function *> listed;
  for (Function &function : module) {
    if (!function.isDeclaration() && is_marked_pure(function)) keep_from_folding(function);
    if (may_be_looked_up(function)) listed.push_back(&function);
  }
  std::vector<Constant *> table;
  for (Function *const original : listed) {
    Function *const twin = twins.twin_of(*original);
    if (twin) table.insert(table.end(), {address_for_table(*original), address_for_table(*twin)});
  }
  while (!twins.pending_.empty()) {
    Function *const original = twins.pending_.back();
    twins.pending_.pop_back();
    instrument(*twins.twin_of(*original), *original, twins);
  }
  write_table(module, std::move(table));
}

Function *Twins::twin_of(Function &original) {
  if (runs_for_good(original) && !pure_object_bytes(original)) return &original;
  const auto [entry, is_new] = twin_by_original_.try_emplace(&original);
  if (!is_new || !needs_twin(original)) return entry->second;
  if (can_have_twin(original)) {
    entry->second = copy_function(original);
    pending_.push_back(&original);
  } else {
    policy::note_lack_of_twin(link_name(original));
  }
  return entry->second;
}

Function *Twins::local_twin(GlobalValue &callee) {
  auto *const function = dyn_cast<Function>(callee.stripPointerCastsAndAliases());
  return function && !function->isDeclaration() && !may_be_replaced(callee) ? twin_of(*function) : nullptr;
}

}  // namespace holdfast::pass
