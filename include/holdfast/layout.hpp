// A C++ type's layout, as the JSON that a typed root keeps. The library compares two such layouts.
// crates/holdfast/layouts.md has the form, and docs/guides/changing-types.md says what a program has to do.
#ifndef HOLDFAST_LAYOUT_HPP
#define HOLDFAST_LAYOUT_HPP

#include <array>
#include <bitset>
#include <chrono>
#include <cstdio>
#include <functional>
#include <limits>
#include <memory>

#include "arguments.hpp"
#include "enumerators.hpp"
#include "fields.hpp"
#include "hidden_pointers.hpp"

namespace holdfast {

template <class T>
class Ptr;
template <class T>
class Array;
template <class K, class V>
class Map;
template <class K, class V>
class OrderedMap;
template <class T>
class Queue;
template <class T>
class ShardedQueue;
class Lock;
class Barrier;

// A type may have `static constexpr std::uint64_t holdfast_tag = holdfast::tag("Job, in cents");`. Two types whose tags
// differ are different even if their layouts are alike. This is FNV-1a.
constexpr std::uint64_t tag(const char *name) {
  std::uint64_t hash = 0xcbf29ce484222325;
  for (; *name; ++name) hash = (hash ^ static_cast<unsigned char>(*name)) * 0x100000001b3;
  return hash;
}

// Bytes that a later build may name, while this one still runs. They are zero in a new value, and a copy carries whatever that
// build has put there. docs/guides/new-fields.md has the steps.
template <std::size_t Bytes>
class Spare {
  static_assert(Bytes > 0, "leave out a Spare that is used up");
  std::array<unsigned char, Bytes> bytes_{};

  friend bool operator==(const Spare &one, const Spare &other) { return one.bytes_ == other.bytes_; }
  friend bool operator!=(const Spare &one, const Spare &other) { return !(one == other); }
};

namespace detail {

template <class T, class = void>
inline constexpr std::uint64_t tag_of = 0;
template <class T>
inline constexpr std::uint64_t tag_of<T, std::void_t<decltype(T::holdfast_tag)>> = T::holdfast_tag;

template <class T, class = void>
inline constexpr std::size_t align_of = 0;
template <class T>
inline constexpr std::size_t align_of<T, std::enable_if_t<size_of<T> != 0>> = alignof(T);

inline OwnString decimal(unsigned long long number) {
  char digits[24];
  std::snprintf(digits, sizeof digits, "%llu", number);
  return digits;
}

}  // namespace detail

using LayoutText = detail::OwnString;

// `Describe<T>::in(layout)` returns what one of LayoutWriter's public functions makes of a T.
template <class T>
struct Describe;

// Gathers a type and all that it leads to. Each description is the part of a type's entry that depends on its kind.
class LayoutWriter {
 public:
  template <class T>
  static LayoutText json_of() {
    LayoutWriter layout;
    layout.index_of_whole<T>();
    return R"({"version":1,"types":)" + list(layout.entries_) + "}";
  }

  static LayoutText kind(const LayoutText &name) { return R"("kind":")" + name + '"'; }

  // A key to put before `kind`, or nothing if it has no value. Values are C++'s names, which JSON need not escape.
  static LayoutText key(const char *name, const LayoutText &value) { return value.empty() ? "" : '"' + LayoutText(name) + R"(":")" + value + R"(",)"; }

  template <class Target>
  LayoutText pointer() {
    if constexpr (std::is_void_v<Target> || std::is_function_v<Target>) return kind("pointer");
    else return kind("pointer") + R"(,"to":)" + index_of_whole<Target>();
  }

  template <class Element>
  LayoutText array(std::size_t count) {
    return kind("array") + R"(,"of":)" + index_of<Element>() + R"(,"count":)" + detail::decimal(count);
  }

