// Walking Clang's syntax tree. Its own RecursiveASTVisitor would double the time that this plugin takes to build.
#pragma once

#include <clang/AST/ASTContext.h>
#include <clang/AST/ExprCXX.h>
#include <clang/Basic/SourceManager.h>

namespace holdfast::pass {

template <class Visit>
void each_statement(clang::Stmt *statement, const Visit &visit) {
  if (!statement) return;
  if (auto *const member = llvm::dyn_cast<clang::CXXDefaultInitExpr>(statement)) return each_statement(member->getExpr(), visit);
  // A lambda's body belongs to another function.
  const auto *const lambda = llvm::dyn_cast<clang::LambdaExpr>(statement);
  for (clang::Stmt *const child : statement->children()) {
    if (!lambda || child != lambda->getBody()) each_statement(child, visit);
  }
  visit(*statement);
}

template <class Visit>
void each_statement(const clang::FunctionDecl &function, const Visit &visit) {
  const clang::FunctionDecl *definition = nullptr;
  each_statement(function.getBody(definition), visit);
  if (const auto *const constructor = llvm::dyn_cast_or_null<clang::CXXConstructorDecl>(definition)) {
    for (const clang::CXXCtorInitializer *const part : constructor->inits()) each_statement(part->getInit(), visit);
  }
}

inline std::string file_of(const clang::Decl &declaration) {
  const clang::SourceManager &sources = declaration.getASTContext().getSourceManager();
  return sources.getFilename(sources.getExpansionLoc(declaration.getLocation())).str();
}

}  // namespace holdfast::pass
