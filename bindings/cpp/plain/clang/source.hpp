// What the pass needs to know of a function's source. Only the files behind this header include Clang's own.
#pragma once

#include <llvm/ADT/BitVector.h>

#include <cstdint>
#include <optional>
#include <vector>

#include "../policy/pointers.hpp"
#include "../policy/report.hpp"

namespace clang {
class ASTContext;
class Decl;
class FunctionDecl;
}  // namespace clang

namespace llvm {
class Function;
class Module;
class PassBuilder;
}  // namespace llvm

namespace holdfast::pass {

// ---- source.cpp ----

// Call before Clang generates code for the functions in `declaration`, and once more for the whole file.
void prepare_functions(clang::Decl &declaration);
// Call once it has. Until then, the questions below cannot be asked.
void link_to_source(llvm::Module &module);

bool is_marked_pure(const llvm::Function &function);
// For a pure constructor or destructor, how much of its object a failed try must put back.
std::optional<std::uint64_t> pure_object_bytes(const llvm::Function &function);
bool is_from_system_header(const llvm::Function &function);
std::string file_of(const llvm::Function &function);
llvm::BitVector padding_of_argument(const llvm::Function &function);
policy::PointerRows pointers_in_variant(const llvm::Function &function, std::size_t index_offset);

// Without -g, instructions have no lines. So these search the source, and fall back on the function's own line.
std::vector<policy::Line> lines_that_call(const llvm::Function &caller, const llvm::Function &callee);
// `what` is a phrase of ../policy/rules.hpp.
std::vector<policy::Line> lines_that_do(const llvm::Function &function, const std::string &what);

// ---- objects.cpp ----

bool is_marked_pure(const clang::FunctionDecl &function);
// Stops the build if the function cannot be pure.
void examine_pure_function(const clang::FunctionDecl &function);

// ---- copies.cpp ----

// Makes the type of each struct that the function copies show in its code.
void reveal_copied_types(clang::FunctionDecl &function);

// ---- variants.cpp ----

// The generated code does not name a std::variant's alternatives. These are the pointers that all variants have in common which the
// function copies, and which keep their index at this offset.
policy::PointerRows pointers_in_variant(const clang::FunctionDecl &function, std::size_t index_offset);

// ---- padding.cpp ----

// For each byte of what the first argument points to, whether it is padding.
llvm::BitVector padding_of_argument(const clang::FunctionDecl &function);

// ---- plugin.cpp ----

// Does nothing if `objection` is empty.
void stop_build(const clang::Decl &at, const std::string &objection);

// ---- pipeline.cpp ----

void add_passes(llvm::PassBuilder &builder, bool warns);

}  // namespace holdfast::pass
