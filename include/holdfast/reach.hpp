// A part of holdfast.hpp: which bytes the program may reach through `->`. An object need not end at its `sizeof`: its last field
// may be an array that goes on, or it may be the base of a larger one. It does end with its block.
#ifndef HOLDFAST_REACH_HPP
#define HOLDFAST_REACH_HPP

#include <algorithm>
#include <map>
#include <optional>
#include <tuple>
#include <type_traits>

#include "derived.hpp"
#include "errors.hpp"
#include "fields.hpp"
#include "pages.hpp"

namespace holdfast::detail {

// No structured binding takes apart a struct that has an anonymous member.
struct AnyUnnamed {
  template <class T>
  static constexpr bool is_unnamed() {
    const std::string_view name = full_name<T>();
    return name.find("::<unnamed ") != name.npos || name.find("::(anonymous ") != name.npos;
  }
  template <class T, class = std::enable_if_t<!std::is_enum_v<T> && is_unnamed<T>()>>
  operator T() const;
};

template <class T, std::size_t... Nth>
constexpr bool may_have_anonymous_member(std::index_sequence<Nth...>) {
  return (takes<T, Nth, Types<AnyUnnamed>> || ...);
}

// The search for raw pointers has taken a type apart already, unless `allow_pointers` exempts it.
template <class T, bool is_exempt>
constexpr bool can_take_apart() {
  if constexpr (lists_fields<T> || !is_exempt || !shows_fields<T>()) return shows_fields<T>();
  else if constexpr (count_elements<T>() == 100) return !has_over_hundred<T> && !may_have_anonymous_member<T>(std::make_index_sequence<100>());
  else return !may_have_anonymous_member<T>(std::make_index_sequence<count_elements<T>()>());
}

template <bool is_exempt, bool is_union, class... Fields>
constexpr Tail tail_among(Types<Fields...>) {
  if constexpr (is_union || sizeof...(Fields) == 0) return std::max({Tail::none, tail_of<Fields, is_exempt>()...});
  else return tail_among<is_exempt, true>(std::tuple_element_t<sizeof...(Fields) - 1, std::tuple<Types<Fields>...>>{});
}

// For a struct that cannot be taken apart. No other last element refuses a value of every type.
template <class T>
constexpr bool ends_in_flexible_array() {
  constexpr std::size_t count = count_elements<T>();
  if constexpr (count == 0 || count == unknown_count) return false;
  else return !is_initialised_by<T, count - 1, Types<AnyValue>>;
}

// To the standard library, `int[0]` is no array.
template <class T, class = void>
inline constexpr bool has_bytes = false;
template <class T>
inline constexpr bool has_bytes<T, std::enable_if_t<sizeof(T) != 0>> = true;

template <class T, bool is_in_exempt>
constexpr Tail tail_of() {
  [[maybe_unused]] constexpr bool is_exempt = is_in_exempt || allow_pointers<T>;
  if constexpr (!has_bytes<T>) return Tail::flexible;
  else if constexpr (std::is_array_v<T>) return std::extent_v<T> == 1 ? Tail::array_of_one : Tail::none;
  else if constexpr (!std::is_class_v<T> && !std::is_union_v<T>) return Tail::none;
  else if constexpr (is_of_standard_library<T>) return Tail::none;
  else if constexpr (can_take_apart<T, is_exempt>()) return tail_among<is_exempt, std::is_union_v<T>>(FieldTypes<T>{});
  else if constexpr (std::is_class_v<T> && std::is_aggregate_v<T>) return ends_in_flexible_array<T>() ? Tail::flexible : Tail::none;
  else return Tail::none;
}

// What a type says of that.
struct Reach {
  Tail tail = Tail::none;
  std::size_t before = 0, after = 0;

