// A map that keeps its keys in order, and that many sections can change at once. docs/guides/ordered-map.md is the guide.
//
// It is a handle, like those of holdfast/collections.hpp. In a section with plain pointers, leave out the first argument.
#ifndef HOLDFAST_ORDERED_MAP_HPP
#define HOLDFAST_ORDERED_MAP_HPP
#include <holdfast/ordered_map.h>

#include <array>
#include <holdfast/collections.hpp>

namespace holdfast {
namespace detail {

template <class K>
struct OrderOf {
  // In strict ISO mode, the 128-bit integers are not arithmetic.
  __extension__ static constexpr bool is_wide = std::is_same_v<K, __int128> || std::is_same_v<K, unsigned __int128>;
  static_assert(is_wide || std::is_integral_v<K> || std::is_same_v<K, float> || std::is_same_v<K, double>,
                "an ordered map's key is an integer, a float, a double, or a std::array of one of these. "
                "For text, use std::array<char, N>");
  // Text sorts as in std::string, whatever the sign of char.
  static constexpr bool is_signed = K(-1) < K(1) && !std::is_same_v<K, char>;
  static constexpr uint32_t value =
      std::is_floating_point_v<K> ? HF_FLOAT(sizeof(K)) : is_signed ? HF_SIGNED(sizeof(K)) : HF_UNSIGNED(sizeof(K));
};
template <class K, std::size_t N>
struct OrderOf<std::array<K, N>> : OrderOf<K> {};

}  // namespace detail

// Which keys a scan covers: all, `{low, high}` without `high`, or such as `KeyRange<K>().after(low).through(high)`.
template <class K>
class KeyRange {
 public:
  KeyRange() = default;
  KeyRange(const K& low, const K& high) : low_(low), high_(high) {}

  KeyRange from(const K& low) const { return {low, high_, flags_ & ~HF_RANGE_EXCLUDE_LOW}; }
  KeyRange after(const K& low) const { return {low, high_, flags_ | HF_RANGE_EXCLUDE_LOW}; }
  KeyRange below(const K& high) const { return {low_, high, flags_ & ~HF_RANGE_INCLUDE_HIGH}; }
  KeyRange through(const K& high) const { return {low_, high, flags_ | HF_RANGE_INCLUDE_HIGH}; }

 private:
  template <class, class>
  friend class OrderedMap;
  KeyRange(std::optional<K> low, std::optional<K> high, uint32_t flags) : low_(low), high_(high), flags_(flags) {}

  std::optional<K> low_, high_;
  uint32_t flags_ = 0;
};

// It has `get`, `insert`, `insert_many`, `remove` and `destroy` as Map does. K is a number, or a std::array of numbers, which is
// compared from its first element on.
template <class K, class V>
class OrderedMap : public detail::MapBase<K, V> {
 public:
  using Keys = KeyRange<K>;
  using Entries = std::vector<std::pair<K, V>>;

  template <class In = detail::PlainSection>
  static OrderedMap create(In&& in = {}) {
    hf_collection handle;
    detail::operate(in, Mode::writing, [&](hf_section* section) {
      return hf_ordered_map_create(section, sizeof(K), sizeof(V), detail::OrderOf<K>::value, &handle);
    });
    OrderedMap map;
    map.handle_ = handle;
    return map;
  }

  // The lowest `limit` entries among these keys, from the lowest up.
  template <class In, detail::IfSection<In> = 0>
  Entries range(In&& in, Keys keys, size_t limit = SIZE_MAX) const { return scan(in, keys, 0, limit); }
  // The highest `limit` entries among these keys, from the highest down.
  template <class In, detail::IfSection<In> = 0>
  Entries range_back(In&& in, Keys keys, size_t limit = SIZE_MAX) const { return scan(in, keys, HF_RANGE_DESCENDING, limit); }
  // Every entry, in order.
  template <class In = detail::PlainSection>
  Entries entries(In&& in = {}) const { return range(in, Keys()); }

  // In a section with plain pointers.
  Entries range(Keys keys, size_t limit = SIZE_MAX) const { return range(detail::PlainSection(), keys, limit); }
  Entries range_back(Keys keys, size_t limit = SIZE_MAX) const { return range_back(detail::PlainSection(), keys, limit); }

 private:
  template <class In>
  Entries scan(In& in, const Keys& keys, uint32_t direction, size_t limit) const {
    detail::Shown<In, K, V> shown;
    detail::operate(in, Mode::read_only, [&shown, map = this->handle_, keys, direction, limit](hf_section* section) {
      return hf_ordered_map_range(section, &map, sizeof(K), sizeof(V), keys.low_ ? &*keys.low_ : nullptr,
                                  keys.high_ ? &*keys.high_ : nullptr, keys.flags_ | direction, limit, shown.visit_all, &shown);
    });
    return shown.decode();
  }
};

}  // namespace holdfast
#endif
