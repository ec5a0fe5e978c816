// holdfast::depends_on: turning the values that a program declares into bytes, by which processes are compared.
//
// The bytes must differ for different values of one type, and should not depend on where a value lies. If some part of a value
// cannot be seen, there are none, and the calls stay in their own process.
#ifndef HOLDFAST_DECLARED_HPP
#define HOLDFAST_DECLARED_HPP

#include <iterator>
#include <limits>
#include <optional>
#include <string>
#include <type_traits>
#include <utility>

#include "fields.hpp"
#include "procedures.hpp"
#include "reach.hpp"

namespace holdfast::detail {

template <template <class> class Use, class T, class = void>
inline constexpr bool allows = false;
template <template <class> class Use, class T>
inline constexpr bool allows<Use, T, std::void_t<Use<T>>> = true;

template <class T>
using Iterating = decltype(std::begin(std::declval<const T &>()) != std::end(std::declval<const T &>()), *std::begin(std::declval<const T &>()));
template <class T>
using AskingOrder = decltype(std::declval<const T &>().key_comp());
template <class T>
using AskingHash = decltype(std::declval<const T &>().hash_function());

template <class T>
constexpr bool can_bind_fields() {
  if constexpr (count_fields<T>() == unknown_count) return false;
  else return !may_have_anonymous_member<T>(std::make_index_sequence<count_elements<T>()>());
}

class Declarer {
 public:
  Declaration finish() && { return sees_all_ ? Declaration{std::move(state_)} : Declaration{}; }

  // `IsNamed`: the program has named the value, or a container of it. So a type that can never be seen is its mistake.
  template <bool IsNamed, class T>
  void add(const T &value) {
    if constexpr (allows<Iterating, T>) {
      add_elements<IsNamed>(value);
      if constexpr (is_of_standard_library<T>) add_comparisons(value);
      else if constexpr (!std::is_array_v<T>) add_object(value);
    } else {
      static_assert(!IsNamed || shows_no_pointer<T> || std::is_arithmetic_v<T>,
                    "depends_on takes numbers, strings, containers, and plain structs with no pointer or union: name what a "
                    "pointer leads to, or a class's fields");
      add_object(value);
    }
  }

  template <bool IsNamed, class T>
  void add(const std::optional<T> &value) {
    add_object(value.has_value());
    if (value) add<IsNamed>(*value);
  }

  template <bool IsNamed, class First, class Second>
  void add(const std::pair<First, Second> &value) {
    add<IsNamed>(value.first);
    add<IsNamed>(value.second);
  }

 private:
  template <bool IsNamed, class T>
  void add_elements(const T &value) {
    std::size_t count = 0;
    for ([[maybe_unused]] const auto &element : value) ++count;
    add_object(count);
    for (const auto &element : value) {
      constexpr bool holds_itself = std::is_same_v<decltype(element), const T &>;
      static_assert(!IsNamed || !holds_itself, "depends_on cannot take a path apart: name its string()");
      if constexpr (holds_itself) sees_all_ = false;
      else add<IsNamed>(element);
    }
  }

  template <class T>
  void add_comparisons([[maybe_unused]] const T &container) {
    if constexpr (allows<AskingOrder, T>) add<false>(container.key_comp());
    if constexpr (allows<AskingHash, T>) {
      add<false>(container.hash_function());
      add<false>(container.key_eq());
    }
  }

  // What lies in the object's own bytes. By fields, if the language shows them, since that leaves the padding out.
  template <class T>
  void add_object([[maybe_unused]] const T &value) {
    if constexpr (std::is_empty_v<T>) {
      return;
    } else if constexpr (std::is_arithmetic_v<T> || std::is_enum_v<T>) {
      constexpr bool is_x87_number = std::is_floating_point_v<T> && std::numeric_limits<T>::digits == 64;
      const std::remove_cv_t<T> copy = value;
      state_.append(reinterpret_cast<const char *>(&copy), is_x87_number ? 10 : sizeof(T));
    } else if constexpr (std::is_array_v<T> || std::is_function_v<T>) {
      sees_all_ = false;
    } else if constexpr (can_bind_fields<std::remove_cv_t<T>>()) {
      const auto add_fields = [&](const char *, const auto &...fields) { (this->template add<false>(fields), ...); };
      Aggregate<count_fields<std::remove_cv_t<T>>()>::use_HOLDFAST_FIELDS_if_this_fails(value, add_fields);
    } else if constexpr (shows_no_pointer<T>) {
      // The compiler may have overlooked an array of pointers.
      if (may_point_into_process(value)) sees_all_ = false;
      state_.append(reinterpret_cast<const char *>(without_padding(value).bytes), sizeof(T));
    } else {
      sees_all_ = false;
    }
  }

  std::string state_;
  bool sees_all_ = true;
};

}  // namespace holdfast::detail

namespace holdfast {

// For Space's constructor: the variables that the lambdas of Space::call read and do not capture, which may be none. They
// must not change afterwards. Only processes in which they are equal run each other's calls.
template <class... Values>
detail::Declaration depends_on(const Values &...values) {
  detail::Declarer declarer;
  (declarer.add<true>(values), ...);
  return std::move(declarer).finish();
}

}  // namespace holdfast

#endif