  template <class Value, class Key = void>
  LayoutText collection(const LayoutText &name) {
    LayoutText description = named(name) + kind("collection");
    if constexpr (std::is_convertible_v<Key, std::string_view> && !std::is_trivially_copyable_v<Key>) {
      description += R"(,"key":)" + detail::decimal(entries_.size());
      entries_.push_back(entry(kind("text"), {}));
    } else if constexpr (!std::is_void_v<Key>) {
      description += R"(,"key":)" + index_of_whole<Key>();
    }
    return description + R"(,"value":)" + index_of_whole<Value>();
  }

  // A class that is known only by its name, its size, and the types that it contains or leads to.
  template <class... Held>
  LayoutText opaque(const LayoutText &name, detail::Types<Held...> = {}) {
    return named(name) + kind("opaque") + R"(,"holds":)" + list(indices_of(detail::Types<Held...>{}));
  }

  // The same for a class that may hold those types in place, where their alignments say where they lie.
  template <class... Held>
  LayoutText opaque_with_alignments(const LayoutText &name, detail::Types<Held...> held = {}) {
    LayoutText alignments;
    (alignments.append(alignments.empty() ? "" : " ").append(detail::decimal(detail::align_of<BytesOf<Held>>)), ...);
    return key("alignments", alignments) + opaque(name, held);
  }

  template <class T>
  LayoutText fields() {
    constexpr auto is_reference = detail::as_array(decltype(detail::references_among_fields<T>()){});
    detail::Specimen specimen(sizeof(T), [](detail::Visit &visit) { detail::visit_fields<T>(visit); }, is_reference.data());
    detail::OwnVector<LayoutText> names;
    if constexpr (detail::lists_fields<T>) names = detail::split_names(specimen.visit().names, is_reference.size());
    else names = detail::compilers_names<T>(std::make_index_sequence<is_reference.size()>());
    return fields(detail::full_name<T>(), specimen, names, indices_of(detail::FieldTypes<T>{}));
  }

 private:
  template <class T>
  using BytesOf = std::conditional_t<std::is_reference_v<T>, void *, std::remove_cv_t<T>>;

  // What an entry has whatever its kind.
  struct Measures {
    std::size_t size, align;
    std::uint64_t tag;
  };

  // For a type that lies within no other, which could have allowed its pointers.
  template <class T>
  LayoutText index_of_whole() {
    detail::refuse_hidden_pointers<T>();
    return index_of<T>();
  }

  template <class Qualified>
  LayoutText index_of() {
    using T = std::remove_cv_t<Qualified>;
    using Bytes = BytesOf<T>;
    Measures measures{detail::size_of<Bytes>, detail::align_of<Bytes>, detail::tag_of<T>};
    if constexpr (detail::is_of_standard_library<Bytes>) measures.tag = detail::hash_of(detail::Deciding<T>{});
    return index_of(&identity<T>, Describe<T>::in, measures);
  }

  LayoutText index_of(const void *type, LayoutText (*describe)(LayoutWriter &), const Measures &measures) {
    // The index comes first, since a type may lead back to itself.
    const auto [known, is_new] = indices_.emplace(type, entries_.size());
    if (is_new) {
      entries_.emplace_back();
      const LayoutText description = describe(*this);
      entries_[known->second] = entry(description, measures);
    }
    return detail::decimal(known->second);
  }

  template <class... Each>
  detail::OwnVector<LayoutText> indices_of(detail::Types<Each...>) {
    return {index_of<Each>()...};
  }

  static LayoutText fields(std::string_view full_name, detail::Specimen &specimen, const detail::OwnVector<LayoutText> &names,
                            const detail::OwnVector<LayoutText> &types) {
    const detail::Visit visit = specimen.visit();
    detail::OwnVector<LayoutText> fields;
    for (const auto [first_bit, bit_count] : specimen.places()) {
      const std::size_t nth = fields.size();
      LayoutText field = "{" + (names.size() != types.size() ? "" : named(names[nth]));
      field += R"("offset":)" + detail::decimal(first_bit / 8) + R"(,"type":)" + types[nth];
      if (first_bit % 8 != 0 || bit_count != visit.fields[nth].size * 8) {
        field += R"(,"bits":{"first":)" + detail::decimal(first_bit % 8) + R"(,"count":)" + detail::decimal(bit_count) + "}";
      }
      fields.push_back(field + "}");
    }
    return named(detail::short_name(full_name)) + kind("struct") + R"(,"fields":)" + list(fields);
  }

