// Finds the declaration behind each function of the generated code.
//
// A definition is put in a section that is named after its number, and taken out again once the code is there. Clang would drop an
// annotation from a constructor. A mere declaration has external linkage, and so a link name that we can work out.
#include "source.hpp"

#include <clang/AST/Attr.h>
#include <clang/AST/DeclFriend.h>
#include <clang/AST/Mangle.h>
#include <llvm/IR/Module.h>

#include "../policy/names.hpp"
#include "../policy/rules.hpp"
#include "syntax.hpp"

namespace holdfast::pass {
namespace {

using namespace clang;

struct Definition {
  const FunctionDecl *function;
  llvm::StringRef own_section;
};

llvm::StringMap<Definition> definition_by_section;
std::vector<const FunctionDecl *> declarations;
llvm::DenseSet<const FunctionDecl *> prepared;
llvm::StringMap<const FunctionDecl *> source_by_name;

const FunctionDecl *source_of(const llvm::Function &function) { return source_by_name.lookup(function.getName()); }

template <class Visit>
void each_function(Decl *declaration, llvm::DenseSet<Decl *> &seen, const Visit &visit) {
  if (!declaration || !seen.insert(declaration).second) return;
  const auto descend = [&](auto children) {
    for (Decl *const child : children) each_function(child, seen, visit);
  };
  if (auto *const function = dyn_cast<FunctionDecl>(declaration); function && !function->isDependentContext()) visit(*function);
  if (auto *const scope = dyn_cast<DeclContext>(declaration)) descend(scope->decls());
  if (auto *const pattern = dyn_cast<FunctionTemplateDecl>(declaration)) descend(pattern->specializations());
  if (auto *const pattern = dyn_cast<ClassTemplateDecl>(declaration)) descend(pattern->specializations());
  if (auto *const mention = dyn_cast<FriendDecl>(declaration)) each_function(mention->getFriendDecl(), seen, visit);
}

void prepare_definition(FunctionDecl &function) {
  if (!function.doesThisDeclarationHaveABody() || !prepared.insert(&function).second) return;
  const std::string section = "holdfast" + std::to_string(definition_by_section.size());
  const auto *const own = function.getAttr<SectionAttr>();
  definition_by_section[section] = {&function, own ? own->getName() : ""};
  for (FunctionDecl *const declaration : function.redecls()) {
    declaration->dropAttr<SectionAttr>();
    declaration->addAttr(SectionAttr::CreateImplicit(function.getASTContext(), section));
  }
  reveal_copied_types(function);
}

void name_definitions(llvm::Module &module) {
  for (llvm::Function &function : module) {
    const Definition definition = definition_by_section.lookup(function.getSection());
    if (!definition.function) continue;
    source_by_name[function.getName()] = definition.function;
    function.setSection(definition.own_section);
  }
}

bool has_object(const FunctionDecl &function) { return isa<CXXConstructorDecl, CXXDestructorDecl>(function); }

void name_declarations() {
  if (declarations.empty()) return;
  ASTNameGenerator names(declarations[0]->getASTContext());
  for (const FunctionDecl *const function : declarations) {
    for (const std::string &name : has_object(*function) ? names.getAllManglings(function) : std::vector{names.getName(function)}) {
      source_by_name.try_emplace(name, function);
    }
  }
}

policy::Line line_at(const SourceManager &sources, SourceLocation location) {
  location = sources.getExpansionLoc(location);
  const PresumedLoc place = sources.getPresumedLoc(location);
  if (place.isInvalid() || sources.isInSystemHeader(location) || policy::is_holdfast_header(place.getFilename())) return {};
  return {place.getFilename(), place.getLine()};
}

template <class Test>
std::vector<policy::Line> lines_where(const llvm::Function &function, const Test &test) {
  const FunctionDecl *const source = source_of(function);
  if (!source) return {{}};
  const SourceManager &sources = source->getASTContext().getSourceManager();
  const policy::Line start = line_at(sources, source->getLocation());
  if (start.file.empty()) return {start};
  std::vector<policy::Line> lines;
  each_statement(*source, [&](const Stmt &statement) {
    if (test(statement)) lines.push_back(line_at(sources, statement.getBeginLoc()));
  });
  return lines.empty() ? std::vector{start} : lines;
}

bool is_call_to(const Stmt &statement, const FunctionDecl *callee) {
  if (const auto *const call = dyn_cast<CallExpr>(&statement)) return declaresSameEntity(call->getDirectCallee(), callee);
  const auto *const construction = dyn_cast<CXXConstructExpr>(&statement);
  if (!construction) return false;
  const CXXConstructorDecl *const constructor = construction->getConstructor();
  return declaresSameEntity(constructor, callee) || declaresSameEntity(constructor->getParent()->getDestructor(), callee);
}

bool is_case_of(const Stmt &statement, const std::string &what) {
  if (what == policy::inline_assembly) return isa<AsmStmt>(statement);
  if (what == policy::atomic_write) return isa<AtomicExpr>(statement);
  const auto *const operation = dyn_cast<BinaryOperator>(&statement);
  return what == policy::volatile_write && operation && operation->isAssignmentOp() && operation->getLHS()->getType().isVolatileQualified();
}

}  // namespace

void prepare_functions(Decl &declaration) {
  const bool is_at_end = isa<TranslationUnitDecl>(declaration);
  llvm::DenseSet<Decl *> seen;
  each_function(&declaration, seen, [&](FunctionDecl &function) {
    if (!is_at_end) {
      // The code of any other is generated at the end.
      if (function.doesThisDeclarationHaveABody() && function.getASTContext().DeclMustBeEmitted(&function)) prepare_definition(function);
      return;
    }
    prepare_definition(function);
    const bool may_be_elsewhere = !function.hasBody() || function.getTemplateSpecializationKind() == TSK_ExplicitInstantiationDeclaration;
    if (may_be_elsewhere && function.isUsed() && !isa<CXXDeductionGuideDecl>(function)) declarations.push_back(&function);
    if (is_marked_pure(function) && (function.isUsed() || function.hasBody())) examine_pure_function(function);
  });
}

void link_to_source(llvm::Module &module) {
  name_definitions(module);
  name_declarations();
}

// A virtual destructor has a variant that also frees the object. That must wait for the try, so this variant gets an
// ordinary twin, which calls the pure destructor.
bool is_marked_pure(const llvm::Function &function) {
  const FunctionDecl *const source = source_of(function);
  if (!source || !is_marked_pure(*source)) return false;
  const std::string name = function.getName().str();
  const bool also_frees = isa<CXXDestructorDecl>(source) && policy::matches(name, {"*D0Ev"});
  const bool is_thunk = policy::matches(name, {"_ZT[hvc]*"});
  return !also_frees && !is_thunk;
}

// Less than the class's size, if it ends in padding. Another object's fields may lie there.
std::optional<std::uint64_t> pure_object_bytes(const llvm::Function &function) {
  if (!is_marked_pure(function) || !has_object(*source_of(function))) return std::nullopt;
  const auto *const method = cast<CXXMethodDecl>(source_of(function));
  if (method->getParent()->isEmpty()) return 0;
  return method->getASTContext().getTypeInfoDataSizeInChars(method->getThisType()->getPointeeType()).Width.getQuantity();
}

// Clang itself declares the library's function behind `__builtin_puts`.
bool is_from_system_header(const llvm::Function &function) {
  const FunctionDecl *const source = source_of(function);
  if (!source) return !policy::matches(function.getName().str(), {"_Z*"});
  return source->getBuiltinID() || source->getASTContext().getSourceManager().isInSystemHeader(source->getLocation());
}

std::string file_of(const llvm::Function &function) { return source_of(function) ? file_of(*source_of(function)) : ""; }

llvm::BitVector padding_of_argument(const llvm::Function &function) {
  return source_of(function) ? padding_of_argument(*source_of(function)) : llvm::BitVector();
}

policy::PointerRows pointers_in_variant(const llvm::Function &function, std::size_t index_offset) {
  return source_of(function) ? pointers_in_variant(*source_of(function), index_offset) : policy::PointerRows();
}

std::vector<policy::Line> lines_that_call(const llvm::Function &caller, const llvm::Function &callee) {
  return lines_where(caller, [source = source_of(callee)](const Stmt &statement) { return is_call_to(statement, source); });
}

std::vector<policy::Line> lines_that_do(const llvm::Function &function, const std::string &what) {
  return lines_where(function, [&](const Stmt &statement) { return is_case_of(statement, what); });
}

}  // namespace holdfast::pass
