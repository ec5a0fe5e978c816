// Where the plugin hooks into Clang.
#include <clang/AST/ASTConsumer.h>
#include <clang/Basic/TargetInfo.h>
#include <clang/Basic/Version.h>
#include <clang/Frontend/CompilerInstance.h>
#include <clang/Frontend/FrontendPluginRegistry.h>
#include <dlfcn.h>
#if CLANG_VERSION_MAJOR < 18
#include <llvm/Passes/PassPlugin.h>
#endif

#include "../policy/rules.hpp"
#include "source.hpp"

namespace holdfast::pass {
namespace {

using namespace clang;

bool warns;
void add_to_pipeline(llvm::PassBuilder &builder) { add_passes(builder, warns); }

std::string objection_to_options(const CompilerInstance &compiler) {
#if CLANG_VERSION_MAJOR < 15
  if (compiler.getCodeGenOpts().LegacyPassManager) return "plain pointers do not mix with -flegacy-pass-manager";
#endif
  const LangOptions &language = compiler.getLangOpts();
  const llvm::Triple &target = compiler.getTarget().getTriple();
  policy::Options options{};
  options.is_x86_64 = target.getArch() == llvm::Triple::x86_64 && !target.isX32();
  options.sanitizes_addresses_or_threads = language.Sanitize.hasOneOf(SanitizerKind::Address | SanitizerKind::Thread);
  options.splits_stacks = compiler.getCodeGenOpts().EnableSegmentedStacks;
  options.locks_statics = language.ThreadsafeStatics;
  return policy::objection_to(options);
}

// It sees each declaration just before the code generator does.
class Preparer : public ASTConsumer {
 public:
  explicit Preparer(const CompilerInstance &compiler) : compiler_(compiler) {}

  bool HandleTopLevelDecl(DeclGroupRef group) override {
    for (Decl *const declaration : group) prepare(*declaration);
    return true;
  }

  void HandleTranslationUnit(ASTContext &context) override {
    stop_build(*context.getTranslationUnitDecl(), objection_to_options(compiler_));
    prepare(*context.getTranslationUnitDecl());
  }

 private:
  void prepare(Decl &declaration) const {
    if (!compiler_.getDiagnostics().hasErrorOccurred()) prepare_functions(declaration);
  }

  const CompilerInstance &compiler_;
};

class Action : public PluginASTAction {
  ActionType getActionType() override { return AddBeforeMainAction; }

  // Returns whether to run.
  bool ParseArgs(const CompilerInstance &compiler, const std::vector<std::string> &) override {
    const frontend::ActionKind job = compiler.getFrontendOpts().ProgramAction;
    return job == frontend::EmitObj || job == frontend::EmitAssembly || job == frontend::EmitBC || job == frontend::EmitLLVM;
  }

  std::unique_ptr<ASTConsumer> CreateASTConsumer(CompilerInstance &compiler, llvm::StringRef) override {
    warns = !compiler.getDiagnostics().getIgnoreAllWarnings();
    CodeGenOptions &options = compiler.getCodeGenOpts();
    options.ClearASTBeforeBackend = false;
#if CLANG_VERSION_MAJOR < 18
    Dl_info self;
    dladdr(&warns, &self);
    options.PassPlugins.push_back(self.dli_fname);
#else
    options.PassBuilderCallbacks.push_back(add_to_pipeline);
#endif
    return std::make_unique<Preparer>(compiler);
  }
};

// Clang checks nothing, and another release lays its classes out differently.
__attribute__((constructor)) void register_action() {
  if (getClangFullVersion().find("version " CLANG_VERSION_STRING) == std::string::npos) {
    std::fputs("error: holdfast: the pass was built for another Clang (" CLANG_VERSION_STRING "); install Holdfast again with CLANGXX "
               "set to this one\n", stderr);
    std::_Exit(EXIT_FAILURE);
  }
  static const FrontendPluginRegistry::Add<Action> entry("holdfast", "plain pointers into a Holdfast space");
}

}  // namespace

void stop_build(const Decl &at, const std::string &objection) {
  if (objection.empty()) return;
  DiagnosticsEngine &diagnostics = at.getASTContext().getDiagnostics();
  diagnostics.Report(at.getLocation(), diagnostics.getCustomDiagID(DiagnosticsEngine::Error, "holdfast: %0")) << objection;
}

}  // namespace holdfast::pass

#if CLANG_VERSION_MAJOR < 18
extern "C" llvm::PassPluginLibraryInfo llvmGetPassPluginInfo() {
  return {LLVM_PLUGIN_API_VERSION, "holdfast", "", holdfast::pass::add_to_pipeline};
}
#endif
