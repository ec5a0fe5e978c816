// Collections that live in the space: Array, Map, Queue and ShardedQueue. They are the same as Rust's, so
// either language can use what the other made. docs/guides/collections.md has their layout and their costs.
//
// Each class is a handle: a small value that never changes. Keep it in a struct in the space or under a
// root, and copy it freely. Its operations take a section, and commit or vanish with it.
#ifndef HOLDFAST_COLLECTIONS_HPP
#define HOLDFAST_COLLECTIONS_HPP
#include <holdfast/collections.h>

#include <algorithm>
#include <chrono>
#include <cstring>
#include <exception>
#include <holdfast.hpp>
#include <optional>
#include <type_traits>
#include <utility>
#include <vector>

namespace holdfast {

// A fixed number of elements, zero at first.
template <class T>
class Array {
  static_assert(std::is_trivially_copyable_v<T>, "only plain data can live in the space");

 public:
  static Array create(Section& section, uint64_t size) {
    Array array;
    check(hf_array_create(section.handle(), sizeof(T), size, &array.handle_));
    // As in Section::alloc: a block of a page or more is aligned for T.
    if (array.handle_.addr % alignof(T) != 0 && size * sizeof(T) < HF_PAGE_SIZE) {
      array.destroy(section);
      check(hf_array_create(section.handle(), sizeof(T), (HF_PAGE_SIZE + sizeof(T) - 1) / sizeof(T), &array.handle_));
      array.handle_.count = size;
    }
    return array;
  }

  uint64_t size() const { return handle_.count; }
  Ptr<T> at(Section& section, uint64_t index) const { return Ptr<T>(locate(section, index, 1)); }

  T get(Section& section, uint64_t index) const {
    T value;
    read(section, index, &value, 1);
    return value;
  }
  void set(Section& section, uint64_t index, const T& value) const { write(section, index, &value, 1); }

  void read(Section& section, uint64_t start, T* into, size_t count) const {
    section.read(locate(section, start, count), into, count * sizeof(T));
  }
  void write(Section& section, uint64_t start, const T* from, size_t count) const {
    section.write(locate(section, start, count), from, count * sizeof(T));
  }

  void destroy(Section& section) const { check(hf_array_destroy(section.handle(), &handle_)); }

 private:
  hf_addr locate(Section& section, uint64_t start, uint64_t count) const {
    hf_addr addr;
    check(hf_array_locate(section.handle(), &handle_, sizeof(T), start, count, &addr));
    return addr;
  }

  hf_collection handle_{};
};

namespace detail {

// Copies out what a walk shows. No exception may unwind through the library, so one is kept for later.
template <class K, class V>
struct Entries {
  std::vector<std::pair<K, V>> pairs;
  std::exception_ptr failure;

  static void visit(const void* entries, size_t count, void* arg) {
    auto& self = *static_cast<Entries*>(arg);
    try {
      self.pairs.resize(count);
    } catch (...) {
      self.failure = std::current_exception();
    }
    auto* next = static_cast<const char*>(entries);
    for (auto& [key, value] : self.pairs) {
      std::memcpy(&key, next, sizeof(K));
      std::memcpy(&value, next + sizeof(K), sizeof(V));
      next += sizeof(K) + sizeof(V);
    }
  }

  std::vector<std::pair<K, V>> take() {
    if (failure) std::rethrow_exception(failure);
    return std::move(pairs);
  }
};

// What both queues do. Lower priorities leave first.
template <class T>
class QueueBase {
  static_assert(std::is_trivially_copyable_v<T>, "only plain data can live in the space");

 public:
  // A priority and its value.
  using Entry = std::pair<uint64_t, T>;

  void push(Section& section, uint64_t priority, const T& value) const {
    check(hf_queue_push(section.handle(), &handle_, priority, &value, sizeof(T)));
  }

