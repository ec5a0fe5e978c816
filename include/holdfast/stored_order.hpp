// A part of holdfast/containers.hpp: noticing that a map or a set in the space was built with another comparison or hash.
//
// A layout shows only such a function's type. So when a process first looks a key up in a container, a sample of the stored keys
// must agree with the function's present code.
#ifndef HOLDFAST_STORED_ORDER_HPP
#define HOLDFAST_STORED_ORDER_HPP

#include <array>
#include <functional>
#include <holdfast/allocator.hpp>
#include <tuple>
#include <utility>

namespace holdfast {

class string;

namespace detail {

extern "C" {
// A set of marks that all threads share, and that no try undoes. Once it is full, it has every mark.
bool holdfast_plain_has_mark(const std::uintptr_t *marks, std::size_t capacity, std::uintptr_t mark) noexcept;
void holdfast_plain_add_mark(std::uintptr_t *marks, std::size_t capacity, std::uintptr_t mark) noexcept;
}

// Whether no program can give a key of this type another order or hash.
template <class Key>
inline constexpr bool has_fixed_order = std::is_arithmetic_v<Key> || std::is_pointer_v<Key> || std::is_same_v<Key, string>;
template <class First, class Second>
inline constexpr bool has_fixed_order<std::pair<First, Second>> = has_fixed_order<First> && has_fixed_order<Second>;
template <class... Parts>
inline constexpr bool has_fixed_order<std::tuple<Parts...>> = (has_fixed_order<Parts> && ...);
template <class Element, std::size_t Count>
inline constexpr bool has_fixed_order<std::array<Element, Count>> = has_fixed_order<Element>;

template <class Container, class Key = typename Container::key_type, class Less = typename Container::key_compare>
constexpr bool is_order_fixed(int) {
  return has_fixed_order<Key> && (std::is_same_v<Less, std::less<Key>> || std::is_same_v<Less, std::greater<Key>> ||
                                  std::is_same_v<Less, std::less<>> || std::is_same_v<Less, std::greater<>>);
}
// The standard library hashes no pair, tuple or array.
template <class Container, class Key = typename Container::key_type, class Hash = typename Container::hasher>
constexpr bool is_order_fixed(long) {
  return has_fixed_order<Key> && (!std::is_class_v<Key> || std::is_same_v<Key, string>) && std::is_same_v<Hash, std::hash<Key>> &&
         std::is_same_v<typename Container::key_equal, std::equal_to<Key>>;
}

template <class Container>
const typename Container::key_type &key_of(const typename Container::value_type &element) {
  if constexpr (std::is_same_v<typename Container::key_type, typename Container::value_type>) return element;
  else return element.first;
}

// The sample has about twice this many keys of a tree, and this many of a hash table.
inline constexpr int sample_levels = 4, sample_keys = 1 << sample_levels;

// Is shown some keys of a tree, in their stored order.
template <class Tree>
class OrderJudge {
  using Iterator = typename Tree::const_iterator;

 public:
  explicit OrderJudge(const Tree &tree) : less_(tree.key_comp()) {}

  bool accepts(Iterator element) {
    const auto *const key = std::addressof(key_of<Tree>(*element));
    const auto *const last = std::exchange(last_, key);
    return !last || less_(*last, *key) || (!has_unique_keys && !less_(*key, *last));
  }

  // The top of libstdc++'s tree has keys from all over its range.
  template <class Node>
  bool accepts_top(Node node, int levels) {
    return !node || levels == 0 || (accepts_top(node->_M_left, levels - 1) && accepts(Iterator(node)) && accepts_top(node->_M_right, levels - 1));
  }

 private:
  static constexpr bool has_unique_keys = !std::is_same_v<decltype(std::declval<Tree &>().insert(std::declval<typename Tree::node_type>())), typename Tree::iterator>;

