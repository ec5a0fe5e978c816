// Finds what ../policy/rules.hpp asks about a HOLDFAST_PURE function.
#include <clang/AST/Attr.h>
#include <clang/AST/StmtCXX.h>

#include "../policy/rules.hpp"
#include "source.hpp"
#include "syntax.hpp"

namespace holdfast::pass {
namespace {

using namespace clang;

enum class Work { construction, destruction };

// An implicit constructor counts as `constexpr` whatever its members' initialisers do, so we look at the bodies too.
bool only_computes(const FunctionDecl *function, llvm::DenseSet<const FunctionDecl *> &seen) {
  if (!function) return false;
  if (!seen.insert(function).second || is_marked_pure(*function) || function->isTrivial()) return true;
  if (!function->isConstexpr() && !function->hasAttr<ConstAttr>()) return false;
  bool computes = true;
  each_statement(*function, [&](const Stmt &statement) {
    if (const auto *const call = dyn_cast<CallExpr>(&statement)) computes &= only_computes(call->getDirectCallee(), seen);
    if (const auto *const construction = dyn_cast<CXXConstructExpr>(&statement)) computes &= only_computes(construction->getConstructor(), seen);
    const auto *const name = dyn_cast<DeclRefExpr>(&statement);
    const auto *const variable = name ? dyn_cast<VarDecl>(name->getDecl()) : nullptr;
    if (variable && variable->hasGlobalStorage()) computes &= variable->getType().isConstQualified();
  });
  return computes;
}

// Whether the bodies that the class itself has for this work can be run in each try.
bool has_harmless_bodies(const CXXRecordDecl &type, Work work) {
  if (work == Work::destruction) {
    const CXXDestructorDecl *const destructor = type.getDestructor();
    return !destructor || !destructor->isUserProvided() || is_marked_pure(*destructor);
  }
  return llvm::all_of(type.decls(), [](const Decl *member) {
    const auto *const constructor = dyn_cast_or_null<CXXConstructorDecl>(member->getAsFunction());
    llvm::DenseSet<const FunctionDecl *> seen;
    // Any other constructor runs only because the author calls it.
    return !constructor || !constructor->isDefaultConstructor() || only_computes(constructor, seen);
  });
}

bool has_harmless_parts(const CXXRecordDecl &type, Work work) {
  const auto is_harmless = [&](QualType part_type) {
    const CXXRecordDecl *const part = part_type->getBaseElementTypeUnsafe()->getAsCXXRecordDecl();
    const bool runs_code = part && (work == Work::construction ? part->hasNonTrivialDefaultConstructor() : part->hasNonTrivialDestructor());
    return !runs_code || (has_harmless_bodies(*part, work) && has_harmless_parts(*part, work));
  };
  if (type.isUnion()) return true;
  return llvm::all_of(type.bases(), [&](const CXXBaseSpecifier &base) { return is_harmless(base.getType()); }) &&
         llvm::all_of(type.fields(), [&](const FieldDecl *field) { return is_harmless(field->getType()); });
}

}  // namespace

bool is_marked_pure(const FunctionDecl &function) {
  const auto is_the_mark = [](const AnnotateAttr *note) { return note->getAnnotation() == policy::pure_attribute; };
  return llvm::any_of(function.getMostRecentDecl()->specific_attrs<AnnotateAttr>(), is_the_mark);
}

void examine_pure_function(const FunctionDecl &function) {
  if (llvm::isa_and_nonnull<CoroutineBodyStmt>(function.getBody())) return stop_build(function, policy::objection_to_pure_coroutine);
  if (!isa<CXXConstructorDecl, CXXDestructorDecl>(function) || !function.isFirstDecl()) return;
  const auto *const constructor = dyn_cast<CXXConstructorDecl>(function.getMostRecentDecl());
  const CXXRecordDecl &type = *cast<CXXMethodDecl>(function).getParent();
  policy::PureObject facts{};
  facts.is_constructor = constructor;
  facts.has_virtual_base = type.getNumVBases() > 0;
  facts.copies_members = constructor && constructor->isDefaulted() && constructor->isCopyOrMoveConstructor() && !constructor->isTrivial();
  facts.has_harmless_parts = has_harmless_parts(type, constructor ? Work::construction : Work::destruction);
  stop_build(function, policy::objection_to(facts));
}

}  // namespace holdfast::pass
