// Template arguments that decide what a standard class's bytes mean, but show in no size or offset: those of a container's
// comparison or hash, and those of a random engine or distribution. Programs use nothing of this.
#ifndef HOLDFAST_ARGUMENTS_HPP
#define HOLDFAST_ARGUMENTS_HPP

#include "fields.hpp"
#include "spelling.hpp"

namespace holdfast::detail {

// A hash of what stands in a type's angle brackets. Roots of release 0.2.0 have only this, so it must not change. It leaves
// out scopes, casts, numbers' suffixes, the word `int`, and the order of the words within one argument.
constexpr std::uint64_t hash_arguments(std::string_view name) {
  constexpr std::uint64_t prime = 0x100000001b3;
  std::uint64_t hash = 1;
  for (std::size_t at = 0, angles = 0, asides = 0; at < name.size(); ++at) {
    const char c = name[at];
    if (c == '(' || c == '{') ++asides;
    else if (c == ')' || c == '}') --asides;
    else if (asides > 0) continue;
    else if (c == '<') ++angles;
    else if (c == '>') --angles;
    else if (angles == 0 && (c == ';' || c == ']')) break;
    else if (c == ',' || c == '-') hash = (hash + static_cast<unsigned char>(c)) * prime;
    else if (angles > 0 && is_in_identifier(c)) {
      const bool is_number = c >= '0' && c <= '9';
      std::uint64_t word = 0;
      std::size_t end = at;
      for (; is_in_identifier(name[end]); ++end) {
        if (!is_number || name[end] <= '9') word = (word ^ static_cast<unsigned char>(name[end])) * prime;
      }
      const std::string_view text = name.substr(at, end - at);
      if (name[end] != ':' && text != "int" && text != "unnamed") hash += word;
      at = end - 1;
    }
  }
  return hash;
}

// The argument of `std::less` or `std::hash` is the key's type, which has a layout of its own and may be renamed.
template <class Function>
inline constexpr std::uint64_t function_arguments = hash_arguments(is_of_standard_library<Function> ? "" : full_name<Function>());

// The types that decide, and the key whose name does not. Call this with 0, as `order_of`.
template <class Key, class... Functions>
struct Ordered {};
template <class T>
struct Random {};

template <class T, class Less = typename T::key_compare>
Ordered<typename T::key_type, Less> deciding_types(int);
template <class T, class Less = typename T::value_compare>
Ordered<typename T::value_type, Less> deciding_types(long);
template <class T, class Hash = typename T::hasher, class Equal = typename T::key_equal>
Ordered<typename T::key_type, Hash, Equal> deciding_types(int);
template <class Engine>
auto deciding_types(int) -> decltype(std::declval<Engine &>().seed(), Random<Engine>{});
template <class Distribution, typename Distribution::param_type * = nullptr>
Random<Distribution> deciding_types(int);
template <class T>
Ordered<void> deciding_types(...);

template <class T>
using Deciding = decltype(deciding_types<T>(0));

template <class Key, class... Functions>
constexpr std::uint64_t hash_of(Ordered<Key, Functions...>) {
  std::uint64_t hash = 0;
  ((hash = hash * 3 + function_arguments<Functions>), ...);
  return hash;
}
template <class T>
constexpr std::uint64_t hash_of(Random<T>) {
  return hash_arguments(full_name<T>());
}

template <class Key, class... Functions>
Spelling spelling_of(Ordered<Key, Functions...>) {
  Spelling key, functions;
  if constexpr (sizeof...(Functions) > 0) {
    key.add<Key>();
    (functions.add<Functions>(), ...);
    // `std::less<>` orders as `std::less<Key>` does.
    functions.replace(key.types(), "void");
  }
  return functions;
}
template <class T>
Spelling spelling_of(Random<T>) {
  Spelling spelling;
  spelling.add<T>();
  return spelling;
}

}  // namespace holdfast::detail

#endif