  static LayoutText entry(const LayoutText &description, const Measures &measures) {
    LayoutText json = "{" + description + R"(,"size":)" + detail::decimal(measures.size);
    if (measures.align > 8) json += R"(,"align":)" + detail::decimal(measures.align);
    if (measures.tag != 0) json += R"(,"tag":)" + detail::decimal(measures.tag);
    return json + "}";
  }

  static LayoutText named(const LayoutText &name) { return key("name", name); }

  static LayoutText list(const detail::OwnVector<LayoutText> &items) {
    LayoutText json = "[";
    for (const LayoutText &item : items) json.append(json.size() > 1 ? "," : "").append(item);
    return json + "]";
  }

  // Its address stands for the type, also in a program without RTTI.
  template <class T>
  static inline char identity;

  detail::OwnMap<const void *, std::size_t> indices_;
  detail::OwnVector<LayoutText> entries_;
};

// For a class that you cannot give a HOLDFAST_FIELDS. Only its name, its size and the types `Held` are then checked:
// `template <> struct holdfast::Describe<lib::Matrix> : holdfast::Opaque<lib::Matrix, double> {};`
template <class T, class... Held>
struct Opaque {
  static LayoutText in(LayoutWriter &layout) { return layout.opaque_with_alignments<Held...>(detail::short_name(detail::full_name<T>())); }
};

namespace detail {

template <class T, class = void>
struct ElementsOf {
  using type = std::conditional_t<std::is_void_v<HeldInPlace<T>>, Types<>, HeldInPlace<T>>;
};
template <class T>
struct ElementsOf<T, std::void_t<typename T::value_type>> {
  using type = Types<typename T::value_type>;
};

// A stack over a vector is not one over a deque.
template <class T, class = void>
struct ContentsOf : ElementsOf<T> {};
template <class T>
struct ContentsOf<T, std::void_t<typename T::container_type>> {
  using type = Types<typename T::container_type>;
};
template <class T, class Deleter>
struct ContentsOf<std::unique_ptr<T, Deleter>> {
  using type = Types<typename std::unique_ptr<T, Deleter>::pointer>;
};
template <class T>
struct ContentsOf<std::reference_wrapper<T>> {
  using type = Types<T *>;
};

// Not `__float128` or `bfloat16_t`, which have the size of another type but not its format.
template <class T>
constexpr bool is_usual_float() {
  if constexpr (std::is_floating_point_v<T>) return sizeof(T) <= 8 && std::numeric_limits<T>::digits != 8;
  else return false;
}

template <class T>
LayoutText name_of() {
  return short_name(full_name<std::remove_cv_t<T>>());
}

// A `std::span` of a fixed length stores only its pointer.
template <class T, std::enable_if_t<T::extent != SIZE_MAX, int> = 0>
LayoutText extent_of(int) {
  return decimal(T::extent);
}
template <class T>
LayoutText extent_of(...) {
  return {};
}

// A program with another order would misread a container, so the names of its functions are part of its own.
// Call this with 0: a map has both kinds of comparison, and the overload for `int` then wins.
template <class T, class Less = typename T::key_compare>
LayoutText order_of(int) {
  return " by " + name_of<Less>();
}
template <class T, class Less = typename T::value_compare>
LayoutText order_of(long) {
  return " by " + name_of<Less>();
}
// libstdc++ keeps each hash in its node, unless the function is noexcept.
template <class T, class Hash = typename T::hasher, class Equal = typename T::key_equal>
LayoutText order_of(int) {
  const bool is_noexcept = std::is_nothrow_invocable_v<const Hash &, const typename T::key_type &>;
  return (is_noexcept ? " by noexcept " : " by ") + name_of<Hash>() + " " + name_of<Equal>();
}
template <class T>
LayoutText order_of(...) {
  return {};
}

}  // namespace detail

template <class T>
struct Describe {
  using ByDefault = T;

