// The standard containers, for the space: write `holdfast::vector` for `std::vector`. docs/guides/containers.md has the rules.
//
// A container's elements lie where the container does. One in the space is used inside sections with plain pointers. Any other is an
// ordinary container, inside sections and outside them. Copies, moves and swaps between the two kinds carry the elements over.
#ifndef HOLDFAST_CONTAINERS_HPP
#define HOLDFAST_CONTAINERS_HPP

#include <deque>
#include <holdfast/allocator.hpp>
#include <holdfast/stored_order.hpp>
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
// Whether a container lies in a stack frame of the running section's body, or in a standard algorithm's buffer.
bool holdfast_plain_may_borrow(void *container) noexcept;
}

template <class Given, class Wanted>
using IfIs = std::enable_if_t<std::is_same_v<std::decay_t<Given>, Wanted>, int>;
template <class Given, class Base>
using IfMovable = std::enable_if_t<std::is_convertible_v<Given *, Base *>, int>;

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
  template <class Other, std::enable_if_t<std::is_same_v<Other, const Placed>, long> = 0>
  Placed(Other &&other) : Base(other) {}
  template <class Other, IfMovable<Other, Base> = 0>
  Placed(Other &&other, const Allocator &wanted) : Base(std::move(other), wanted) {}
  template <class Other, IfIs<Other, Base> = 0>
  Placed(const Other &other) : Base(other) {}
  template <class Other, IfIs<Other, Local> = 0, class = void>
  Placed(const Other &other) : Base(other.begin(), other.end()) {}
  template <class Other, std::enable_if_t<std::is_same_v<Other, Local>, int> = 0, class = void>
  Placed(Other &&other) : Base(std::make_move_iterator(other.begin()), std::make_move_iterator(other.end())) {
    other.clear();
  }

  Placed &operator=(const Placed &) = default;
  Placed &operator=(Placed &&other) noexcept { return take(other); }
  template <class Other, std::enable_if_t<!std::is_base_of_v<Placed, std::decay_t<Other>> && std::is_assignable_v<Base &, Other>, int> = 0>
  Placed &operator=(Other &&other) {
    if constexpr (std::is_same_v<Other, Base>) return take(other);
    Base::operator=(std::forward<Other>(other));
    if constexpr (std::is_same_v<Other, Local>) other.clear();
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
  Placed &take(Base &source) {
    // Asked first, since `source` may be a part of an element that the assignment destroys.
    const bool crosses = this->get_allocator() != source.get_allocator();
    Base::operator=(std::move(source));
    if (crosses) source.clear();
    return *this;
  }

  // Borrowing a buffer in the space lets std::swap and the algorithms neither copy nor invalidate it.
  static Allocator allocator_at(void *place, const Base &source) noexcept {
    return Allocator(Side(is_in_space(place) || (source.get_allocator() != Allocator() && holdfast_plain_may_borrow(place))));
  }
};

// A node keeps its address when it changes containers, so it cannot change sides. An empty source may lie on either, but
// libstdc++ must not see it.
template <class To, class From>
void require_one_side(const To &to, const From &from) {
  if (from.empty() || to.get_allocator() == from.get_allocator()) return;
  throw Invalid("splice, merge and node handles cannot move nodes into or out of the space; insert the elements, and erase them");
}

// A conversion takes only the elements, so there is none if a hash or comparison function has state.
template <class Local, class... Functions>
using IfStateless = std::conditional_t<(std::is_empty_v<Functions> && ...), Local, void>;

// Before GCC 13.3, a node handle that is inserted never destroys its allocator, which would count as a borrower for the rest of the
// try. This corrects the count once a container has taken nodes from a handle, or from another container.
template <class Container>
class Recount {
 public:
  explicit Recount(const Container &taker, const void *handle = nullptr)
      : taker_(taker), handle_(handle), size_(taker.size()), is_space_(taker.get_allocator() != typename Container::allocator_type()) {
    if (is_space_) borrowers_ = holdfast_plain_borrow(this, 0);
  }
  Recount(const Recount &) = delete;
  Recount &operator=(const Recount &) = delete;
  ~Recount() {
    if (!is_space_ || taker_.size() == size_) return;
    const std::int64_t left = handle_ ? borrowers_ - 1 : borrowers_;
    holdfast_plain_borrow(handle_ ? handle_ : this, static_cast<int>(left - holdfast_plain_borrow(this, 0)));
  }

 private:
  const Container &taker_;
  const void *const handle_;
  const std::size_t size_;
  const bool is_space_;
  std::int64_t borrowers_ = 0;
};

// What `{}` becomes if a list of elements could not be copied.
enum class NoElements {};

// A map or a set.
template <class Base, class Local, class... Functions>
class Keyed : public WithCheckedKeys<Placed<Base, IfStateless<Local, Functions...>>, Base> {
  using Parent = WithCheckedKeys<Placed<Base, IfStateless<Local, Functions...>>, Base>;

 public:
  using Parent::Parent;
  using Parent::insert;

  // Through a temporary container, the hash or comparison function would be replaced too.
  // These are templates since the elements' type may be incomplete here.
  template <class Element = typename Base::value_type>
  std::enable_if_t<std::is_copy_constructible_v<Element>, Keyed &> operator=(std::initializer_list<typename Base::value_type> elements) {
    Base::operator=(elements);
    return *this;
  }
  template <class Element = typename Base::value_type>
  std::enable_if_t<!std::is_copy_constructible_v<Element>, Keyed &> operator=(NoElements) {
    this->clear();
    return *this;
  }

  auto insert(typename Base::node_type &&node) {
    require_one_side(*this, node);
    check_order();
    const Recount<Base> recount(*this, std::addressof(node));
    return Base::insert(std::move(node));
  }
  auto insert(typename Base::const_iterator hint, typename Base::node_type &&node) {
    require_one_side(*this, node);
    check_order();
    const Recount<Base> recount(*this, std::addressof(node));
    return Base::insert(hint, std::move(node));
  }
  template <class Source>
  void merge(Source &&source) {
    require_one_side(*this, source);
    check_order();
    const Recount<Base> recount(*this);
    if (!source.empty()) Base::merge(source);
  }

 private:
  void check_order() const {
    if constexpr (!is_order_fixed<Base>(0)) check_stored_order<Base>(*this);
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
    if (!source.empty()) Base::splice(before, source, range...);
  }
  template <class Source, class... Order>
  void merge(Source &&source, Order... order) {
    require_one_side(*this, source);
    if (!source.empty()) Base::merge(source, order...);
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
  string() = default;
  string(const string &) = default;
  string(string &&) = default;
  string(const string &&other) : Placed(static_cast<const Placed &&>(other)) {}
  string &operator=(const string &) = default;
  string &operator=(string &&) = default;
  using Placed::operator=;
  using Placed::assign;
  template <class Other, detail::IfMovable<Other, detail::BasicString> = 0>
  string &assign(Other &&other) noexcept {
    Placed::operator=(static_cast<detail::BasicString &&>(other));
    return *this;
  }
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