  __attribute__((always_inline)) bool is_beyond_size() const { return tail != Tail::none || (before | after) != 0; }
};

// HOLDFAST_FIELDS may list the fields in any order.
template <class T, class... Fields>
Tail tail_by_place(Types<Fields...>) {
  constexpr auto is_reference = as_array(decltype(references_among_fields<T>()){});
  constexpr Tail tails[] = {tail_of<Fields, true>()...};
  const auto places = Specimen(sizeof(T), [](Visit &visit) { visit_fields<T>(visit); }, is_reference.data()).places();
  const auto is_before = [](const FieldPlace &one, const FieldPlace &other) { return one.first_bit < other.first_bit; };
  return tails[std::max_element(places.begin(), places.end(), is_before) - places.begin()];
}

template <class T>
__attribute__((always_inline, visibility("hidden"))) inline Reach reach_of() {
  Reach reach;
  reach.tail = std::integral_constant<Tail, tail_of<T>()>::value;
  if constexpr (std::is_class_v<T> && lists_fields<T> && tail_of<T>() == Tail::none) {
    if constexpr (tail_among<true, true>(FieldTypes<T>{}) != Tail::none) {
      static const Tail last = tail_by_place<T>(FieldTypes<T>{});
      reach.tail = last;
    }
  }
  if constexpr (std::is_class_v<T> && !std::is_final_v<T>) {
    reach.tail = std::max(reach.tail, overhang_of<T>().tail.load(std::memory_order_relaxed));
    reach.before = overhang_of<T>().before.load(std::memory_order_relaxed);
    reach.after = overhang_of<T>().after.load(std::memory_order_relaxed);
  }
  return reach;
}

// What the heap says of it, in one try.
class Extents {
 public:
  Span around(hf_section *section, Span object, Reach reach, Span space) {
    const std::optional<Span> block = block_at(section, object.start);
    Span wanted{object.start - reach.before, object.end + reach.after};
    if (reach.tail != Tail::none) {
      const Span tail = block ? with_tail(object, reach.tail, *block) : with_tail_by_hand(object, reach.tail);
      wanted = {std::min(wanted.start, tail.start), std::max(wanted.end, tail.end)};
    }
    const Span bounds = block.value_or(space);
    return {std::max(wanted.start, bounds.start), std::max(object.end, std::min(wanted.end, bounds.end))};
  }

  // To whole units, within the block that has `addr`.
  Span widen(hf_section *section, hf_addr addr, Span span, std::size_t unit, Span space) {
    const Span bounds = block_at(section, addr).value_or(space);
    const hf_addr end = std::min((span.end + unit - 1) / unit * unit, bounds.end);
    return {std::max(span.start / unit * unit, bounds.start), end};
  }

  void forget(Span freed) noexcept { start_by_end_.erase(start_by_end_.upper_bound(freed.start), start_by_end_.upper_bound(freed.end)); }

 private:
  static constexpr std::size_t window_bytes = 64 << 10;

  // What lies where an array of its type would have an element gets a window that it shares with its neighbours. Otherwise no
  // section could afford an element of a long array.
  static Span with_tail(Span object, Tail tail, Span block) {
    const std::size_t offset = object.start - block.start, len = object.end - object.start;
    if (tail == Tail::flexible || offset == 0 || offset % len != 0) return block;
    return {object.start / window_bytes * window_bytes, (object.end / window_bytes + 2) * window_bytes};
  }

  static Span with_tail_by_hand(Span object, Tail tail) {
    if (tail == Tail::array_of_one) return {object.start, (object.end / HF_PAGE_SIZE + 2) * HF_PAGE_SIZE};
    throw Invalid("a holdfast::Ptr was followed to a struct with a flexible array that is in no allocated block, so nothing says where "
                  "it ends; allocate it, or use Section::read and Section::write");
  }

  std::optional<Span> block_at(hf_section *section, hf_addr addr) {
    const auto known = start_by_end_.upper_bound(addr);
    if (known != start_by_end_.end() && known->second <= addr) return Span{known->second, known->first};
    hf_range block;
    check(hf_block_at(section, addr, &block));
    if (block.len == 0) return std::nullopt;
    start_by_end_.emplace(block.addr + block.len, block.addr);
    return Span{block.addr, block.addr + block.len};
  }

  std::map<hf_addr, hf_addr> start_by_end_;
};

}  // namespace holdfast::detail

#endif
