// Memory for the runtime, from the C library's heap even if the program has replaced `operator new` or `malloc`.
//
// The runtime runs between any two of a twin's accesses, and those may be a load and a store of the program's own pool.
#pragma once

#include <cstddef>
#include <map>
#include <new>
#include <utility>
#include <vector>

extern "C" void *__libc_malloc(std::size_t len);
extern "C" void __libc_free(void *block);

namespace holdfast::plain {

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

template <class T>
void delete_from_own_heap(void *object) {
  static_cast<T *>(object)->~T();
  __libc_free(object);
}

}  // namespace holdfast::plain
