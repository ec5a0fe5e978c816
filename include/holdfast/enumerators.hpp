// The names of an enum's values, so that a layout shows when they are renumbered. Programs use nothing of this.
//
// C++ cannot list them. But where a value is a template's argument, a function's name has its enumerator, if there is one.
#ifndef HOLDFAST_ENUMERATORS_HPP
#define HOLDFAST_ENUMERATORS_HPP

#include <cstdio>
#include <limits>

#include "fields.hpp"

namespace holdfast::detail {

// Beyond these, only the powers of two are tried, which flags have.
inline constexpr int lowest_enumerator = -16, highest_enumerator = 255;

// As the compiler writes them, with commas between them and a bracket at the end.
template <auto... Values>
constexpr std::string_view values_text() {
  const std::string_view function = __PRETTY_FUNCTION__;
  return function.substr(function.find("Values = ") + 10);
}

#pragma GCC diagnostic push
#pragma GCC diagnostic ignored "-Wpragmas"
#pragma GCC diagnostic ignored "-Wunknown-warning-option"
#pragma GCC diagnostic ignored "-Wenum-constexpr-conversion"
#pragma GCC diagnostic ignored "-Wconversion"
// An enum with no fixed type may have no such value. The number then stands for itself.
template <class Enum, long long Number, class = void>
inline constexpr auto as_enum = Number;
template <class Enum, long long Number>
inline constexpr auto as_enum<Enum, Number, std::void_t<std::integral_constant<Enum, static_cast<Enum>(Number)>>> = static_cast<Enum>(Number);
#pragma GCC diagnostic pop

template <class Enum, int First, int... Step, int... Shift>
constexpr std::string_view values_text(std::integer_sequence<int, Step...>, std::integer_sequence<int, Shift...>) {
  return values_text<as_enum<Enum, First + Step>..., as_enum<Enum, (highest_enumerator + 1LL) << Shift>...>();
}

// Each value ends in its enumerator or else in its number, as in `State::late, (State)2`.
inline OwnString list_enumerators(std::string_view values, long long number) {
  OwnString list;
  int depth = 0;
  for (std::size_t at = 0, word = 0; at < values.size() && depth >= 0; ++at) {
    const char c = values[at];
    if (is_in_identifier(c)) continue;
    depth += (c == '<' || c == '(' || c == '{') - (c == '>' || c == ')' || c == '}');
    if (depth < 0 || (depth == 0 && c == ',')) {
      char value[24];
      std::snprintf(value, sizeof value, "=%lld", number);
      if (depth == 0) number += number > highest_enumerator ? number : 1;
      if (word < at && (values[word] < '0' || values[word] > '9')) list.append(list.empty() ? "" : " ").append(values, word, at - word).append(value);
    }
    word = at + 1;
  }
  return list;
}

// As in "lost=-1 waiting=0 done=1".
template <class Enum>
OwnString enumerators_of() {
  using Limits = std::numeric_limits<std::underlying_type_t<Enum>>;
  constexpr int first = Limits::is_signed ? lowest_enumerator : 0;
  constexpr int last = Limits::digits < 8 ? static_cast<int>(Limits::max()) : highest_enumerator;
  constexpr int bits = Limits::digits < 8 ? 8 : Limits::digits < 63 ? Limits::digits : 63;
  if constexpr (is_of_standard_library<Enum>) return {};
  else return list_enumerators(values_text<Enum, first>(std::make_integer_sequence<int, last - first + 1>(), std::make_integer_sequence<int, bits - 8>()), first);
}

}  // namespace holdfast::detail

#endif
