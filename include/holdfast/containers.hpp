// The standard containers, for the space: write `holdfast::vector` for `std::vector`. docs/guides/containers.md has the rules.
//
// A container's elements lie where the container does. One in the space is used inside sections with plain pointers. Any other is an
// ordinary container, inside sections and outside them. Copies, moves and swaps between the two kinds carry the elements over.
#ifndef HOLDFAST_CONTAINERS_HPP
#define HOLDFAST_CONTAINERS_HPP

#include <deque>
#include <holdfast/allocator.hpp>
#include <list>
#include <map>
#include <queue>
#include <set>
#include <stack>
#include <string>
#include <string_view>
#include <unordered_map>
#include <unordered_set>
#include <vector>

namespace holdfast {

namespace detail {

extern "C" {
// Whether this is in a stack frame of the running section's body, and so ends before the section does.
bool holdfast_plain_is_temporary(const void *at) noexcept;
}

template <class Given, class Wanted>
using IfIs = std::enable_if_t<std::is_same_v<std::decay_t<Given>, Wanted>, int>;

// `Base`, a standard container with holdfast::allocator, but that no move or swap leaves it with memory of the wrong kind.
// `Local` is the same container with the standard allocator. A move leaves its source empty: programs count on that.
template <class Base, class Local>
class Placed : public Base {
  using Allocator = typename Base::allocator_type;

 public:
  using Base::Base;
  Placed() = default;
  Placed(const Placed &) = default;
  // Were it not noexcept, a vector of these would copy them as it grows.
  Placed(Placed &&other) noexcept : Placed(static_cast<Base &&>(other)) {}

  // These are templates so that a list in braces matches none of them.
  template <class Other, std::enable_if_t<std::is_same_v<Other, Base>, int> = 0>
  Placed(Other &&other) : Base(std::move(other), allocator_at(this, other)) {
    other.clear();
  }
  template <class Other, IfIs<Other, Base> = 0>
  Placed(const Other &other) : Base(other) {}
  template <class Other, IfIs<Other, Local> = 0, class = void>
  Placed(const Other &other) : Base(other.begin(), other.end()) {}
  template <class Other, std::enable_if_t<std::is_same_v<Other, Local>, int> = 0, class = void>
  Placed(Other &&other) : Base(std::make_move_iterator(other.begin()), std::make_move_iterator(other.end())) {
    other.clear();
  }

  Placed &operator=(const Placed &) = default;
  Placed &operator=(Placed &&other) noexcept {
    Base::operator=(std::move(other));
    if (this->get_allocator() != other.get_allocator()) other.clear();
    return *this;
  }
  template <class Other, std::enable_if_t<!std::is_base_of_v<Placed, std::decay_t<Other>> && std::is_assignable_v<Base &, Other>, int> = 0>
  Placed &operator=(Other &&other) {
    Base::operator=(std::forward<Other>(other));
    if constexpr (std::is_same_v<Other, Base> || std::is_same_v<Other, Local>) other.clear();
    return *this;
  }
  Placed &operator=(std::initializer_list<typename Base::value_type> elements) {
    Base::operator=(elements);
    return *this;
  }

  // Only a temporary converts by itself. Otherwise a `const Local &` could be bound to a copy, and miss later changes.
  template <class Other, IfIs<Other, Local> = 0>
  operator Other() && {
    Local taken(std::make_move_iterator(this->begin()), std::make_move_iterator(this->end()));
    this->clear();
    return taken;
  }

  void swap(Placed &other) noexcept {
    if (this->get_allocator() == other.get_allocator()) return Base::swap(other);
    Placed aside(std::move(other));
    other = std::move(*this);
    *this = std::move(aside);
  }
  friend void swap(Placed &one, Placed &other) noexcept { one.swap(other); }

 private:
  // A variable of the body may borrow a buffer in the space, so that std::swap and std::sort neither copy nor invalidate it.
  static Allocator allocator_at(void *place, const Base &source) noexcept {
    return Allocator(Side(is_in_space(place) || (source.get_allocator() != Allocator() && holdfast_plain_is_temporary(place))));
  }
};

// A node keeps its address when it changes containers, so it cannot change sides.
template <class To, class From>
void require_one_side(const To &to, const From &from) {
  if (from.empty() || to.get_allocator() == from.get_allocator()) return;
  throw Invalid("splice, merge and node handles cannot move nodes into or out of the space; insert the elements, and erase them");
}

// A conversion takes only the elements, so there is none if a hash or comparison function has state.
template <class Local, class... Functions>
using IfStateless = std::conditional_t<(std::is_empty_v<Functions> && ...), Local, void>;

// A map or a set.
template <class Base, class Local, class... Functions>
class Keyed : public Placed<Base, IfStateless<Local, Functions...>> {
 public:
  using Placed<Base, IfStateless<Local, Functions...>>::Placed;
  using Base::insert;

  auto insert(typename Base::node_type &&node) {
    require_one_side(*this, node);
    return Base::insert(std::move(node));
  }
  auto insert(typename Base::const_iterator hint, typename Base::node_type &&node) {
    require_one_side(*this, node);
    return Base::insert(hint, std::move(node));
  }
  template <class Source>
  void merge(Source &&source) {
    require_one_side(*this, source);
    Base::merge(source);
  }
};

// A list.
template <class Base, class Local>
class Linked : public Placed<Base, Local> {
 public:
  using Placed<Base, Local>::Placed;

