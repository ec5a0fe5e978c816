// Memory for the runtime, which keeps out of the program's own allocator.
#pragma once

#include <holdfast/own_heap.hpp>

namespace holdfast::plain {

using holdfast::detail::OwnHeap;
using holdfast::detail::OwnMap;
using holdfast::detail::OwnVector;

template <class T>
void delete_from_own_heap(void *object) {
  static_cast<T *>(object)->~T();
  __libc_free(object);
}

template <class Map, class Test>
void erase_where(Map &map, Test test) {
  for (auto entry = map.begin(); entry != map.end();) entry = test(*entry) ? map.erase(entry) : std::next(entry);
}

}  // namespace holdfast::plain
