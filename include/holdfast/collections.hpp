// Collections that live in the space: Array, Map, Queue and ShardedQueue. They are the same as Rust's, so
// either language can use what the other made. docs/guides/collections.md has their layout and their costs.
//
// Each class is a handle: a small value that never changes. Keep it in a struct in the space or under a
// root, and copy it freely. Its operations take a section, and commit or vanish with it. In a section with
// plain pointers, leave that argument out of a map's or a queue's operations.
#ifndef HOLDFAST_COLLECTIONS_HPP
#define HOLDFAST_COLLECTIONS_HPP
#include <holdfast/collections.h>

#include <algorithm>
#include <chrono>
#include <cstring>
#include <holdfast.hpp>
#include <holdfast/operations.hpp>
#include <optional>
#include <type_traits>
#include <utility>
#include <vector>

namespace holdfast {

// A fixed number of elements, zero at first.
template <class T>
class Array {
  static_assert(detail::is_plain_data<T>, "only plain data can live in the space");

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
    detail::Room<T> room;
    read(section, index, std::addressof(room.value()), 1);
    return std::move(room.value());
  }
  void set(Section& section, uint64_t index, const T& value) const { write(section, index, &value, 1); }

  void read(Section& section, uint64_t start, T* into, size_t count) const {
    section.read(locate(section, start, count), into, count * sizeof(T));
  }
  void write(Section& section, uint64_t start, const T* from, size_t count) const {
    static_assert(detail::check_savable<T>());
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

// A job that a worker has taken from a queue. It returns there unless it is completed. Its destructor does nothing.
template <class T>
struct Claim {
  uint64_t priority;
  T value;
  hf_claim ticket;
  HOLDFAST_FIELDS(Claim, priority, value, ticket);
};

// C's struct cannot list its fields, and C++17 shows no names for them.
namespace detail::listed {
struct hf_claim {
  uint64_t slot, token;
  HOLDFAST_FIELDS(hf_claim, slot, token);
};
}  // namespace detail::listed
template <>
struct Describe<hf_claim> : Describe<detail::listed::hf_claim> {};

namespace detail {

// A limit that is already past must not turn into 0, which is none.
inline uint32_t to_limit_ms(Wait limit) { return limit == Wait::zero() ? 0 : std::max<uint32_t>(to_ms(limit), 1); }

template <class Function, class In, class... More>
void use_claim(Function* function, In& in, Mode mode, hf_collection handle, hf_claim ticket, More... more) {
  operate(in, mode, [=](hf_section* section) { return function(section, &handle, &ticket, more...); });
}

// What both queues do. Lower priorities leave first.
template <class T>
class QueueBase {
  static_assert(detail::is_plain_data<T>, "only plain data can live in the space");

 public:
  // A priority and its value.
  using Entry = std::pair<uint64_t, T>;

  template <class In>
  void push(In&& in, uint64_t priority, const T& value) const {
    vet<In>(value);
    operate(in, Mode::writing, [&, queue = handle_, copy = bytes_of(value)](hf_section* section) {
      return hf_queue_push(section, &queue, priority, copy.bytes, sizeof(T));
    });
  }

  // Sleeps for up to `wait` while the queue is empty. Wait inside Space::run or plain::atomically: when an
  // entry arrives, the try fails with a conflict and the body runs again.
  template <class In, IfSection<In> = 0>
  std::optional<Entry> pop(In&& in, Wait wait = {}) const {
    Room<Entry> room{};
    Entry& entry = room.value();
    bool found = false;
    operate(in, Mode::writing, [&, queue = handle_](hf_section* section) {
      return hf_queue_pop(section, &queue, to_ms(wait), &entry.first, &entry.second, sizeof(T), &found);
    }, &found);
    return found ? std::optional(entry) : std::nullopt;
  }

  // Takes out `count` entries, or all if there are fewer. It waits as `pop` does.
  template <class In, IfSection<In> = 0>
  std::vector<Entry> pop_many(In&& in, size_t count, Wait wait = {}) const {
    Shown<In, uint64_t, T> shown;
    bool found = false;
    operate(in, Mode::writing, [&, queue = handle_, count, ms = to_ms(wait)](hf_section* section) {
      const hf_status status = hf_queue_pop_many(section, &queue, ms, count, sizeof(T), shown.visit_all, &shown);
      found = !shown.is_empty();
      return status;
    }, &found);
    return shown.decode();
  }

  // Takes an entry out as `pop` does. It returns to the queue if this program is fenced, or after `time_limit`
  // unless that is zero, if the claim has not been completed or released by then.
  template <class In, IfSection<In> = 0>
  std::optional<Claim<T>> claim(In&& in, Wait wait = {}, Wait time_limit = {}) const {
    Room<Claim<T>> room{};
    Claim<T>& job = room.value();
    bool found = false;
    const uint32_t limit_ms = to_limit_ms(time_limit);
    operate(in, Mode::writing, [&, queue = handle_, ms = to_ms(wait), limit_ms](hf_section* section) {
      return hf_queue_claim(section, &queue, ms, limit_ms, &job.ticket, &job.priority, &job.value, sizeof(T), &found);
    }, &found);
    return found ? std::optional(job) : std::nullopt;
  }

  // Ends the claim for good. Call it in the section that saves the job's result. If the claim has ended already,
  // the section throws Lapsed and saves nothing, so each job is completed once.
  template <class In>
  void complete(In&& in, const Claim<T>& job) const { use_claim(hf_queue_complete, in, Mode::writing, handle_, job.ticket); }
  // Ends the claim, and puts its entry back. It is refused likewise.
  template <class In>
  void release(In&& in, const Claim<T>& job) const { use_claim(hf_queue_release, in, Mode::writing, handle_, job.ticket); }
  // Is refused likewise, and otherwise leaves the claim as it is.
  template <class In>
  void validate(In&& in, const Claim<T>& job) const { use_claim(hf_queue_validate, in, Mode::read_only, handle_, job.ticket); }

  // The entries that are under a claim, in no particular order.
  template <class In>
  std::vector<Entry> claimed(In&& in) const { return list(hf_queue_claimed, in); }

  // About how many entries it has, from a sample. It conflicts with no push or pop, so it is only a hint.
  template <class In>
  uint64_t approximate_size(In&& in) const {
    uint64_t size = 0;
    operate(in, Mode::read_only, [&, queue = handle_](hf_section* section) { return hf_queue_approximate_len(section, &queue, &size); });
    return size;
  }

  // An entry that a pop could take, left in place.
  template <class In>
  std::optional<Entry> peek(In&& in) const {
    Room<Entry> room{};
    Entry& entry = room.value();
    bool found = false;
    operate(in, Mode::read_only, [&, queue = handle_](hf_section* section) {
      return hf_queue_peek(section, &queue, &entry.first, &entry.second, sizeof(T), &found);
    });
    return found ? std::optional(entry) : std::nullopt;
  }

  // Takes out one entry with this priority and this value, and says whether there was one.
  template <class In>
  bool remove(In&& in, uint64_t priority, const T& value) const { return change(hf_queue_remove, in, priority, value); }
  // Gives such an entry a new priority, behind those that have it already, and says whether there was one.
  template <class In>
  bool reprioritize(In&& in, uint64_t priority, const T& value, uint64_t new_priority) const {
    return change(hf_queue_reprioritize, in, priority, value, new_priority);
  }

  // Every entry, shard by shard in the order of leaving. It reads the whole queue.
  template <class In>
  std::vector<Entry> entries(In&& in) const { return list(hf_queue_walk, in); }

  // Frees the queue, but nothing that its entries point to.
  template <class In>
  void destroy(In&& in) const {
    operate(in, Mode::writing, [queue = handle_](hf_section* section) { return hf_queue_destroy(section, &queue); });
  }

  // In a section with plain pointers.
  void push(uint64_t priority, const T& value) const { push(PlainSection(), priority, value); }
  std::optional<Entry> pop(Wait wait = {}) const { return pop(PlainSection(), wait); }
  std::vector<Entry> pop_many(size_t count, Wait wait = {}) const { return pop_many(PlainSection(), count, wait); }
  std::optional<Claim<T>> claim(Wait wait = {}, Wait time_limit = {}) const { return claim(PlainSection(), wait, time_limit); }
  void complete(const Claim<T>& job) const { complete(PlainSection(), job); }
  void release(const Claim<T>& job) const { release(PlainSection(), job); }
  void validate(const Claim<T>& job) const { validate(PlainSection(), job); }
  std::vector<Entry> claimed() const { return claimed(PlainSection()); }
  uint64_t approximate_size() const { return approximate_size(PlainSection()); }
  std::optional<Entry> peek() const { return peek(PlainSection()); }
  bool remove(uint64_t priority, const T& value) const { return remove(PlainSection(), priority, value); }
  bool reprioritize(uint64_t priority, const T& value, uint64_t new_priority) const {
    return reprioritize(PlainSection(), priority, value, new_priority);
  }
  std::vector<Entry> entries() const { return entries(PlainSection()); }
  void destroy() const { destroy(PlainSection()); }

 protected:
  template <class In>
  void allocate(In& in, uint64_t shards) {
    hf_collection queue;
    operate(in, Mode::writing, [&](hf_section* section) { return hf_queue_create(section, sizeof(T), shards, &queue); });
    handle_ = queue;
  }

  const hf_collection* handle() const { return &handle_; }

 private:
  template <class In>
  std::vector<Entry> list(decltype(hf_queue_walk)* function, In& in) const {
    Shown<In, uint64_t, T> shown;
    operate(in, Mode::read_only, [&, queue = handle_](hf_section* section) {
      return function(section, &queue, sizeof(T), shown.visit_all, &shown);
    });
    return shown.decode();
  }

  template <class Function, class In, class... More>
  bool change(Function* function, In& in, uint64_t priority, const T& value, More... more) const {
    static_assert(detail::compares_as_bytes<T>, "values are compared as bytes: leave no padding, or queue a pointer or an id");
    bool found = false;
    operate(in, Mode::writing, [&, queue = handle_, copy = bytes_of(value)](hf_section* section) {
      return function(section, &queue, priority, copy.bytes, sizeof(T), more..., &found);
    }, &found);
    return found;
  }

  hf_collection handle_{};
};

}  // namespace detail

// How far a scan of a map has come. A new one is at the start. It holds no address, so it stays good whatever
// happens to the map, and can be stored in the space.
struct Cursor {
  hf_cursor place{};

  bool is_at_end() const { return hf_cursor_is_at_end(&place); }
};

namespace detail {

// What a hash map and an ordered map both do.
template <class K, class V>
class MapBase {
  static_assert(detail::is_plain_data<V>, "only plain data can live in the space");
  using KeyBytes = detail::KeyBytes<K>;
  using Key = typename KeyBytes::Argument;

 public:
  // Each of these returns the value that the key had.
  template <class In>
  std::optional<V> get(In&& in, Key key) const { return call(hf_map_get, in, Mode::read_only, key); }
  template <class In>
  std::optional<V> insert(In&& in, Key key, const V& value) const {
    if constexpr (!detail::is_string_key<K>) detail::vet<In>(key);
    detail::vet<In>(value);
    V old = value;
    bool found = false;
    detail::operate(in, Mode::writing, [&, map = handle_, key = KeyBytes(key), copy = detail::bytes_of(value)](hf_section* section) {
      return hf_map_exchange(section, &map, key.data(), key.size(), copy.bytes, sizeof(V), &old, &found);
    });
    return found ? std::make_optional<V>(old) : std::nullopt;
  }
  template <class In>
  std::optional<V> remove(In&& in, Key key) const { return call(hf_map_remove, in, Mode::writing, key); }

  // Sets each key's value, in order. `entries` is any range of pairs. The inserts share their round trips.
  template <class In, class Entries>
  void insert_many(In&& in, const Entries& entries) const {
    detail::Batch<V> batch;
    const auto insert_batch = [&] {
      detail::operate(in, Mode::writing, [map = handle_, first = batch.entries(), count = batch.size()](hf_section* section) {
        return hf_map_insert_many(section, &map, first, count, sizeof(V));
      });
      batch.clear();
    };
    for (const auto& [key, value] : entries) {
      if constexpr (!detail::is_string_key<K>) detail::vet<In, K>(key);
      detail::vet<In, V>(value);
      batch.add(KeyBytes(key), value);
      if (batch.is_full()) insert_batch();
    }
    insert_batch();
  }

  // Frees the map, but nothing that its entries point to.
  template <class In>
  void destroy(In&& in) const {
    detail::operate(in, Mode::writing, [map = handle_](hf_section* section) { return hf_map_destroy(section, &map); });
  }

  // In a section with plain pointers.
  std::optional<V> get(Key key) const { return get(detail::PlainSection(), key); }
  std::optional<V> insert(Key key, const V& value) const { return insert(detail::PlainSection(), key, value); }
  template <class Entries>
  void insert_many(const Entries& entries) const { insert_many(detail::PlainSection(), entries); }
  std::optional<V> remove(Key key) const { return remove(detail::PlainSection(), key); }
  void destroy() const { destroy(detail::PlainSection()); }

 private:
  template <class In>
  std::optional<V> call(decltype(hf_map_get)* function, In& in, Mode mode, Key key) const {
    Room<V> value{};
    bool found = false;
    detail::operate(in, mode, [&, map = handle_, key = KeyBytes(key)](hf_section* section) {
      return function(section, &map, key.data(), key.size(), value.bytes, sizeof(V), &found);
    }, &found);
    return found ? std::make_optional<V>(value.value()) : std::nullopt;
  }

 protected:
  hf_collection handle_{};
};

}  // namespace detail

// A hash map that grows without bound. Sections that use different keys rarely conflict. K is plain data, or
// std::string or holdfast::string for keys of up to 1,024 bytes.
template <class K, class V>
class Map : public detail::MapBase<K, V> {
  static_assert(detail::is_string_key<K> || detail::compares_as_bytes<K>, "keys are compared as bytes: leave no padding");
  using KeyBytes = detail::KeyBytes<K>;

 public:
  struct Part {
    std::vector<std::pair<K, V>> entries;
    Cursor next;
  };

  // Up to `expected` entries a lookup takes one round trip, and then one more for each eightfold.
  template <class In, detail::IfSection<In> = 0>
  static Map create(In&& in, uint64_t expected = 0) {
    hf_collection handle;
    detail::operate(in, Mode::writing, [&](hf_section* section) {
      return hf_map_create(section, KeyBytes::declared_len, sizeof(V), expected, &handle);
    });
    Map map;
    map.handle_ = handle;
    return map;
  }

  // The next `count` entries or a few more, and the cursor after them. Only the last part has fewer. Each part may
  // be read in a section of its own. No key comes twice, and one that stays in the map comes once.
  template <class In>
  Part scan(In&& in, Cursor from, size_t count) const {
    detail::Shown<In, K, V> shown;
    Cursor next;
    detail::operate(in, Mode::read_only, [&, map = this->handle_](hf_section* section) {
      return hf_map_scan(section, &map, KeyBytes::declared_len, sizeof(V), &from.place, count, shown.visit_one, &shown, &next.place);
    });
    return {shown.decode(), next};
  }

  // Every entry, in no particular order. It reads the whole map.
  template <class In>
  std::vector<std::pair<K, V>> entries(In&& in) const { return scan(in, Cursor(), SIZE_MAX).entries; }

  // In a section with plain pointers.
  static Map create(uint64_t expected = 0) { return create(detail::PlainSection(), expected); }
  Part scan(Cursor from, size_t count) const { return scan(detail::PlainSection(), from, count); }
  std::vector<std::pair<K, V>> entries() const { return entries(detail::PlainSection()); }
};

// An exact priority queue: equal priorities leave in the order in which they came. Sections' pops take turns.
template <class T>
class Queue : public detail::QueueBase<T> {
 public:
  template <class In = detail::PlainSection>
  static Queue create(In&& in = {}) {
    Queue queue;
    queue.allocate(in, 1);
    return queue;
  }

  // A push, a pop or a claim by itself, as a call: see docs/guides/queue-calls.md. Each takes effect exactly once, and never
  // throws Unknown. Use them outside any section, on a copy of the handle.
  void call_push(const Space& space, uint64_t priority, const T& value) const {
    static_assert(detail::check_savable<T>());
    check(hf_queue_call_push(space.handle(), this->handle(), priority, std::addressof(value), sizeof(T)));
  }

  std::optional<std::pair<uint64_t, T>> call_pop(const Space& space, detail::Wait wait = {}) const {
    detail::Room<std::pair<uint64_t, T>> room{};
    auto& entry = room.value();
    bool found = false;
    check(hf_queue_call_pop(space.handle(), this->handle(), detail::to_ms(wait), &entry.first, &entry.second, sizeof(T), &found));
    return found ? std::optional(entry) : std::nullopt;
  }

  std::optional<Claim<T>> call_claim(const Space& space, detail::Wait wait = {}, detail::Wait time_limit = {}) const {
    detail::Room<Claim<T>> room{};
    Claim<T>& job = room.value();
    bool found = false;
    check(hf_queue_call_claim(space.handle(), this->handle(), detail::to_ms(wait), detail::to_limit_ms(time_limit), &job.ticket,
                              &job.priority, &job.value, sizeof(T), &found));
    return found ? std::optional(job) : std::nullopt;
  }
};

// A priority queue whose rate grows with threads. With n shards, about 5n/6 entries are on average more
// urgent than the one popped. A pop finds nothing only if it is empty.
template <class T>
class ShardedQueue : public detail::QueueBase<T> {
 public:
  // Eight shards for each section that uses it at one time keep conflicts rare. The limit is 65,536.
  template <class In>
  static ShardedQueue create(In&& in, uint64_t shards) {
    ShardedQueue queue;
    queue.allocate(in, shards);
    return queue;
  }
  static ShardedQueue create(uint64_t shards) { return create(detail::PlainSection(), shards); }
};

}  // namespace holdfast
#endif