  static LayoutText in([[maybe_unused]] LayoutWriter &layout) {
    using Writer = LayoutWriter;
    if constexpr (std::is_same_v<T, bool>) return Writer::kind("bool");
    else if constexpr (std::is_same_v<T, char>) return Writer::kind("char");
    else if constexpr (std::is_same_v<T, __int128_t>) return Writer::kind("signed");
    else if constexpr (std::is_same_v<T, __uint128_t>) return Writer::kind("unsigned");
    else if constexpr (std::is_integral_v<T>) return Writer::kind(std::is_signed_v<T> ? "signed" : "unsigned");
    else if constexpr (std::is_same_v<T, long double>) return Writer::key("name", "long double") + Writer::kind("float");
    else if constexpr (detail::is_usual_float<T>()) return Writer::kind("float");
    else if constexpr (std::is_enum_v<T>) return Writer::key("enumerators", detail::enumerators_of<T>()) + Describe<std::underlying_type_t<T>>::in(layout);
    else if constexpr (std::is_pointer_v<T>) return layout.pointer<std::remove_pointer_t<T>>();
    else if constexpr (std::is_reference_v<T>) return layout.pointer<std::remove_reference_t<T>>();
    else if constexpr (std::is_array_v<T>) return layout.array<std::remove_extent_t<T>>(std::extent_v<T>);
    else if constexpr (!std::is_class_v<T> && !std::is_union_v<T>) return layout.opaque<>("builtin");
    else return of_class(layout);
  }

