// A part of holdfast/collections.hpp: how an operation reaches the library from either kind of section. Programs use none of it.
//
// In a section with plain pointers, the library's accesses are neither redirected nor undone. So an operation first copies its handle and
// its arguments to the stack, and has the library leave its results there or in scratch memory.
#ifndef HOLDFAST_OPERATIONS_HPP
#define HOLDFAST_OPERATIONS_HPP
#include <holdfast/collections.h>

#include <cstdlib>
#include <cstring>
#include <holdfast.hpp>
#include <string_view>

namespace holdfast::detail {

extern "C" {
void holdfast_plain_operate(hf_status (*operation)(hf_section *, void *), void *argument, const bool *has_changed) noexcept;
void *holdfast_plain_scratch(std::size_t len) noexcept;
// Returns `outgoing`, which the compiler then cannot tell from the space.
void *holdfast_plain_watch(void *outgoing, std::size_t len) noexcept;
}

// In place of a Section: the section with plain pointers that this thread is in.
struct PlainSection {};

template <class In>
inline constexpr bool is_plain = std::is_same_v<std::decay_t<In>, PlainSection>;
template <class In>
using IfSection = std::enable_if_t<is_plain<In> || std::is_convertible_v<In, Section &>, int>;

// A writing operation that may find nothing to change sets `has_changed`.
template <class In, class Operation>
void operate(In &in, Mode mode, Operation operation, [[maybe_unused]] const bool *has_changed = nullptr) {
  if constexpr (is_plain<In>) {
    const auto call = [](hf_section *section, void *self) { return (*static_cast<Operation *>(self))(section); };
    const bool is_writing = mode == Mode::writing;
    holdfast_plain_operate(call, &operation, is_writing && has_changed ? has_changed : &is_writing);
  } else {
    check(operation(static_cast<Section &>(in).handle()));
  }
}

// No constructor runs, since a field's default value may create a collection.
template <class T>
Room<T> room_with(const void *bytes) {
  Room<T> room;
  std::memcpy(room.bytes, bytes, sizeof(T));
  return room;
}

template <class T>
Room<T> bytes_of(const T &value) {
  return room_with<T>(std::addressof(value));
}

// Has a section with plain pointers check a value that is bound for a collection, as it would any store to the space.
// Any other section cannot, and so takes no raw pointer.
template <class In, class T>
void vet([[maybe_unused]] const T &value) {
  if constexpr (!is_plain<In>) {
    static_assert(check_savable<T>());
  } else if constexpr (!is_pointer_free<T>) {
    Room<T> room;
    ::new (holdfast_plain_watch(room.bytes, sizeof(T))) T(value);
    holdfast_plain_watch(room.bytes, 0);
  }
}

template <class K>
inline constexpr bool is_string_key = std::is_convertible_v<K, std::string_view> && !std::is_trivially_copyable_v<K>;

// A local copy of a key.
template <class K, bool = is_string_key<K>>
struct KeyBytes {
  static_assert(!std::is_same_v<K, std::string_view>, "a string_view is only an address: use std::string as the key's type");
  using Argument = const K &;
  static constexpr std::size_t declared_len = sizeof(K);

  explicit KeyBytes(Argument key) { std::memcpy(bytes, std::addressof(key), sizeof(K)); }
  static auto decode(const char *from, std::size_t) { return std::move(room_with<K>(from).value()); }
  const char *data() const { return bytes; }
  std::size_t size() const { return sizeof(K); }

  char bytes[sizeof(K)];
};

template <class K>
struct KeyBytes<K, true> : std::string {
  using Argument = std::string_view;
  static constexpr std::size_t declared_len = HF_STRING_KEYS;

  explicit KeyBytes(Argument key) : std::string(key) {}
  static K decode(const char *from, std::size_t len) { return K(from, len); }
};

// Local copies of some entries, for hf_map_insert_many.
template <class V>
class Batch {
 public:
  template <class K>
  void add(const KeyBytes<K> &key, const V &value) {
    bytes_.append(key.data(), key.size()).append(reinterpret_cast<const char *>(std::addressof(value)), sizeof(V));
    entries_.push_back({nullptr, key.size(), nullptr});
  }

  const hf_map_entry *entries() {
    const char *next = bytes_.data();
    for (hf_map_entry &entry : entries_) {
      entry.key = next;
      entry.value = next + entry.key_len;
      next += entry.key_len + sizeof(V);
    }
    return entries_.data();
  }

  std::size_t size() const { return entries_.size(); }
  bool is_full() const { return entries_.size() == 4096; }
  void clear() {
    bytes_.clear();
    entries_.clear();
  }

 private:
  std::string bytes_;
  std::vector<hf_map_entry> entries_;
};

// Keeps what a walk or a scan shows, as bytes: no exception may unwind through the library.
template <class In, class K, class V>
class Shown {
 public:
  Shown() = default;
  Shown(const Shown &) = delete;
  ~Shown() {
    if constexpr (!is_plain<In>) std::free(bytes_);
  }

  static void visit_one(const void *key, std::size_t key_len, const void *value, void *arg) {
    Shown &self = *static_cast<Shown *>(arg);
    self.append(&key_len, sizeof key_len);
    self.append(key, key_len);
    self.append(value, sizeof(V));
    ++self.count_;
  }

  static void visit_all(const void *entries, std::size_t count, void *arg) {
    const char *next = static_cast<const char *>(entries);
    for (; count > 0; --count, next += sizeof(K) + sizeof(V)) visit_one(next, sizeof(K), next + sizeof(K), arg);
  }

  bool is_empty() const { return count_ == 0; }

  std::vector<std::pair<K, V>> decode() const {
    if (lacks_memory_) throw std::bad_alloc();
    std::vector<std::pair<K, V>> entries;
    entries.reserve(count_);
    const char *next = bytes_;
    while (entries.size() < count_) {
      std::size_t key_len;
      std::memcpy(&key_len, next, sizeof key_len);
      next += sizeof key_len;
      entries.emplace_back(KeyBytes<K>::decode(next, key_len), std::move(room_with<V>(next + key_len).value()));
      next += key_len + sizeof(V);
    }
    return entries;
  }

 private:
  void append(const void *from, std::size_t len) noexcept {
    if (!lacks_memory_ && len > capacity_ - len_) grow(2 * (len_ + len));
    if (lacks_memory_) return;
    std::memcpy(bytes_ + len_, from, len);
    len_ += len;
  }

  void grow(std::size_t capacity) noexcept {
    void *larger;
    if constexpr (is_plain<In>) {
      larger = holdfast_plain_scratch(capacity);
      if (larger && bytes_ && larger != bytes_) std::memcpy(larger, bytes_, len_);
    } else {
      larger = std::realloc(bytes_, capacity);
    }
    lacks_memory_ = !larger;
    if (lacks_memory_) return;
    bytes_ = static_cast<char *>(larger);
    capacity_ = capacity;
  }

  char *bytes_ = nullptr;
  std::size_t len_ = 0, capacity_ = 0, count_ = 0;
  bool lacks_memory_ = false;
};

}  // namespace holdfast::detail
#endif
