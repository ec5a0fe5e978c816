// Finds the pointers in the std::variants that a function copies.
#include <clang/AST/RecordLayout.h>

#include <cstring>

#include "source.hpp"
#include "syntax.hpp"

namespace holdfast::pass {
namespace {

using namespace clang;
using policy::PointerRows;

const FieldDecl *field_named(QualType type, llvm::StringRef name) {
  if (!type->isRecordType()) return nullptr;
  for (const FieldDecl *const field : type->getAsRecordDecl()->fields()) {
    if (field->getName() == name) return field;
  }
  return nullptr;
}

struct Search {
  const ASTContext &context;
  const std::size_t index_offset;
  std::optional<PointerRows> common{};

  void note(const PointerRows &variant) {
    if (!common) common = variant;
    llvm::erase_if(*common, [&](const auto &row) {
      return llvm::none_of(variant, [&](const auto &other) { return std::memcmp(&row, &other, sizeof row) == 0; });
    });
  }

  PointerRows pointers_in(QualType type) {
    if (type->isPointerType() || type->isReferenceType() || type->isMemberFunctionPointerType()) return {{0, 0, 1}};
    if (const ConstantArrayType *const array = context.getAsConstantArrayType(type)) {
      const std::size_t stride = context.getTypeSizeInChars(array->getElementType()).getQuantity();
      return policy::pointers_in_array(pointers_in(array->getElementType()), stride, array->getSize().getZExtValue());
    }
    const CXXRecordDecl *record = type->getAsCXXRecordDecl();
    if (!record || !(record = record->getDefinition()) || record->isDependentType()) return {};
    PointerRows rows;
    if (const FieldDecl *flag = field_named(type, "_M_engaged"), *value = field_named(type, "_M_payload"); flag && value) {
      const FieldDecl *const held = field_named(value->getType(), "_M_value");
      if (held) policy::add_alternative(rows, pointers_in(held->getType()), context.getFieldOffset(flag) / 8, true);
      return rows;
    }
    if (const FieldDecl *index = field_named(type, "_M_index"), *rest = field_named(type, "_M_u"); index && rest) {
      for (int nth = 0; const FieldDecl *const first = field_named(rest->getType(), "_M_first"); ++nth) {
        policy::add_alternative(rows, pointers_in(first->getType()), context.getFieldOffset(index) / 8, nth);
        rest = field_named(rest->getType(), "_M_rest");
      }
      if (context.getFieldOffset(index) / 8 == index_offset) note(rows);
      return rows;
    }
    for (const CXXBaseSpecifier &base : record->bases()) {
      if (base.isVirtual()) continue;
      const CharUnits start = context.getASTRecordLayout(record).getBaseClassOffset(base.getType()->getAsCXXRecordDecl());
      policy::add_part(rows, pointers_in(base.getType()), start.getQuantity());
    }
    for (const FieldDecl *const field : record->fields()) policy::add_part(rows, pointers_in(field->getType()), context.getFieldOffset(field) / 8);
    for (auto &row : rows) {
      if (record->isUnion()) row.kind = row.unsure;
    }
    return rows;
  }
};

}  // namespace

PointerRows pointers_in_variant(const FunctionDecl &function, std::size_t index_offset) {
  Search search{function.getASTContext(), index_offset};
  llvm::DenseSet<const Type *> seen;
  each_statement(function, [&](const Stmt &statement) {
    const auto *const value = dyn_cast<Expr>(&statement);
    if (value && !value->getType().isNull() && seen.insert(value->getType().getTypePtr()).second) search.pointers_in(value->getType());
  });
  return search.common.value_or(PointerRows());
}

}  // namespace holdfast::pass
