// Routes loads, stores and copies through the runtime.
#include <llvm/Analysis/ValueTracking.h>
#include <llvm/IR/Operator.h>

#include "pass.hpp"

namespace holdfast::pass {
namespace {

using policy::PointerRows;

bool is_named(const Type *type, const char *pattern) {
  const auto *const record = dyn_cast<StructType>(type);
  return record && record->hasName() && policy::matches(record->getName().str(), {pattern});
}

// `user` is the function that copies it.
PointerRows pointers_in(Type *type, const Function &user) {
  const DataLayout &layout = user.getParent()->getDataLayout();
  if (type->isPointerTy()) return {{0, 0, 1}};
  if (type->isArrayTy() && layout.getTypeAllocSize(type) > 0) {
    Type *const element = type->getArrayElementType();
    return policy::pointers_in_array(pointers_in(element, user), layout.getTypeAllocSize(element), type->getArrayNumElements());
  }
  auto *const record = dyn_cast<StructType>(type);
  if (!record) return {};
  const auto start_of = [&](unsigned nth) -> std::size_t { return layout.getStructLayout(record)->getElementOffset(nth); };
  Type *const word = Type::getInt64Ty(type->getContext());
  if (record == StructType::get(word, word)) return {{0, 0, 1, holdfast_plain_pointer_row::of_member}};
  // LLVM knows only a union's largest member.
  if (is_named(type, "union.*")) return {{0, sizeof(void *), layout.getTypeAllocSize(type) / sizeof(void *), holdfast_plain_pointer_row::unsure}};
  PointerRows rows;
  if (record->getNumElements() >= 2 && is_named(record->getElementType(0), "union.*")) {
    if (is_named(type, "struct.std::__detail::__variant::_Variant_storage*")) return pointers_in_variant(user, start_of(1));
    if (is_named(type, "struct.std::_Optional_payload_base*")) {
      policy::add_alternative(rows, pointers_in(record->getElementType(0)->getStructElementType(0), user), start_of(1), true);
      return rows;
    }
  }
  for (unsigned nth = 0; nth < record->getNumElements(); ++nth) {
    Type *const field = record->getElementType(nth);
    policy::add_part(rows, field == word ? policy::wide_number() : pointers_in(field, user), start_of(nth));
  }
  return rows;
}

// Those from `start` on, counted from there.
PointerRows pointers_from(std::uint64_t start, const PointerRows &all) {
  PointerRows rows;
  for (const auto &row : all) {
    const std::size_t skipped = row.offset >= start ? 0 : row.stride ? divideCeil(start - row.offset, row.stride) : row.count;
    if (skipped < row.count) rows.push_back(policy::moved(row, row.offset + skipped * row.stride - start, row.stride, row.count - skipped));
  }
  return rows;
}

// The pointers in so many bytes at an address, if its computation names a type that covers them. See copies.cpp.
// That may be a type around them, since a class's own assignment copies a run of fields at once.
std::optional<PointerRows> pointers_at(Value *address, std::uint64_t len, const Function &user) {
  const DataLayout &layout = user.getParent()->getDataLayout();
  for (APInt offset(64, 0);;) {
    while (auto *const cast = dyn_cast<BitCastOperator>(address)) address = cast->getOperand(0);
    auto *const step = dyn_cast<GEPOperator>(address);
    const auto covers = [&](Type *type) { return type->isSized() && !offset.isNegative() && offset.getZExtValue() + len <= layout.getTypeAllocSize(type); };
    const auto within = [&](Type *type) { return pointers_from(offset.getZExtValue(), pointers_in(type, user)); };
    if (auto *const global = dyn_cast<GlobalVariable>(address); global && covers(global->getValueType())) return within(global->getValueType());
    if (auto *const local = dyn_cast<AllocaInst>(address); local && covers(local->getAllocatedType())) return within(local->getAllocatedType());
    if (step && covers(step->getResultElementType())) return within(step->getResultElementType());
    if (!step || !step->accumulateConstantOffset(layout, offset)) return {};
    if (covers(step->getSourceElementType())) return within(step->getSourceElementType());
    address = step->getPointerOperand();
  }
}

// As `holdfast_plain_copy_elements` takes them.
std::optional<PointerRows> pointers_in_elements(Value *address, const Function &user) {
  if (auto *const cast = dyn_cast<BitCastOperator>(address)) address = cast->getOperand(0);
  auto *const first = dyn_cast<GEPOperator>(address);
  if (!first) return std::nullopt;
  Type *const element = first->getResultElementType();
  PointerRows rows = pointers_in(element, user);
  if (rows.empty() && !element->isStructTy()) return std::nullopt;
  rows.insert(rows.begin(), {0, user.getParent()->getDataLayout().getTypeAllocSize(element), 0});
  return rows;
}

void copy_with(Builder &builder, const char *function, Value *to, Value *from, Value *len, const std::optional<PointerRows> &rows) {
  if (!rows) {
    builder.call("copy", {to, from, len});
    return;
  }
  Constant *const table = builder.bytes({reinterpret_cast<const char *>(rows->data()), rows->size() * sizeof(holdfast_plain_pointer_row)});
  builder.call(function, {to, from, len, table, builder.getInt64(rows->size())});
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

void route_store(StoreInst &store, const Function &original) {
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
    copy_with(builder, "copy_pointers", to, copy, builder.getInt64(builder.size_of(type)), pointers_in(type, original));
  }
  store.eraseFromParent();
}

void route_copy(MemTransferInst &copy, const Function &original) {
  Value *const to = copy.getRawDest(), *const from = copy.getRawSource();
  if (is_own_variable(to) && is_direct(from)) return;
  Builder builder(copy);
  Value *const len = builder.CreateZExt(copy.getLength(), builder.getInt64Ty());
  const auto *const known_len = dyn_cast<ConstantInt>(len);
  if (known_len && !known_len->isZero()) declare_index(builder, to);
  const auto rows = known_len && !is_own_variable(to) ? pointers_at(from, known_len->getZExtValue(), original) : std::nullopt;
  const bool is_of_whole_elements = policy::copies_whole_elements(file_of(original));
  if (is_of_whole_elements && !known_len) copy_with(builder, "copy_elements", to, from, len, pointers_in_elements(to, original));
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