 private:
  static LayoutText of_class(LayoutWriter &layout) {
    static_assert(detail::size_of<T> != 0, "a root leads to this type, so include its definition where the root is used");
    if constexpr (detail::is_of_standard_library<T> && !detail::lists_fields<T>) {
      if constexpr (std::is_void_v<detail::HeldInPlace<T>>) detail::refuse_hidden_pointers(typename detail::ContentsOf<T>::type{});
      const detail::Spelling deciding = detail::spelling_of(detail::Deciding<T>{});
      return LayoutWriter::key("arguments", deciding.types() + detail::extent_of<T>(0)) + LayoutWriter::key("lambdas", deciding.lambdas()) +
             layout.opaque("std::" + detail::name_of<T>() + detail::order_of<T>(0), typename detail::ContentsOf<T>::type{});
    } else if constexpr (detail::shows_fields<T>()) {
      return layout.fields<T>();
    } else {
      static_assert(detail::shows_fields<T>(),
                    "a root leads to this type, and the compiler does not show its fields. List them at its end, as in "
                    "HOLDFAST_FIELDS(Job, id, amount); docs/guides/changing-types.md has more");
      return {};
    }
  }
};

template <class T>
struct Describe<Ptr<T>> : Describe<T *> {};
template <class T>
struct Describe<std::unique_ptr<T>> : Describe<std::remove_extent_t<T> *> {};
template <class T, std::size_t Count>
struct Describe<std::array<T, Count>> {
  static LayoutText in(LayoutWriter &layout) { return Count == 0 ? layout.opaque<>("std::array") : layout.array<T>(Count); }
};
template <class... Parts>
struct Describe<std::tuple<Parts...>> {
  static LayoutText in(LayoutWriter &layout) { return layout.opaque_with_alignments<Parts...>("std::tuple"); }
};
template <std::size_t Bytes>
struct Describe<Spare<Bytes>> {
  static LayoutText in(LayoutWriter &layout) { return LayoutWriter::key("name", "Spare") + layout.array<unsigned char>(Bytes); }
};
// Seconds must not be read as milliseconds.
template <class Rep, class Period>
struct Describe<std::chrono::duration<Rep, Period>> {
  static LayoutText in(LayoutWriter &layout) {
    return layout.opaque<Rep>("std::duration(" + detail::decimal(Period::num) + "/" + detail::decimal(Period::den) + " s)");
  }
};
template <class Clock, class Duration>
struct Describe<std::chrono::time_point<Clock, Duration>> {
  static LayoutText in(LayoutWriter &layout) { return layout.opaque<Duration>("std::time_point(" + detail::name_of<Clock>() + ")"); }
};
template <std::size_t Bits>
struct Describe<std::bitset<Bits>> {
  static LayoutText in(LayoutWriter &layout) { return layout.opaque<>("std::bitset(" + detail::decimal(Bits) + ")"); }
};

template <class T>
struct Describe<Array<T>> {
  static LayoutText in(LayoutWriter &layout) { return layout.collection<T>("Array"); }
};
template <class K, class V>
struct Describe<Map<K, V>> {
  static LayoutText in(LayoutWriter &layout) { return layout.collection<V, K>("Map"); }
};
template <class K, class V>
struct Describe<OrderedMap<K, V>> {
  static LayoutText in(LayoutWriter &layout) { return layout.collection<V, K>("OrderedMap"); }
};
template <class T>
struct Describe<Queue<T>> {
  static LayoutText in(LayoutWriter &layout) { return layout.collection<T>("Queue"); }
};
template <class T>
struct Describe<ShardedQueue<T>> {
  static LayoutText in(LayoutWriter &layout) { return layout.collection<T>("ShardedQueue"); }
};
template <>
struct Describe<Lock> {
  static LayoutText in(LayoutWriter &layout) { return layout.collection<std::uint64_t>("Lock"); }
};
template <>
struct Describe<Barrier> {
  static LayoutText in(LayoutWriter &layout) { return layout.collection<std::uint64_t>("Barrier"); }
};

namespace detail {

// What can be done with a root of one type, for Ptr and for plain pointers. A root of `void` has no type.
// It is hidden, or a plugin would get the layout of an earlier plugin's type of the same name, even with RTLD_LOCAL.
template <class T>
struct __attribute__((visibility("hidden"))) Root {
  static hf_status match(hf_section *section, const char *name, hf_addr *addr, int *differs) {
    if constexpr (std::is_void_v<T>) return hf_root_get(section, name, addr);
    else return hf_root_get_typed(section, name, tag_of<T>, layout(), addr, differs);
  }

  static hf_status get(hf_section *section, const char *name, hf_addr *addr) { return match(section, name, addr, nullptr); }

  static hf_status get_if(hf_section *section, const char *name, hf_addr *addr) {
    return hf_root_get_if(section, name, tag_of<T>, layout(), addr);
  }

  static hf_status set(hf_section *section, const char *name, hf_addr addr) {
    if constexpr (std::is_void_v<T>) return hf_root_set(section, name, addr);
    else return hf_root_set_typed(section, name, tag_of<T>, layout(), addr);
  }

  static hf_status record_layout(hf_section *section, const char *name, hf_addr) {
    return hf_root_record_layout(section, name, tag_of<T>, layout());
  }

  static const char *layout() {
    // Never destroyed, since sections may run at exit.
    static Room<LayoutText> room;
    static const LayoutText &json = *::new (static_cast<void *>(room.bytes)) LayoutText(LayoutWriter::json_of<T>());
    return json.c_str();
  }
};

inline hf_status forget_layout(hf_section *section, const char *name, hf_addr) { return hf_root_set_layout(section, name, nullptr); }

using GetRoot = hf_status (*)(hf_section *section, const char *name, hf_addr *addr);
using ChangeRoot = hf_status (*)(hf_section *section, const char *name, hf_addr addr);

}  // namespace detail
}  // namespace holdfast

#endif
