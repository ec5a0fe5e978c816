// Clang copies a struct by a `memcpy` between pointers that have no type, and the runtime must know which of the words are
// pointers. So we turn the copy's source `x` into `(&x)[0]`. That means the same, and leaves an instruction that names the type.
#include <clang/Basic/Builtins.h>

#include "../policy/pointers.hpp"
#include "source.hpp"
#include "syntax.hpp"

namespace holdfast::pass {
namespace {

using namespace clang;

Expr *address_of(ASTContext &context, Expr *object) {
  const QualType type = context.getPointerType(object->getType());
  return UnaryOperator::Create(context, object, UO_AddrOf, type, VK_PRValue, OK_Ordinary, object->getBeginLoc(), false, {});
}

Expr *first_at(ASTContext &context, Expr *pointer, ExprValueKind kind) {
  Expr *const zero = IntegerLiteral::Create(context, llvm::APInt(context.getIntWidth(context.LongTy), 0), context.LongTy, pointer->getEndLoc());
  return new (context) ArraySubscriptExpr(pointer, zero, pointer->getType()->getPointeeType(), kind, OK_Ordinary, pointer->getEndLoc());
}

Expr *revealed(ASTContext &context, Expr *object) {
  const bool needs_it = object->isGLValue() && object->getType()->isRecordType() && !isa<ArraySubscriptExpr>(object);
  return needs_it ? first_at(context, address_of(context, object), object->getValueKind()) : object;
}

void reveal_struct(ASTContext &context, Stmt &statement) {
  if (auto *const construction = dyn_cast<CXXConstructExpr>(&statement)) {
    const bool is_copy = construction->getConstructor()->isTrivial() && construction->getNumArgs() == 1 && !construction->isElidable();
    if (is_copy) construction->setArg(0, revealed(context, construction->getArg(0)));
  } else if (auto *const call = dyn_cast<CallExpr>(&statement)) {
    const FunctionDecl *const callee = call->getDirectCallee();
    if (!callee || !callee->isTrivial() || callee->getOverloadedOperator() != OO_Equal) return;
    const unsigned last = call->getNumArgs() - 1;
    call->setArg(last, revealed(context, call->getArg(last)));
  } else if (auto *const in_c = dyn_cast<ImplicitCastExpr>(&statement); in_c && in_c->getCastKind() == CK_LValueToRValue) {
    in_c->setSubExpr(revealed(context, in_c->getSubExpr()));
  }
}

void reveal_elements(ASTContext &context, Stmt &statement) {
  auto *const call = dyn_cast<CallExpr>(&statement);
  const unsigned builtin = call ? call->getBuiltinCallee() : 0;
  if (builtin != Builtin::BI__builtin_memmove && builtin != Builtin::BI__builtin_memcpy) return;
  auto *const to_void = dyn_cast<ImplicitCastExpr>(call->getArg(0));
  if (!to_void || to_void->getCastKind() != CK_BitCast) return;
  to_void->setSubExpr(address_of(context, first_at(context, to_void->getSubExpr(), VK_LValue)));
}

}  // namespace

void reveal_copied_types(FunctionDecl &function) {
  const bool copies_elements = policy::copies_whole_elements(file_of(function));
  each_statement(function, [&](Stmt &statement) {
    reveal_struct(function.getASTContext(), statement);
    if (copies_elements) reveal_elements(function.getASTContext(), statement);
  });
}

}  // namespace holdfast::pass
