// Finding a class's fields: their types, where they lie and, if the language shows them, their names. Of this, programs use
// only HOLDFAST_FIELDS and holdfast::allow_pointers.
//
// An aggregate has as many fields as its initialiser takes pairs of braces, and a structured binding of that length gives
// a reference to each. Any other class has to list its own.
#ifndef HOLDFAST_FIELDS_HPP
#define HOLDFAST_FIELDS_HPP

#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <initializer_list>
#include <new>
#include <optional>
#include <string_view>
#include <tuple>
#include <type_traits>
#include <utility>
#include <variant>

#include "errors.hpp"
#include "own_heap.hpp"
#include "procedures.hpp"

// Put this after the fields of a class whose layout the compiler does not show: one with constructors, private fields, a
// base that has fields, or an anonymous union, or a union itself. List every field, the inherited ones too.
#define HOLDFAST_FIELDS(Class, ...)                                                                                    \
  auto holdfast_references() const volatile { return decltype(::holdfast::detail::References<>{}, __VA_ARGS__){}; }   \
  auto holdfast_fields(const ::holdfast::detail::FieldVisitor<Class> &holdfast_visitor) const {                       \
    return holdfast_visitor({#__VA_ARGS__, HOLDFAST_QUOTE(__VA_ARGS__)}, __VA_ARGS__);                                 \
  }                                                                                                                    \
  friend struct ::holdfast::detail::ListedFields
#define HOLDFAST_QUOTE(...) #__VA_ARGS__

namespace holdfast {

// A Ptr or a collection does not save a type that has a raw pointer, or that may hide one, as a union does. Nor may a root lead to
// a union or a variant that has one. If a T's lead only into the space, say so:
// `template <> inline constexpr bool holdfast::allow_pointers<T> = true;`.
template <class T>
inline constexpr bool allow_pointers = false;

namespace detail {

template <class...>
struct Types {};

// ---- References ----

// For each field, whether it is a reference. Passed to a function, one looks like the object that it refers to.
//
// A list of names is too long, and has too many commas, to put each in a `decltype`. But all fields of a volatile object are
// volatile except its references, so the commas of the list can sort them.
template <bool... Known>
struct References {
  struct Other {
    Other(...);
  };
  template <class Target, std::enable_if_t<!std::is_volatile_v<Target>, int> = 0>
  References<Known..., true> operator,(Target &) const;
  References<Known..., false> operator,(Other) const;
};

template <class... Fields, bool... IsReference>
Types<std::conditional_t<IsReference, Fields &, Fields>...> as_declared(Types<Fields...>, References<IsReference...>) {
  return {};
}

// ---- Visiting fields ----

// A list of names with commas between them, as it was written and with its macros expanded.
struct NameList {
  constexpr NameList(const char *as_written, const char *as_expanded = "") : written(as_written), expanded(as_expanded) {}
  const char *written, *expanded;
};

// One field of an object, as a visit found it.
struct FieldSighting {
  // That of a copy, if no reference can bind to the field.
  std::uintptr_t addr;
  std::size_t size;
  bool may_be_bit_field;
  // Known only of a copy.
  bool is_zero;
};

struct Visit {
  const unsigned char *object;
  std::size_t size;
  const bool *is_reference;
  // Empty unless the class lists them.
  NameList names{""};
  OwnVector<FieldSighting> fields{};

  bool is_copy(const FieldSighting &field) const { return field.addr - reinterpret_cast<std::uintptr_t>(object) > size; }

  void add(const volatile void *at, std::size_t len, bool may_be_bit_field) {
    // The compiler must not assume that a reference is never null.
    const volatile std::uintptr_t addr = reinterpret_cast<std::uintptr_t>(at);
    if (is_reference[fields.size()]) return fields.push_back({0, sizeof(void *), false, addr == 0});
    if (addr == 0) throw Invalid("HOLDFAST_FIELDS cannot list a reference to a volatile object; use a pointer");
    FieldSighting field{addr, len, may_be_bit_field, false};
    const auto *const bytes = static_cast<const unsigned char *>(const_cast<const void *>(at));
    field.is_zero = is_copy(field) && std::all_of(bytes, bytes + len, [](unsigned char byte) { return byte == 0; });
    fields.push_back(field);
  }
};

// 0 for an array with no bound, as the last field of a C struct may be.
template <class T, class = void>
inline constexpr std::size_t size_of = 0;
template <class T>
inline constexpr std::size_t size_of<T, std::void_t<decltype(sizeof(T))>> = sizeof(T);

// It names the class, so that a derived one does not pass for listed.
template <class Class>
struct FieldVisitor {
  Visit &visit;

  template <class... Fields>
  Types<std::remove_cv_t<Fields>...> operator()(NameList names, const Fields &...fields) const {
    visit.names = names;
    (visit.add(std::addressof(fields), size_of<Fields>, std::is_integral_v<Fields> || std::is_enum_v<Fields>), ...);
    return {};
  }
};

struct ListedFields {
  template <class T>
  static auto visit(const T &object, const FieldVisitor<T> &visitor) -> decltype(object.holdfast_fields(visitor)) {
    return object.holdfast_fields(visitor);
  }
  template <class First, class Second>
  static auto visit(const std::pair<First, Second> &pair, const FieldVisitor<std::pair<First, Second>> &visitor) {
    return visitor("first, second", pair.first, pair.second);
  }

  template <class T>
  static auto references(const T &object) -> decltype(object.holdfast_references());
  template <class First, class Second>
  static References<std::is_reference_v<First>, std::is_reference_v<Second>> references(const std::pair<First, Second> &);
};

template <class T, class = void>
inline constexpr bool lists_fields = false;
template <class T>
inline constexpr bool lists_fields<T, std::void_t<decltype(ListedFields::visit(std::declval<const T &>(), std::declval<FieldVisitor<T>>()))>> = true;

// ---- Aggregates ----

// That of a copy, if no reference can bind to the field.
template <class Field>
constexpr const volatile void *address_of(const Field &field) {
  return std::addressof(field);
}

// Any list suits the second. So the call is ambiguous if T has such elements, whether or not they may be initialised.
template <class T>
struct Rivals {
  struct Any {
    Any(...);
  };
  struct AnyList {
    AnyList(std::initializer_list<Any>);
  };
  static void choose(const T &);
  static void choose(const AnyList &);
};

// What has to be written out for each number of fields.
template <std::size_t Count>
struct Aggregate {
  // Clang stops the build at a false condition that does not depend on T.
  template <class T>
  static constexpr bool is_of_none = Count == 0;

  template <class T, class... More>
  static auto initialise() -> std::enable_if_t<is_of_none<T>, std::void_t<decltype(T{std::declval<More>()...})>>;
  template <class T, class... More>
  static auto exceed() -> std::enable_if_t<is_of_none<T>, decltype(Rivals<T>::choose({std::declval<More>()...}))>;
  template <class T, class Visitor>
  static constexpr auto use_HOLDFAST_FIELDS_if_this_fails(const T &, const Visitor &visitor) { return visitor(""); }
  template <class T>
  static References<> references(const T &);
};

#define HOLDFAST_1(each, row) each(row##1)
#define HOLDFAST_2(each, row) HOLDFAST_1(each, row), each(row##2)
#define HOLDFAST_3(each, row) HOLDFAST_2(each, row), each(row##3)
#define HOLDFAST_4(each, row) HOLDFAST_3(each, row), each(row##4)
#define HOLDFAST_5(each, row) HOLDFAST_4(each, row), each(row##5)
#define HOLDFAST_6(each, row) HOLDFAST_5(each, row), each(row##6)
#define HOLDFAST_7(each, row) HOLDFAST_6(each, row), each(row##7)
#define HOLDFAST_8(each, row) HOLDFAST_7(each, row), each(row##8)
#define HOLDFAST_9(each, row) HOLDFAST_8(each, row), each(row##9)
#define HOLDFAST_10(each, row) HOLDFAST_9(each, row), each(row##10)
#define HOLDFAST_AFTER_0(each)
#define HOLDFAST_AFTER_10(each) HOLDFAST_10(each, a),
#define HOLDFAST_AFTER_20(each) HOLDFAST_AFTER_10(each) HOLDFAST_10(each, b),
#define HOLDFAST_AFTER_30(each) HOLDFAST_AFTER_20(each) HOLDFAST_10(each, c),
#define HOLDFAST_AFTER_40(each) HOLDFAST_AFTER_30(each) HOLDFAST_10(each, d),
#define HOLDFAST_AFTER_50(each) HOLDFAST_AFTER_40(each) HOLDFAST_10(each, e),
#define HOLDFAST_AFTER_60(each) HOLDFAST_AFTER_50(each) HOLDFAST_10(each, f),
#define HOLDFAST_AFTER_70(each) HOLDFAST_AFTER_60(each) HOLDFAST_10(each, g),
#define HOLDFAST_AFTER_80(each) HOLDFAST_AFTER_70(each) HOLDFAST_10(each, h),
#define HOLDFAST_AFTER_90(each) HOLDFAST_AFTER_80(each) HOLDFAST_10(each, i),
#define HOLDFAST_NAME(name) field_##name
#define HOLDFAST_BRACES(name) {}
#define HOLDFAST_IS_REFERENCE(name) std::is_reference_v<decltype(field_##name)>
#define HOLDFAST_PICK(name) (nth-- == 0 ? picked = address_of(field_##name) : picked)
#define HOLDFAST_LIST(each, tens, ones) HOLDFAST_AFTER_##tens(each) HOLDFAST_##ones(each, z)
#define HOLDFAST_AGGREGATE(tens, ones)                                                                                      \
  template <>                                                                                                               \
  struct Aggregate<tens + ones> {                                                                                           \
    template <class T, class... More>                                                                                       \
    static auto initialise() -> std::void_t<decltype(T{HOLDFAST_LIST(HOLDFAST_BRACES, tens, ones), std::declval<More>()...})>; \
    template <class T, class... More>                                                                                       \
    static auto exceed() -> decltype(Rivals<T>::choose({HOLDFAST_LIST(HOLDFAST_BRACES, tens, ones), std::declval<More>()...})); \
    template <class T, class Visitor>                                                                                       \
    static constexpr auto use_HOLDFAST_FIELDS_if_this_fails(const T &object, const Visitor &visitor) {                      \
      const auto &[HOLDFAST_LIST(HOLDFAST_NAME, tens, ones)] = object;                                                      \
      return visitor("", HOLDFAST_LIST(HOLDFAST_NAME, tens, ones));                                                         \
    }                                                                                                                       \
    template <class T>                                                                                                      \
    static auto references(const T &object) {                                                                               \
      [[maybe_unused]] const auto &[HOLDFAST_LIST(HOLDFAST_NAME, tens, ones)] = object;                                     \
      return References<HOLDFAST_LIST(HOLDFAST_IS_REFERENCE, tens, ones)>{};                                                \
    }                                                                                                                       \
    template <class T>                                                                                                      \
    static constexpr const volatile void *address(const T &object, std::size_t nth) {                                       \
      const auto &[HOLDFAST_LIST(HOLDFAST_NAME, tens, ones)] = object;                                                      \
      const volatile void *picked = nullptr;                                                                                \
      return HOLDFAST_LIST(HOLDFAST_PICK, tens, ones);                                                                      \
    }                                                                                                                       \
  };
#define HOLDFAST_AGGREGATES(tens)                                                                                 \
  HOLDFAST_AGGREGATE(tens, 1) HOLDFAST_AGGREGATE(tens, 2) HOLDFAST_AGGREGATE(tens, 3) HOLDFAST_AGGREGATE(tens, 4) \
  HOLDFAST_AGGREGATE(tens, 5) HOLDFAST_AGGREGATE(tens, 6) HOLDFAST_AGGREGATE(tens, 7) HOLDFAST_AGGREGATE(tens, 8) \
  HOLDFAST_AGGREGATE(tens, 9) HOLDFAST_AGGREGATE(tens, 10)

#pragma GCC diagnostic push
#pragma GCC diagnostic ignored "-Wmissing-field-initializers"
#pragma GCC diagnostic ignored "-Wmissing-braces"
HOLDFAST_AGGREGATES(0) HOLDFAST_AGGREGATES(10) HOLDFAST_AGGREGATES(20) HOLDFAST_AGGREGATES(30) HOLDFAST_AGGREGATES(40)
HOLDFAST_AGGREGATES(50) HOLDFAST_AGGREGATES(60) HOLDFAST_AGGREGATES(70) HOLDFAST_AGGREGATES(80) HOLDFAST_AGGREGATES(90)
#pragma GCC diagnostic pop

// Whether a T can be initialised with so many pairs of braces, and then values of these types.
template <class T, std::size_t Braces, class More = Types<>, class = void>
inline constexpr bool is_initialised_by = false;
template <class T, std::size_t Braces, class... More>
inline constexpr bool is_initialised_by<T, Braces, Types<More...>, decltype(Aggregate<Braces>::template initialise<T, More...>())> = true;

template <class T, std::size_t Braces, class More = Types<>, class = void>
inline constexpr bool has_elements = Braces <= 100;
template <class T, std::size_t Braces, class... More>
inline constexpr bool has_elements<T, Braces, Types<More...>, decltype(Aggregate<Braces>::template exceed<T, More...>())> = false;

// GCC initialises no struct at all whose flexible array's elements have a constructor or a default value.
template <class T>
inline constexpr bool takes_no_list = !is_initialised_by<T, 0> && has_elements<T, 1>;

template <class T, std::size_t Braces, class More = Types<>, bool = takes_no_list<T>>
inline constexpr bool takes = is_initialised_by<T, Braces, More>;
template <class T, std::size_t Braces, class More>
inline constexpr bool takes<T, Braces, More, true> = has_elements<T, Braces, More>;

struct AnyValue {
  template <class T>
  operator T() const;
};

template <class Derived, bool IsEmpty>
struct AnyBase {
  template <class T, class = std::enable_if_t<std::is_base_of_v<T, Derived> && !std::is_same_v<T, Derived> && std::is_empty_v<T> == IsEmpty>>
  operator T() const;
};

inline constexpr std::size_t unknown_count = SIZE_MAX;

// Bases count too.
template <class T, std::size_t Count = 0>
constexpr std::size_t count_elements() {
  if constexpr (takes<T, Count + 1>) return count_elements<T, Count + 1>();
  // A field may have no default constructor.
  else if constexpr (Count == 0) return takes<T, 0> && std::is_empty_v<T> ? 0 : unknown_count;
  else if constexpr (!takes<T, Count> || takes<T, Count, Types<AnyValue>>) return unknown_count;
  // With GCC, a flexible array takes no initialiser.
  else return Count + has_elements<T, Count + 1>;
}

// No structured binding takes apart a class that has fields both of its own and in a base.
template <class T, class... Bases>
constexpr std::size_t count_fields() {
  if constexpr (!std::is_class_v<T> || !std::is_aggregate_v<T> || size_of<std::tuple_size<T>> != 0) return unknown_count;
  else if constexpr (std::is_empty_v<T>) return 0;
  else if constexpr (takes<T, 0, Types<Bases..., AnyBase<T, false>>>) return unknown_count;
  else if constexpr (takes<T, 0, Types<Bases..., AnyBase<T, true>>>) return count_fields<T, Bases..., AnyBase<T, true>>();
  else return count_elements<T>() == unknown_count ? unknown_count : count_elements<T>() - sizeof...(Bases);
}

template <class T>
constexpr bool shows_fields() {
  if constexpr (lists_fields<T>) return true;
  else return count_fields<T>() != unknown_count;
}

template <class T>
auto visit_fields(Visit &visit) {
  const T &object = *reinterpret_cast<const T *>(visit.object);
  if constexpr (lists_fields<T>) return ListedFields::visit(object, FieldVisitor<T>{visit});
  else return Aggregate<count_fields<T>()>::use_HOLDFAST_FIELDS_if_this_fails(object, FieldVisitor<T>{visit});
}

template <class T>
auto references_among_fields() {
  if constexpr (lists_fields<T>) return decltype(ListedFields::references(std::declval<const T &>())){};
  else return decltype(Aggregate<count_fields<T>()>::references(std::declval<const T &>())){};
}

template <class T>
using FieldTypes = decltype(as_declared(visit_fields<T>(std::declval<Visit &>()), references_among_fields<T>()));

// ---- Names ----

constexpr bool is_in_identifier(char c) {
  return c == '_' || c == '$' || (c >= '0' && c <= '9') || ((c | 0x20) >= 'a' && (c | 0x20) <= 'z') || (c & 0x80) != 0;
}

// As the compiler writes it, with more text after it.
template <class T>
constexpr std::string_view full_name() {
  const std::string_view function = __PRETTY_FUNCTION__;
  return function.substr(function.find("T = ") + 4);
}

template <class T>
inline constexpr bool is_of_standard_library = full_name<T>().substr(0, 5) == "std::" || full_name<T>().substr(0, 11) == "__gnu_cxx::";

// Without scopes and template arguments, which compilers write in different ways.
inline OwnString short_name(std::string_view full) {
  std::size_t start = 0, depth = 0;
  for (std::size_t at = 0; at < full.size() && (depth > 0 || (full[at] != ';' && full[at] != ']')); ++at) {
    if (full[at] == '<' || full[at] == '(' || full[at] == '[') ++depth;
    if (full[at] == '>' || full[at] == ')' || full[at] == ']') --depth;
    if (full[at] == ':' && depth == 0) start = at + 1;
  }
  const OwnString name(full.begin() + start, std::find_if_not(full.begin() + start, full.end(), is_in_identifier));
  return name.empty() ? "unnamed" : name;
}

// Empty if the language shows none. Call this with 0.
template <class T, std::size_t Nth>
OwnString compilers_name(...) {
  return {};
}

// From C++20 on, the address of a field can be a template's argument, and so shows in a function's name.
#if __cplusplus >= 202002L
template <class T>
union Unmade {
  constexpr Unmade() : nothing() {}
  constexpr ~Unmade() {}
  char nothing;
  T object;
};
// Only the compiler uses it, so it takes no room in the program.
#ifdef __clang__
template <class T>
[[clang::no_destroy]] inline const Unmade<T> unmade;
#else
template <class T>
inline constexpr Unmade<T> unmade;
#endif

struct FieldAddress {
  const volatile void *addr;
};

// No constant for a bit-field or a reference.
template <class T>
constexpr FieldAddress field_address(std::size_t nth) {
  return {Aggregate<count_fields<T>()>::address(unmade<T>.object, nth)};
}

template <class T, FieldAddress Address>
constexpr auto field_name() {
  const std::string_view function = __PRETTY_FUNCTION__;
  const auto last = std::find_if(function.rbegin(), function.rend(), is_in_identifier);
  const auto first = std::find_if_not(last, function.rend(), is_in_identifier).base();
  std::array<char, 128> name{};
  std::copy_n(first, std::min<std::size_t>(last.base() - first, name.size() - 1), name.begin());
  return name;
}

template <class T, std::size_t Nth>
  requires requires { typename std::bool_constant<(field_address<T>(Nth), true)>; }
OwnString compilers_name(int) {
  constexpr std::array<char, 128> name = field_name<T, field_address<T>(Nth)>();
  return name.data();
}
#endif

template <class T, std::size_t... Nth>
OwnVector<OwnString> compilers_names(std::index_sequence<Nth...>) {
  return OwnVector<OwnString>{compilers_name<T, Nth>(0)...};
}

inline OwnVector<OwnString> split_names(std::string_view list) {
  OwnVector<OwnString> names(1);
  int angles = 0;
  for (const char c : list) {
    angles += (c == '<') - (c == '>');
    if (c == ',' && angles <= 0) names.emplace_back();
    else if (c != ' ') names.back() += c;
  }
  return names;
}

// A macro that stands for one field is that field's name.
inline OwnVector<OwnString> split_names(const NameList &list, std::size_t count) {
  const OwnVector<OwnString> names = split_names(list.written);
  return names.size() == count ? names : split_names(list.expanded);
}

// ---- Places ----

struct FieldPlace {
  std::size_t first_bit, bit_count;
};

template <bool... IsReference>
constexpr std::array<bool, sizeof...(IsReference)> as_array(References<IsReference...>) {
  return {IsReference...};
}

// A class's bytes, all zero, on which no constructor runs. They take memory only where they are touched.
class Specimen {
 public:
  Specimen(std::size_t size, void (*visit)(Visit &), const bool *is_reference) : size_(size), visit_(visit), is_reference_(is_reference) {
    void *const bytes = mmap(nullptr, size + 1, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    if (bytes == MAP_FAILED) throw std::bad_alloc();
    bytes_ = static_cast<unsigned char *>(bytes);
  }
  Specimen(const Specimen &) = delete;
  ~Specimen() { munmap(bytes_, size_ + 1); }

  Visit visit() const {
    Visit visit{bytes_, size_, is_reference_};
    visit_(visit);
    return visit;
  }

  OwnVector<FieldPlace> places() {
    const Visit first = visit();
    OwnVector<FieldPlace> places;
    for (const FieldSighting &field : first.fields) {
      const std::size_t end_of_last = places.empty() ? 0 : places.back().first_bit + places.back().bit_count;
      if (first.is_copy(field)) places.push_back(search(places.size(), field, end_of_last));
      else places.push_back({(field.addr - reinterpret_cast<std::uintptr_t>(bytes_)) * 8, field.size * 8});
    }
    return places;
  }

 private:
  // A bit-field or a reference has no address, and with GCC nor has a packed field. Such a field lies where setting a bit changes it.
  FieldPlace search(std::size_t nth, const FieldSighting &field, std::size_t from) {
    for (std::size_t tried = 0; tried < size_ * 8; ++tried) {
      const std::size_t first = (from + tried) % (size_ * 8);
      if (!has_bit(nth, first)) continue;
      std::size_t start = first, end = field.may_be_bit_field ? first : first + field.size * 8;
      // In a union, the search may have begun in the middle of it.
      while (start > 0 && has_bit(nth, start - 1)) --start;
      while (end < size_ * 8 && has_bit(nth, end)) ++end;
      return {start, std::min(end - start, field.size * 8)};
    }
    return {0, field.size * 8};
  }

  bool has_bit(std::size_t nth, std::size_t bit) {
    bytes_[bit / 8] = static_cast<unsigned char>(1u << bit % 8);
    const bool has_changed = !visit().fields[nth].is_zero;
    bytes_[bit / 8] = 0;
    return has_changed;
  }

  const std::size_t size_;
  void (*const visit_)(Visit &);
  const bool *const is_reference_;
  unsigned char *bytes_;
};

// ---- Raw pointers ----

// What a class of the standard library holds within its own bytes, if its arguments say so.
template <class T, std::size_t Count>
Types<T> held_in_place(const std::array<T, Count> *);
template <class T>
Types<T> held_in_place(const std::optional<T> *);
template <class... Parts>
Types<Parts...> held_in_place(const std::tuple<Parts...> *);
template <class... Parts>
Types<Parts...> held_in_place(const std::variant<Parts...> *);
void held_in_place(const void *);

template <class T>
using HeldInPlace = std::conditional_t<is_of_standard_library<T>, decltype(detail::held_in_place(std::declval<T *>())), void>;

template <class... Parts>
constexpr bool have_no_raw_pointer(Types<Parts...>);

template <class T>
constexpr bool has_no_raw_pointer() {
  if constexpr (allow_pointers<T>) return true;
  else if constexpr (std::is_array_v<T>) return have_no_raw_pointer(Types<std::remove_extent_t<T>>{});
  else if constexpr (std::is_pointer_v<T> || std::is_reference_v<T> || std::is_member_function_pointer_v<T>) return false;
  else if constexpr (!std::is_class_v<T> && !std::is_union_v<T>) return true;
  else if constexpr (!std::is_void_v<HeldInPlace<T>>) return have_no_raw_pointer(HeldInPlace<T>{});
  else if constexpr (shows_fields<T>()) return have_no_raw_pointer(FieldTypes<T>{});
  else return shows_no_pointer<T>;
}

template <class... Parts>
constexpr bool have_no_raw_pointer(Types<Parts...>) {
  return (has_no_raw_pointer<std::remove_cv_t<Parts>>() && ...);
}

// A std::pair is not trivially copyable, but only because it defines its assignment.
template <class T>
inline constexpr bool is_plain_data = std::is_trivially_copyable_v<T> || is_just_bytes<std::remove_all_extents_t<T>>;

// Whether equal values have equal bytes.
template <class T>
inline constexpr bool compares_as_bytes = std::has_unique_object_representations_v<T>;
template <class First, class Second>
inline constexpr bool compares_as_bytes<std::pair<First, Second>> =
    compares_as_bytes<First> && compares_as_bytes<Second> && sizeof(std::pair<First, Second>) == sizeof(First) + sizeof(Second);

// Saving a T that another process could not use stops the build here.
template <class T>
constexpr bool check_savable() {
  static_assert(is_plain_data<T>, "the space holds only trivially copyable types; link them with holdfast::Ptr");
  static_assert(have_no_raw_pointer(Types<T>{}),
                "this type has a raw pointer, which would mean nothing to another process, or is a class or union that may hide "
                "one. Use holdfast::Ptr or an array of char, list a class's fields with HOLDFAST_FIELDS, or, if all its pointers "
                "lead into the space, write: template <> inline constexpr bool holdfast::allow_pointers<T> = true;");
  return true;
}

}  // namespace detail
}  // namespace holdfast

#endif
