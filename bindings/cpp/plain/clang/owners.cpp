// Finds the owners (see ../abi.hpp) that a function may change.
#include "../policy/rules.hpp"
#include "source.hpp"
#include "syntax.hpp"

namespace holdfast::pass {
namespace {

using namespace clang;

std::vector<std::size_t> owners_in(QualType type) {
  const CXXRecordDecl *record = type->getAsCXXRecordDecl();
  if (!record || !(record = record->getDefinition()) || record->isUnion() || type.isConstQualified()) return {};
  const ASTContext &context = record->getASTContext();
  policy::Class facts{};
  facts.name = record->getNameAsString();
  facts.is_from_system_header = context.getSourceManager().isInSystemHeader(record->getLocation());
  facts.size = context.getTypeSizeInChars(type).getQuantity();
  facts.has_own_destructor = record->getDestructor() && record->getDestructor()->isUserProvided();
  facts.has_own_move = llvm::any_of(record->ctors(), [](const CXXConstructorDecl *each) { return each->isMoveConstructor() && each->isUserProvided(); });
  for (const FieldDecl *const field : record->fields()) {
    if (field->getType()->isPointerType()) facts.pointers.push_back(context.getFieldOffset(field) / 8);
  }
  return policy::owners_in(facts);
}

}  // namespace

std::vector<OwnerUse> owners_changed_by(const FunctionDecl &function) {
  std::vector<OwnerUse> uses;
  unsigned nth = 0;
  if (const auto *const method = dyn_cast<CXXMethodDecl>(&function); method && method->isInstance()) {
    auto event = holdfast_plain_owner_changed;
    if (isa<CXXConstructorDecl>(method)) event = holdfast_plain_owner_made;
    if (isa<CXXDestructorDecl>(method)) event = holdfast_plain_owner_destroyed;
    for (const std::size_t offset : owners_in(method->getThisType()->getPointeeType())) uses.push_back({nth, offset, event});
    ++nth;
  }
  if (uses.empty() && function.getNameAsString() != "swap") return {};
  for (const ParmVarDecl *const parameter : function.parameters()) {
    if (parameter->getType()->isReferenceType()) {
      for (const std::size_t offset : owners_in(parameter->getType()->getPointeeType())) uses.push_back({nth, offset, holdfast_plain_owner_changed});
    }
    ++nth;
  }
  return uses;
}

}  // namespace holdfast::pass
