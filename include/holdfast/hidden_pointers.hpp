// Refusing a root that leads to a raw pointer within a union or a variant. Programs use nothing of this.
//
// A section knows a pointer to its process's own memory by its type. But a union is copied as bytes, and so is a small variant.
#ifndef HOLDFAST_HIDDEN_POINTERS_HPP
#define HOLDFAST_HIDDEN_POINTERS_HPP

#include "fields.hpp"

#define HOLDFAST_HIDDEN_POINTER_ADVICE                                                                                       \
  "where no section could tell one into the space from one to its process's own memory. Use holdfast::Ptr, holdfast::string " \
  "or a field of its own. If all its pointers lead into the space, write: template <> inline constexpr bool "                \
  "holdfast::allow_pointers<T> = true; T is the union or the variant, or a struct that holds it in place."

namespace holdfast {

template <class T>
struct Describe;

namespace detail {

// Not so if the program has described it as `Opaque`, perhaps since its fields cannot be asked for.
template <class T, class = void>
inline constexpr bool is_described_by_default = false;
template <class T>
inline constexpr bool is_described_by_default<T, std::enable_if_t<std::is_same_v<typename Describe<T>::ByDefault, T>>> = true;

template <class... Parts>
constexpr bool any_has_raw_pointer(Types<Parts...>);

// A class that the program has described itself is taken at its word.
template <class Qualified>
constexpr bool has_raw_pointer() {
  using T = std::remove_cv_t<std::remove_all_extents_t<Qualified>>;
  if constexpr (allow_pointers<std::remove_cv_t<Qualified>> || allow_pointers<T>) return false;
  else if constexpr (!std::is_class_v<T> && !std::is_union_v<T>) return !has_no_raw_pointer<T>();
  else if constexpr (!std::is_void_v<HeldInPlace<T>>) return any_has_raw_pointer(HeldInPlace<T>{});
  else if constexpr (!is_described_by_default<T>) return false;
  else if constexpr (shows_fields<T>()) return any_has_raw_pointer(FieldTypes<T>{});
  else return !shows_no_pointer<T>;
}

template <class... Parts>
constexpr bool any_has_raw_pointer(Types<Parts...>) {
  return (has_raw_pointer<Parts>() || ...);
}

// A class with a copy constructor of its own, such as a string, stores each pointer as one.
template <class T>
constexpr bool copies_raw_pointer() {
  using Element = std::remove_cv_t<std::remove_all_extents_t<T>>;
  if constexpr (std::is_trivially_copy_constructible_v<Element>) return has_raw_pointer<Element>();
  else return false;
}

template <class T>
inline constexpr bool is_variant = false;
template <class... Parts>
inline constexpr bool is_variant<std::variant<Parts...>> = true;

template <class... Parts>
constexpr bool any_copies_raw_pointer(Types<Parts...>) {
  return (copies_raw_pointer<Parts>() || ...);
}

// Only the fields' places show an anonymous union, and no constant expression can ask for those.
template <class T, class... Fields>
bool has_overlaid_pointer(Types<Fields...>) {
  constexpr auto is_reference = as_array(decltype(references_among_fields<T>()){});
  constexpr bool has_pointer[] = {copies_raw_pointer<Fields>()...}, is_empty[] = {std::is_empty_v<Fields>...};
  const OwnVector<FieldPlace> places = Specimen(sizeof(T), [](Visit &visit) { visit_fields<T>(visit); }, is_reference.data()).places();
  const auto starts_in = [&](std::size_t one, std::size_t other) { return places[one].first_bit - places[other].first_bit < places[other].bit_count; };
  for (std::size_t one = 0; one < places.size(); ++one) {
    for (std::size_t other = 0; has_pointer[one] && other < places.size(); ++other) {
      if (other != one && !is_empty[other] && (starts_in(one, other) || starts_in(other, one))) return true;
    }
  }
  return false;
}

template <class... Parts>
void refuse_hidden_pointers(Types<Parts...>);

// It looks at a T's own bytes, and not at what they lead to.
template <class Qualified>
void refuse_hidden_pointers() {
  using T = std::remove_cv_t<std::remove_all_extents_t<Qualified>>;
  if constexpr (allow_pointers<T> || size_of<T> == 0 || !(std::is_class_v<T> || std::is_union_v<T>)) {
  } else if constexpr (!std::is_void_v<HeldInPlace<T>>) {
    if constexpr (is_variant<T>) {
      static_assert(!any_copies_raw_pointer(HeldInPlace<T>{}), "a root leads to this variant, which has a raw pointer or may hide one, " HOLDFAST_HIDDEN_POINTER_ADVICE);
    }
    refuse_hidden_pointers(HeldInPlace<T>{});
  } else if constexpr (!is_described_by_default<T>) {
  } else if constexpr (shows_fields<T>()) {
    if constexpr (lists_fields<T> && !is_of_standard_library<T>) {
      constexpr bool has_any = any_copies_raw_pointer(FieldTypes<T>{});
      static_assert(!(std::is_union_v<T> && has_any), "a root leads to this union, which has a raw pointer or may hide one, " HOLDFAST_HIDDEN_POINTER_ADVICE);
      if constexpr (has_any) {
        if (has_overlaid_pointer<T>(FieldTypes<T>{})) {
          throw Invalid("a root leads to " + std::string(short_name(full_name<T>())) + ", which has a raw pointer in a union, " HOLDFAST_HIDDEN_POINTER_ADVICE);
        }
      }
    }
    refuse_hidden_pointers(FieldTypes<T>{});
  }
}

template <class... Parts>
void refuse_hidden_pointers(Types<Parts...>) {
  (refuse_hidden_pointers<Parts>(), ...);
}

}  // namespace detail
}  // namespace holdfast

#undef HOLDFAST_HIDDEN_POINTER_ADVICE

#endif
