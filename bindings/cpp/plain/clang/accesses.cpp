// Routes loads, stores and copies through the runtime.
#include <llvm/Analysis/ValueTracking.h>
#include <llvm/IR/Operator.h>

#include "pass.hpp"

namespace holdfast::pass {
namespace {

using policy::PointerRows;

// Where a type is sure to have pointers. A union is not.
PointerRows pointers_in(Type *type, const DataLayout &layout) {
  if (type->isPointerTy()) return {{0, 0, 1}};
  if (type->isArrayTy() && layout.getTypeAllocSize(type) > 0) {
    Type *const element = type->getArrayElementType();
    return policy::pointers_in_array(pointers_in(element, layout), layout.getTypeAllocSize(element), type->getArrayNumElements());
  }
  auto *const record = dyn_cast<StructType>(type);
  if (!record || (record->hasName() && policy::matches(record->getName().str(), {"union.*"}))) return {};
  PointerRows rows;
  for (unsigned nth = 0; nth < record->getNumElements(); ++nth) {
    const std::uint64_t start = layout.getStructLayout(record)->getElementOffset(nth);
    for (const auto &row : pointers_in(record->getElementType(nth), layout)) rows.push_back({start + row.offset, row.stride, row.count});
  }
  return rows;
}

// Those from `start` on, counted from there.
PointerRows pointers_from(std::uint64_t start, const PointerRows &all) {
  PointerRows rows;
  for (const auto &row : all) {
    const std::size_t skipped = row.offset >= start ? 0 : row.stride ? divideCeil(start - row.offset, row.stride) : row.count;
    if (skipped < row.count) rows.push_back({row.offset + skipped * row.stride - start, row.stride, row.count - skipped});
  }
  return rows;
}

// The pointers in so many bytes at an address, if its computation names a type that covers them. See copies.cpp.
// That may be a type around them, since a class's own assignment copies a run of fields at once.
PointerRows pointers_at(Value *address, std::uint64_t len, const DataLayout &layout) {
  for (APInt offset(64, 0);;) {
    while (auto *const cast = dyn_cast<BitCastOperator>(address)) address = cast->getOperand(0);
    auto *const step = dyn_cast<GEPOperator>(address);
    const auto covers = [&](Type *type) { return type->isSized() && !offset.isNegative() && offset.getZExtValue() + len <= layout.getTypeAllocSize(type); };
    const auto within = [&](Type *type) { return pointers_from(offset.getZExtValue(), pointers_in(type, layout)); };
    if (auto *const global = dyn_cast<GlobalVariable>(address); global && covers(global->getValueType())) return within(global->getValueType());
    if (auto *const local = dyn_cast<AllocaInst>(address); local && covers(local->getAllocatedType())) return within(local->getAllocatedType());
    if (step && covers(step->getResultElementType())) return within(step->getResultElementType());
    if (!step || !step->accumulateConstantOffset(layout, offset)) return {};
    if (covers(step->getSourceElementType())) return within(step->getSourceElementType());
    address = step->getPointerOperand();
  }
}

// As `holdfast_plain_copy_elements` takes them.
PointerRows pointers_in_elements(Value *address, const DataLayout &layout) {
  if (auto *const cast = dyn_cast<BitCastOperator>(address)) address = cast->getOperand(0);
  auto *const first = dyn_cast<GEPOperator>(address);
  PointerRows rows = first ? pointers_in(first->getResultElementType(), layout) : PointerRows();
  if (!rows.empty()) rows.insert(rows.begin(), {0, layout.getTypeAllocSize(first->getResultElementType()), 0});
  return rows;
}

void copy_with(Builder &builder, const char *function, Value *to, Value *from, Value *len, const PointerRows &rows) {
  if (rows.empty()) {
    builder.call("copy", {to, from, len});
    return;
  }
  Constant *const table = builder.bytes({reinterpret_cast<const char *>(rows.data()), rows.size() * sizeof rows[0]});
  builder.call(function, {to, from, len, table, builder.getInt64(rows.size())});
}

// The integer as which the runtime loads and stores this type, or null.
IntegerType *word_for(Type *type) {
  const std::uint64_t bits = type->isPointerTy() ? 64 : std::uint64_t{type->getPrimitiveSizeInBits()};
  return bits >= 8 && bits <= 64 && isPowerOf2_64(bits) ? IntegerType::get(type->getContext(), bits) : nullptr;
}

std::string bytes_in(IntegerType *word) { return std::to_string(word->getBitWidth() / 8); }

bool is_direct(Value *address) { return is_own_variable(address) || is_known_constant(address); }

Value *typed_address(Builder &builder, Value *address, [[maybe_unused]] Type *type) {
#if LLVM_VERSION_MAJOR < 17
  return builder.CreatePointerCast(address, type->getPointerTo());
#else
  return builder.CreatePointerCast(address, builder.getPtrTy());
#endif
}

void declare_index(Builder &builder, Value *to) {
  if (!builder.GetInsertBlock()->getParent()->hasOptNone() || is_own_variable(to) || &base_of(to) == to) return;
  builder.call("before_indexed_write", {&base_of(to), to});
}

// A pointer is loaded as one, or the optimiser would lose track of what it points to.
void unroute_load(CallInst &call) {
  Builder builder(call);
  const auto load_as = [&](Type *type) { return builder.CreateAlignedLoad(type, typed_address(builder, call.getArgOperand(0), type), Align(1)); };
  for (User *const user : call.users()) {
    if (isa<IntToPtrInst>(user)) user->replaceAllUsesWith(load_as(user->getType()));
  }
  call.replaceAllUsesWith(load_as(call.getType()));
}

// Returns whether the call is no longer needed.
bool unroute(CallInst &call) {
  StringRef name = call.getCalledOperand()->getName();
  if (!name.consume_front("holdfast_plain_") || call.arg_empty()) return false;
  Value *const address = call.getArgOperand(0);
  Builder builder(call);
  if (name.consume_front("load") && is_direct(address)) {
    unroute_load(call);
  } else if (name.consume_front("store") && is_own_variable(address)) {
    builder.CreateAlignedStore(call.getArgOperand(1), typed_address(builder, address, call.getArgOperand(1)->getType()), Align(1));
  } else if (name.consume_front("copy") && is_own_variable(address) && is_direct(call.getArgOperand(1))) {
    builder.CreateMemMove(address, Align(1), call.getArgOperand(1), Align(1), call.getArgOperand(2));
  } else if (name == "clear" && is_own_variable(address)) {
    builder.CreateMemSet(address, builder.getInt8(0), call.getArgOperand(1), Align(1));
  } else {
    return false;
  }
  return true;
}

}  // namespace

CallInst *Builder::call(const std::string &name, ArrayRef<Value *> arguments, Type *result) {
  SmallVector<Value *> values;
  SmallVector<Type *> types;
  for (Value *const argument : arguments) {
    values.push_back(argument->getType()->isPointerTy() ? CreatePointerBitCastOrAddrSpaceCast(argument, byte_pointer(Context)) : argument);
    types.push_back(values.back()->getType());
  }
  FunctionType *const type = FunctionType::get(result ? result : getVoidTy(), types, false);
  CallInst *const call = CreateCall(BB->getModule()->getOrInsertFunction("holdfast_plain_" + name, type), values);
  call->setDoesNotThrow();
  for (unsigned nth = 0; nth < types.size(); ++nth) {
    if (types[nth]->isIntegerTy(8) || types[nth]->isIntegerTy(16)) call->addParamAttr(nth, Attribute::ZExt);
  }
  return call;
}

Constant *Builder::bytes(StringRef content) { return CreateGlobalString(content); }

AllocaInst *Builder::temporary(Type *type) { return IRBuilder<>(&BB->getParent()->getEntryBlock().front()).CreateAlloca(type); }

std::uint64_t Builder::size_of(Type *type) { return BB->getModule()->getDataLayout().getTypeStoreSize(type); }

Value &base_of(Value *address) { return *getUnderlyingObject(address, 0); }

bool is_own_variable(Value *address) {
  const auto *const parameter = dyn_cast<Argument>(&base_of(address));
  return isa<AllocaInst>(base_of(address)) || (parameter && parameter->hasByValAttr());
}

// A `const` that another file defines may be set as the process starts, to a value of its own. The runtime can tell by its address.
bool is_known_constant(Value *address) {
  const auto *const variable = dyn_cast<GlobalVariable>(&base_of(address));
  return variable && variable->isConstant() && variable->hasDefinitiveInitializer();
}

void route_load(LoadInst &load) {
  Builder builder(load);
  Type *const type = load.getType();
  if (IntegerType *const word = word_for(type)) {
    load.replaceAllUsesWith(builder.CreateBitOrPointerCast(builder.call("load" + bytes_in(word), load.getPointerOperand(), word), type));
  } else {
    AllocaInst *const copy = builder.temporary(type);
    builder.call("copy", {copy, load.getPointerOperand(), builder.getInt64(builder.size_of(type))});
    load.replaceAllUsesWith(builder.CreateLoad(type, copy));
  }
  load.eraseFromParent();
}

void route_store(StoreInst &store) {
  Builder builder(store);
  Value *const to = store.getPointerOperand(), *const value = store.getValueOperand();
  Type *const type = value->getType();
  declare_index(builder, to);
  if (type->isPointerTy()) {
    builder.call("store_pointer", {to, value});
  } else if (IntegerType *const word = word_for(type)) {
    builder.call("store" + bytes_in(word), {to, builder.CreateBitCast(value, word)});
  } else {
    AllocaInst *const copy = builder.temporary(type);
    builder.CreateStore(value, copy);
    copy_with(builder, "copy_pointers", to, copy, builder.getInt64(builder.size_of(type)), pointers_in(type, store.getModule()->getDataLayout()));
  }
  store.eraseFromParent();
}

void route_copy(MemTransferInst &copy, bool is_of_whole_elements) {
  Value *const to = copy.getRawDest(), *const from = copy.getRawSource();
  if (is_own_variable(to) && is_direct(from)) return;
  Builder builder(copy);
  const DataLayout &layout = copy.getModule()->getDataLayout();
  Value *const len = builder.CreateZExt(copy.getLength(), builder.getInt64Ty());
  const auto *const known_len = dyn_cast<ConstantInt>(len);
  if (known_len && !known_len->isZero()) declare_index(builder, to);
  const PointerRows rows = known_len && !is_own_variable(to) ? pointers_at(from, known_len->getZExtValue(), layout) : PointerRows();
  if (is_of_whole_elements && !known_len) copy_with(builder, "copy_elements", to, from, len, pointers_in_elements(to, layout));
  else copy_with(builder, "copy_pointers", to, from, len, rows);
  copy.eraseFromParent();
}

bool unroute_own_variables(Function &twin) {
  bool has_changed = false;
  for (Instruction &instruction : make_early_inc_range(instructions(twin))) {
    auto *const call = dyn_cast<CallInst>(&instruction);
    if (!call || !unroute(*call)) continue;
    call->eraseFromParent();
    has_changed = true;
  }
  return has_changed;
}

}  // namespace holdfast::pass
