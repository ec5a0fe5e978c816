// Finds the padding of a type. Clang has no `__builtin_clear_padding`, which holdfast/procedures.hpp needs.
#include <clang/AST/RecordLayout.h>

#include "source.hpp"
#include "syntax.hpp"

namespace holdfast::pass {
namespace {

using namespace clang;

void exclude_data(const ASTContext &context, QualType type, std::uint64_t start, llvm::BitVector &padding) {
  const auto bytes_in = [&](QualType part) -> std::uint64_t { return context.getTypeSizeInChars(part).getQuantity(); };
  const QualType element = context.getBaseElementType(type);
  const CXXRecordDecl *const record = element->getAsCXXRecordDecl();
  const std::uint64_t end = start + bytes_in(type);
  if (!record) padding.reset(start, end);
  for (; record && start < end; start += bytes_in(element)) {
    const ASTRecordLayout &layout = context.getASTRecordLayout(record);
    for (const CXXBaseSpecifier &base : record->bases()) {
      exclude_data(context, base.getType(), start + layout.getBaseClassOffset(base.getType()->getAsCXXRecordDecl()).getQuantity(), padding);
    }
    for (const FieldDecl *const field : record->fields()) {
      const std::uint64_t bit = 8 * start + layout.getFieldOffset(field->getFieldIndex());
      if (!field->isBitField()) exclude_data(context, field->getType(), bit / 8, padding);
      else padding.reset(bit / 8, (bit + field->getBitWidth()->EvaluateKnownConstInt(context).getZExtValue() + 7) / 8);
    }
  }
}

}  // namespace

llvm::BitVector padding_of_argument(const FunctionDecl &function) {
  const QualType type = function.getParamDecl(0)->getType()->getPointeeType();
  llvm::BitVector padding(function.getASTContext().getTypeSizeInChars(type).getQuantity(), true);
  exclude_data(function.getASTContext(), type, 0, padding);
  return padding;
}

}  // namespace holdfast::pass