  // Sleeps for up to `wait` while the queue is empty. Wait inside Space::run: when an entry arrives, the
  // try fails with a conflict and the body runs again.
  std::optional<Entry> pop(Section& section, Wait wait = {}) const {
    Entry entry;
    bool found;
    check(hf_queue_pop(section.handle(), &handle_, to_ms(wait), &entry.first, &entry.second, sizeof(T), &found));
    return found ? std::optional(entry) : std::nullopt;
  }

  // An entry that a pop could take, left in place.
  std::optional<Entry> peek(Section& section) const {
    Entry entry;
    bool found;
    check(hf_queue_peek(section.handle(), &handle_, &entry.first, &entry.second, sizeof(T), &found));
    return found ? std::optional(entry) : std::nullopt;
  }

  // Every entry, shard by shard in the order of leaving. It reads the whole queue.
  std::vector<Entry> entries(Section& section) const {
    Entries<uint64_t, T> entries;
    check(hf_queue_walk(section.handle(), &handle_, sizeof(T), entries.visit, &entries));
    return entries.take();
  }

  // Frees the queue, but nothing that its entries point to.
  void destroy(Section& section) const { check(hf_queue_destroy(section.handle(), &handle_)); }

 protected:
  hf_collection handle_{};
};

}  // namespace detail

// A hash map that grows without bound. Sections that use different keys rarely conflict.
template <class K, class V>
class Map {
  static_assert(std::has_unique_object_representations_v<K>, "keys are compared as bytes: leave no padding");
  static_assert(std::is_trivially_copyable_v<V>, "only plain data can live in the space");

 public:
  // Up to `expected` entries a lookup takes one round trip, and then one more for each eightfold.
  static Map create(Section& section, uint64_t expected = 0) {
    Map map;
    check(hf_map_create(section.handle(), sizeof(K), sizeof(V), expected, &map.handle_));
    return map;
  }

  // Each of these returns the value that the key had.
  std::optional<V> get(Section& section, const K& key) const { return call(hf_map_get, section, key, {}); }
  std::optional<V> insert(Section& section, const K& key, const V& value) const {
    V old = value;
    bool found;
    check(hf_map_exchange(section.handle(), &handle_, &key, sizeof(K), &value, sizeof(V), &old, &found));
    return found ? std::make_optional<V>(old) : std::nullopt;
  }
  std::optional<V> remove(Section& section, const K& key) const { return call(hf_map_remove, section, key, {}); }

  // Every entry, in no particular order. It reads the whole map.
  std::vector<std::pair<K, V>> entries(Section& section) const {
    detail::Entries<K, V> entries;
    check(hf_map_walk(section.handle(), &handle_, sizeof(K), sizeof(V), entries.visit, &entries));
    return entries.take();
  }

  // Frees the map, but nothing that its entries point to.
  void destroy(Section& section) const { check(hf_map_destroy(section.handle(), &handle_)); }

 private:
  std::optional<V> call(decltype(hf_map_get)* operation, Section& section, const K& key, V value) const {
    bool found;
    check(operation(section.handle(), &handle_, &key, sizeof(K), &value, sizeof(V), &found));
    return found ? std::make_optional<V>(value) : std::nullopt;
  }

  hf_collection handle_{};
};

// An exact priority queue: equal priorities leave in the order in which they came. Its pops take turns.
template <class T>
class Queue : public detail::QueueBase<T> {
 public:
  static Queue create(Section& section) {
    Queue queue;
    check(hf_queue_create(section.handle(), sizeof(T), 1, &queue.handle_));
    return queue;
  }
};

// A priority queue whose rate grows with threads. With n shards, about 5n/6 entries are on average more
// urgent than the one popped. A pop finds nothing only if it is empty.
template <class T>
class ShardedQueue : public detail::QueueBase<T> {
 public:
  // Eight shards for each section that uses it at one time keep conflicts rare. The limit is 65,536.
  static ShardedQueue create(Section& section, uint64_t shards) {
    ShardedQueue queue;
    check(hf_queue_create(section.handle(), sizeof(T), shards, &queue.handle_));
    return queue;
  }
};

}  // namespace holdfast
#endif
