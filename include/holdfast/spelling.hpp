// A type's name with all its template arguments, spelt alike by every compiler. Programs use nothing of this.
//
// Compilers print types as they please, but must mangle them as the ABI says. So this starts from the mangled name.
#ifndef HOLDFAST_SPELLING_HPP
#define HOLDFAST_SPELLING_HPP

#include <cxxabi.h>

#include <cstdlib>
#include <typeinfo>

#include "fields.hpp"

namespace holdfast::detail {

// That of a pointer to it, which even an incomplete type has.
template <class T>
const char *mangled_name() {
#ifdef __cpp_rtti
  return typeid(T *).name();
#else
  try {
    throw static_cast<T *>(nullptr);
  } catch (...) {
    return __cxxabiv1::__cxa_current_exception_type()->name();
  }
#endif
}

// It is stored, so it must not change.
class Spelling {
 public:
  // Without namespaces. Empty if the library could not demangle one of them.
  OwnString types() const { return is_whole_ ? types_ : ""; }
  // The variables that the lambdas among them initialise. Empty unless the compiler shows them all.
  OwnString lambdas() const { return is_whole_ && names_all_lambdas_ ? lambdas_ : ""; }

  template <class T>
  void add() {
    add_mangled(mangled_name<std::remove_cv_t<T>>());
  }

  // Wherever `type` is a whole argument, or a scope.
  void replace(const OwnString &type, std::string_view by) {
    for (std::size_t at = 0; !type.empty() && (at = types_.find(type, at)) != types_.npos; ++at) {
      const bool starts = at == 0 || is_among(types_[at - 1], "<,;(&");
      if (starts && is_among(types_[at + type.size()], ">,:*")) types_.replace(at, type.size(), by);
    }
  }

 private:
  static bool is_among(char c, std::string_view all) { return all.find(c) != all.npos; }
  static bool starts_with(std::string_view text, std::string_view start) { return text.substr(0, start.size()) == start; }

  static std::size_t word_length(std::string_view text) {
    return static_cast<std::size_t>(std::find_if_not(text.begin(), text.end(), is_in_identifier) - text.begin());
  }

  // 0 unless the text starts with a type that has no name. Each compiler numbers those in its own way.
  static std::size_t unnamed_length(std::string_view text) {
    if (starts_with(text, "$_")) return word_length(text);
    if (starts_with(text, "._")) return 1 + word_length(text.substr(1));
    if (!starts_with(text, "{lambda") && !starts_with(text, "{unnamed")) return 0;
    std::size_t end = 1;
    for (int braces = 1; braces > 0 && end < text.size(); ++end) braces += (text[end] == '{') - (text[end] == '}');
    return end;
  }

  void add_mangled(const char *mangled) {
    if (!types_.empty()) types_ += ';';
    char *const demangled = __cxxabiv1::__cxa_demangle(mangled, nullptr, nullptr, nullptr);
    // The library cannot read GCC's name for a lambda that initialises no variable.
    const OwnString pointer = demangled ? demangled : starts_with(mangled, "PUl") ? "$_0*" : "";
    std::free(demangled);
    is_whole_ = is_whole_ && !pointer.empty();
    for (std::string_view rest = std::string_view(pointer).substr(0, pointer.size() - 1); !rest.empty();) rest.remove_prefix(add_token(rest));
  }

  // Returns how much of the text that took.
  std::size_t add_token(std::string_view text) {
    constexpr std::string_view anonymous = "(anonymous namespace)::", clangs_null = "(decltype(nullptr))0";
    if (starts_with(text, anonymous)) return anonymous.size();
    if (starts_with(text, "[abi:")) return text.find(']') + 1;
    if (starts_with(text, clangs_null)) {
      types_ += "decltype(nullptr)";
      return clangs_null.size();
    }
    if (const std::size_t length = unnamed_length(text)) {
      types_ += "lambda";
      names_all_lambdas_ = false;
      return length;
    }
    const std::string_view word = text.substr(0, std::max<std::size_t>(word_length(text), 1));
    if (is_in_identifier(word[0]) && starts_with(text.substr(word.size()), "::")) return add_scope(word, text.substr(word.size() + 2));
    if (word != " ") types_ += word;
    return word.size();
  }

  std::size_t add_scope(std::string_view scope, std::string_view rest) {
    const std::size_t unnamed = unnamed_length(rest);
    if (unnamed > 0) {
      types_ += "lambda";
      lambdas_.append(scope).append(";");
      names_all_lambdas_ = names_all_lambdas_ && starts_with(rest, "{lambda");
    } else if (scope[0] >= 'A' && scope[0] <= 'Z') {
      // Neither the language nor the ABI tells an enclosing class from a namespace. Custom does.
      types_.append(scope).append("::");
    }
    return scope.size() + 2 + unnamed;
  }

  OwnString types_, lambdas_;
  bool is_whole_ = true, names_all_lambdas_ = true;
};

}  // namespace holdfast::detail

#endif
