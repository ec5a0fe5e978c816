// Memory for Holdfast's own use, from the C library's heap even if the program has replaced `operator new` or `malloc`.
//
// In a section with plain pointers, Holdfast runs between any two accesses, and those may be a load and a store of the
// program's own pool.
#ifndef HOLDFAST_OWN_HEAP_HPP
#define HOLDFAST_OWN_HEAP_HPP

#include <cstddef>
#include <map>
#include <new>
#include <string>
#include <utility>
#include <vector>

extern "C" void *__libc_malloc(std::size_t len);
extern "C" void __libc_free(void *block);

namespace holdfast::detail {

template <class T>
struct OwnHeap {
  using value_type = T;

  OwnHeap() = default;
  template <class Other>
  OwnHeap(const OwnHeap<Other> &) {}

  T *allocate(std::size_t count) {
    if (void *const block = __libc_malloc(count * sizeof(T))) return static_cast<T *>(block);
    throw std::bad_alloc();
  }
  void deallocate(T *block, std::size_t) { __libc_free(block); }
  bool operator==(const OwnHeap &) const { return true; }
  bool operator!=(const OwnHeap &) const { return false; }
};

template <class T>
using OwnVector = std::vector<T, OwnHeap<T>>;
template <class Key, class Value>
using OwnMap = std::map<Key, Value, std::less<Key>, OwnHeap<std::pair<const Key, Value>>>;
using OwnString = std::basic_string<char, std::char_traits<char>, OwnHeap<char>>;

}  // namespace holdfast::detail

#endif