  typename Tree::key_compare less_;
  const typename Tree::key_type *last_ = nullptr;
};

// Neighbours show a change in how ties are broken.
template <class Tree, class = typename Tree::key_compare>
bool sample_agrees(const Tree &tree, int) {
  OrderJudge<Tree> neighbours(tree);
  auto element = tree.begin();
  for (int nth = 0; nth < sample_keys && element != tree.end(); ++nth, ++element) {
    if (!neighbours.accepts(element)) return false;
  }
#ifdef _GLIBCXX_DEBUG
  return true;
#else
  return OrderJudge<Tree>(tree).accepts_top(tree.end()._M_node->_M_parent, sample_levels);
#endif
}

template <class Table, class = typename Table::hasher>
bool sample_agrees(const Table &table, long) {
  auto element = table.begin();
  for (int nth = 0; nth < sample_keys && element != table.end(); ++nth, ++element) {
    const auto &key = key_of<Table>(*element);
    // A NaN is never found.
    if (table.find(key) == table.end() && table.key_eq()(key, key)) return false;
  }
  return true;
}

template <class Container>
void check_stored_order(const Container &container) {
  static std::uintptr_t checked[64];
  if (!is_in_space(std::addressof(container))) return;
  // A small one says little, so it is checked again each time that it has grown fourfold. Its address leaves the low bits free.
  const std::size_t size = container.size();
  const std::uintptr_t mark = reinterpret_cast<std::uintptr_t>(std::addressof(container)) + (size > 1) + (size > 4) + (size > 16);
  if (size == 0 || holdfast_plain_has_mark(checked, std::size(checked), mark)) return;
  if (!sample_agrees(container, 0)) {
    holdfast_plain_reject("the keys of a map or a set in the space do not lie where this program's comparison or hash puts them. Either its "
                          "code has changed, or a stored key has. Use the code that stored them, or migrate the data as "
                          "docs/guides/changing-types.md shows");
  }
  holdfast_plain_add_mark(checked, std::size(checked), mark);
}

// Each exists only if `Base` has it. A key in braces needs a parameter of the key's own type.
#define HOLDFAST_CHECKED(name, qualifier, First, ...)                                                               \
  template <__VA_ARGS__ class... More, class Same = Base>                                                           \
  auto name(First first, More &&...more) qualifier->decltype(std::declval<qualifier Same &>().name(                 \
      std::forward<First>(first), std::forward<More>(more)...)) {                                                   \
    check_stored_order<Base>(*this);                                                                                \
    return static_cast<qualifier Same &>(*this).name(std::forward<First>(first), std::forward<More>(more)...);      \
  }
// Only a reference to const takes a bit-field or a packed field.
#define HOLDFAST_BY_KEY(name, qualifier)                     \
  HOLDFAST_CHECKED(name, qualifier, const Key &, )           \
  HOLDFAST_CHECKED(name, qualifier, Key &&, )                \
  HOLDFAST_CHECKED(name, qualifier, const Any &, class Any, ) \
  HOLDFAST_CHECKED(name, qualifier, Any &&, class Any, std::enable_if_t<!std::is_reference_v<Any>, int> = 0, )
#define HOLDFAST_LOOKUP(name) HOLDFAST_BY_KEY(name, ) HOLDFAST_BY_KEY(name, const)
#define HOLDFAST_INSERTION(name)                                                                                                 \
  HOLDFAST_BY_KEY(name, )                                                                                                        \
  template <class... More, class Same = Base>                                                                                    \
  auto name(typename Base::const_iterator hint, Key &&key, More &&...more)                                                       \
      ->decltype(std::declval<Same &>().name(hint, std::move(key), std::forward<More>(more)...)) {                               \
    return static_cast<Same &>(checked()).name(hint, std::move(key), std::forward<More>(more)...);                               \
  }

// `Parent` derives from the standard container `Base`. Here its operations by key begin with that check.
template <class Parent, class Base>
class CheckedKeys : public Parent {
  using Key = typename Base::key_type;
  using Element = typename Base::value_type;
  using Hint = typename Base::const_iterator;

 public:
  using Parent::Parent;

  HOLDFAST_LOOKUP(find)
  HOLDFAST_LOOKUP(at)
  HOLDFAST_LOOKUP(lower_bound)
  HOLDFAST_LOOKUP(upper_bound)
  HOLDFAST_LOOKUP(equal_range)
  HOLDFAST_BY_KEY(count, const)
  HOLDFAST_BY_KEY(contains, const)
  HOLDFAST_INSERTION(insert_or_assign)
  HOLDFAST_INSERTION(try_emplace)

  template <class Same = Base>
  typename Same::mapped_type &operator[](const Key &key) { return checked()[key]; }
  template <class Same = Base>
  typename Same::mapped_type &operator[](Key &&key) { return checked()[std::move(key)]; }

  template <class... Arguments>
  auto emplace(Arguments &&...arguments) { return checked().emplace(std::forward<Arguments>(arguments)...); }
  template <class... Arguments>
  auto emplace_hint(Hint hint, Arguments &&...arguments) { return checked().emplace_hint(hint, std::forward<Arguments>(arguments)...); }
  using Base::insert;
  auto insert(const Element &element) { return checked().insert(element); }
  auto insert(Element &&element) { return checked().insert(std::move(element)); }
  template <class First, class Second>
  auto insert(std::pair<First, Second> &&element) { return checked().insert(std::move(element)); }
  template <class First, class Second>
  auto insert(std::pair<First, Second> &element) { return checked().insert(element); }
  template <class First, class Second>
  auto insert(const std::pair<First, Second> &element) { return checked().insert(element); }
  auto insert(Hint hint, const Element &element) { return checked().insert(hint, element); }
  auto insert(Hint hint, Element &&element) { return checked().insert(hint, std::move(element)); }
  template <class First, class Second>
  auto insert(Hint hint, std::pair<First, Second> &&element) { return checked().insert(hint, std::move(element)); }
  template <class First, class Second>
  auto insert(Hint hint, std::pair<First, Second> &element) { return checked().insert(hint, element); }
  template <class First, class Second>
  auto insert(Hint hint, const std::pair<First, Second> &element) { return checked().insert(hint, element); }
  void insert(std::initializer_list<Element> elements) { checked().insert(elements); }
  template <class Iterator>
  void insert(Iterator first, Iterator last) { checked().insert(first, last); }

  // Not by iterator: what that element points to may be gone already.
  using Base::erase;
  std::size_t erase(const Key &key) { return checked().erase(key); }
  using Base::extract;
  typename Base::node_type extract(const Key &key) { return checked().extract(key); }

 private:
  Base &checked() {
    check_stored_order<Base>(*this);
    return *this;
  }
};

#undef HOLDFAST_INSERTION
#undef HOLDFAST_LOOKUP
#undef HOLDFAST_BY_KEY
#undef HOLDFAST_CHECKED

template <class Parent, class Base>
using WithCheckedKeys = std::conditional_t<is_order_fixed<Base>(0), Parent, CheckedKeys<Parent, Base>>;

}  // namespace detail
}  // namespace holdfast

#endif