  template <class Source, class... Range>
  void splice(typename Base::const_iterator before, Source &&source, Range... range) {
    require_one_side(*this, source);
    Base::splice(before, source, range...);
  }
  template <class Source, class... Order>
  void merge(Source &&source, Order... order) {
    require_one_side(*this, source);
    Base::merge(source, order...);
  }
};

template <class Key, class T>
using PairAllocator = allocator<std::pair<const Key, T>>;
using BasicString = std::basic_string<char, std::char_traits<char>, allocator<char>>;

}  // namespace detail

template <class T>
using vector = detail::Placed<std::vector<T, allocator<T>>, std::vector<T>>;
template <class T>
using deque = detail::Placed<std::deque<T, allocator<T>>, std::deque<T>>;
template <class T>
using list = detail::Linked<std::list<T, allocator<T>>, std::list<T>>;

template <class Key, class T, class Less = std::less<Key>>
using map = detail::Keyed<std::map<Key, T, Less, detail::PairAllocator<Key, T>>, std::map<Key, T, Less>, Less>;
template <class Key, class T, class Less = std::less<Key>>
using multimap = detail::Keyed<std::multimap<Key, T, Less, detail::PairAllocator<Key, T>>, std::multimap<Key, T, Less>, Less>;
template <class Key, class Less = std::less<Key>>
using set = detail::Keyed<std::set<Key, Less, allocator<Key>>, std::set<Key, Less>, Less>;
template <class Key, class Less = std::less<Key>>
using multiset = detail::Keyed<std::multiset<Key, Less, allocator<Key>>, std::multiset<Key, Less>, Less>;

// `Hash` must give the same answers in every process.
template <class Key, class T, class Hash = std::hash<Key>, class Equal = std::equal_to<Key>>
using unordered_map =
    detail::Keyed<std::unordered_map<Key, T, Hash, Equal, detail::PairAllocator<Key, T>>, std::unordered_map<Key, T, Hash, Equal>, Hash, Equal>;
template <class Key, class T, class Hash = std::hash<Key>, class Equal = std::equal_to<Key>>
using unordered_multimap =
    detail::Keyed<std::unordered_multimap<Key, T, Hash, Equal, detail::PairAllocator<Key, T>>, std::unordered_multimap<Key, T, Hash, Equal>, Hash, Equal>;
template <class Key, class Hash = std::hash<Key>, class Equal = std::equal_to<Key>>
using unordered_set = detail::Keyed<std::unordered_set<Key, Hash, Equal, allocator<Key>>, std::unordered_set<Key, Hash, Equal>, Hash, Equal>;
template <class Key, class Hash = std::hash<Key>, class Equal = std::equal_to<Key>>
using unordered_multiset =
    detail::Keyed<std::unordered_multiset<Key, Hash, Equal, allocator<Key>>, std::unordered_multiset<Key, Hash, Equal>, Hash, Equal>;

template <class T, class Container = vector<T>, class Less = std::less<T>>
using priority_queue = std::priority_queue<T, Container, Less>;
template <class T, class Container = deque<T>>
using queue = std::queue<T, Container>;
template <class T, class Container = deque<T>>
using stack = std::stack<T, Container>;

// It converts to and from std::string, and the two can be compared and joined.
class string : public detail::Placed<detail::BasicString, std::string> {
 public:
  using Placed::Placed;
  using Placed::operator=;
  operator std::string() const { return {data(), size()}; }

  string substr(size_type start = 0, size_type count = npos) const { return string(std::string_view(*this).substr(start, count)); }
};

namespace detail {

template <class T, class... Others>
inline constexpr bool is_among = (std::is_same_v<T, std::decay_t<Others>> || ...);
template <class T>
inline constexpr bool is_text = std::is_convertible_v<T, std::string_view> || is_among<char, T>;
template <class Left, class Right>
using IfMixed = std::enable_if_t<is_among<string, Left, Right> && is_among<std::string, Left, Right>, bool>;

}  // namespace detail

template <class Left, class Right>
std::enable_if_t<detail::is_among<string, Left, Right> && detail::is_text<Left> && detail::is_text<Right>, string>
operator+(Left &&left, Right &&right) {
  string joined;
  joined += left;
  joined += right;
  return joined;
}

#define HOLDFAST_COMPARE(sign)                                                     \
  template <class Left, class Right>                                               \
  detail::IfMixed<Left, Right> operator sign(const Left &left, const Right &right) { \
    return std::string_view(left) sign std::string_view(right);                    \
  }
HOLDFAST_COMPARE(==)
HOLDFAST_COMPARE(!=)
HOLDFAST_COMPARE(<)
HOLDFAST_COMPARE(<=)
HOLDFAST_COMPARE(>)
HOLDFAST_COMPARE(>=)
#undef HOLDFAST_COMPARE

// In a root's layout, each is the standard container that it derives from.
template <class Base, class Local>
struct Describe<detail::Placed<Base, Local>> : Describe<Base> {};
template <class Base, class Local, class... Functions>
struct Describe<detail::Keyed<Base, Local, Functions...>> : Describe<Base> {};
template <class Base, class Local>
struct Describe<detail::Linked<Base, Local>> : Describe<Base> {};
template <>
struct Describe<string> : Describe<detail::BasicString> {};

}  // namespace holdfast

template <>
struct std::hash<holdfast::string> {
  // Not noexcept, so that libstdc++ keeps each hash in its node, and a lookup fetches no other key's text. That is part of the stored layout.
  std::size_t operator()(const holdfast::string &text) const { return std::hash<std::string_view>()(text); }
};

#endif
