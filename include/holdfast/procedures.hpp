// How a lambda becomes a procedure. This is the machinery behind plain::call.
//
// Each type of lambda gets a procedure of its own, whose input is the closure's bytes. Only a plain result can come back
// from another process. Whenever a run there ends in another way, such as by an exception, the procedure declines the
// call. It then runs in its caller's thread, where nothing has to be sent.
#ifndef HOLDFAST_PROCEDURES_HPP
#define HOLDFAST_PROCEDURES_HPP

#include <dlfcn.h>
#include <link.h>
#include <sys/mman.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cerrno>
#include <cstddef>
#include <cstdint>
#include <cstdio>
#include <cstring>
#include <iterator>
#include <memory>
#include <new>
#include <optional>
#include <string_view>
#include <type_traits>
#include <utility>

#include "../holdfast.h"

namespace holdfast::detail {

// ---- What may go to another process ----

// The largest space.
inline constexpr std::uint64_t largest_space_bytes = std::uint64_t{16} << 40;
// How many addresses from HF_SPACE_BASE on are never this process's own: those that plain pointers have reserved, or else that many.
extern "C" std::uint64_t holdfast_space_addresses() noexcept;
inline constexpr std::size_t largest_call_bytes = 64 << 10;

template <class T>
inline constexpr bool is_just_bytes = std::is_trivially_copy_constructible_v<T> && std::is_trivially_destructible_v<T>;

// Room for a T, which needs no default constructor, and which may be a closure.
template <class T>
struct Room {
  alignas(T) unsigned char bytes[sizeof(T)];
  T &value() { return *std::launder(reinterpret_cast<T *>(bytes)); }
};

// Whether the compiler finds no pointer and no reference in a T: only then can a constant be cast to it. It cannot tell
// for a union, for one.
template <class T, bool = std::is_trivially_copyable_v<T>, class = void>
inline constexpr bool shows_no_pointer = false;
#if __has_builtin(__builtin_bit_cast)
template <class T>
inline constexpr bool shows_no_pointer<T, true, std::enable_if_t<(static_cast<void>(__builtin_bit_cast(T, Room<T>{})), true)>> = true;
#endif

// GCC 12 does not look into arrays, so there a class needs another proof.
struct ArrayOfPointers {
  void *elements[1];
};
inline constexpr bool compiler_looks_into_arrays = !shows_no_pointer<ArrayOfPointers>;

template <class T>
constexpr bool prove_pointer_free(const T *);
template <class T, std::size_t Count>
constexpr bool prove_pointer_free(const std::array<T, Count> *);

// Whether it is proved that no T holds a pointer. A value of any other type is searched each time that it is sent.
template <class T>
inline constexpr bool is_pointer_free = detail::prove_pointer_free(static_cast<const std::remove_cv_t<T> *>(nullptr));

// Initialises any one field or base of a struct, or one element of an array in it, and so learns its type.
struct AnyField {
  template <class T>
  operator T() && noexcept(is_pointer_free<T>);
};

template <class T, class... Fields>
auto can_list(int) -> decltype(T{std::declval<Fields>()...}, std::true_type{});
template <class T, class... Fields>
std::false_type can_list(...);

// A field may refuse an AnyField, but takes empty braces.
template <class T, class... Fields>
auto has_field_after(int) -> decltype(T{std::declval<Fields>()..., {}}, std::true_type{});
template <class T, class... Fields>
std::false_type has_field_after(...);

// Lengthens the list until it initialises all of the struct.
template <class T, class... Fields>
constexpr bool are_all_fields_pointer_free() {
  constexpr std::size_t longest_list = 64;
  if constexpr (sizeof...(Fields) > longest_list) return false;
  else if constexpr (decltype(can_list<T, Fields..., AnyField>(0))::value) return are_all_fields_pointer_free<T, Fields..., AnyField>();
  else if constexpr (sizeof...(Fields) == 0 || decltype(has_field_after<T, Fields...>(0))::value) return false;
  else return noexcept(T{std::declval<Fields>()...});
}

template <class T>
constexpr bool prove_pointer_free(const T *) {
  constexpr bool is_c_struct = std::is_class_v<T> && std::is_aggregate_v<T> && std::is_trivially_default_constructible_v<T>;
  if constexpr (std::is_arithmetic_v<T> || std::is_enum_v<T>) return true;
  else if constexpr (!shows_no_pointer<T>) return false;
  else if constexpr (compiler_looks_into_arrays) return true;
  else if constexpr (is_c_struct) return are_all_fields_pointer_free<T>();
  else return false;
}

template <class T, std::size_t Count>
constexpr bool prove_pointer_free(const std::array<T, Count> *) {
  return is_pointer_free<T>;
}

// Leaves the optimiser knowing nothing of a pointer but its type.
template <class T>
T *obscure(T *pointer) {
  __asm__ volatile("" : "+r"(pointer) : : "memory");
  return pointer;
}

// A closure cannot be taken apart, but GCC's optimiser knows its fields, in arrays too, and lets a `void *` alias every
// pointer and reference. So if it is sure that storing a T anywhere leaves a `void *` as it was, no T holds one, except
// within a pointer to a member function. It is never sure without strict aliasing, which -O2 turns on.
template <class T>
bool can_point_only_to_code([[maybe_unused]] const T &value) {
#if __GNUC__ == 12
  if constexpr (shows_no_pointer<T>) {
    Room<T> room;
    void *slot;
    const T *const from = obscure(std::addressof(value));
    void *const to = obscure(room.bytes);
    void **const pointer = obscure(&slot);
    *pointer = nullptr;
    ::new (to) T(*from);
    return __builtin_constant_p(*pointer == nullptr);
  }
#endif
  return false;
}

inline bool is_mapped(std::uintptr_t page) {
  const int programs_errno = errno;
  unsigned char is_resident;
  const bool is_hole = mincore(reinterpret_cast<void *>(page), 1, &is_resident) != 0 && errno == ENOMEM;
  errno = programs_errno;
  return !is_hole;
}

// Whether `word` is in this process's memory or, like the end of an array, just past it.
inline bool is_address_in_process(std::uintptr_t word) {
  const auto page_bytes = static_cast<std::uintptr_t>(getpagesize());
  if (word < page_bytes || word >> 56 != 0 || word - HF_SPACE_BASE <= holdfast_space_addresses()) return false;
  const std::uintptr_t page = word & -page_bytes;
  return is_mapped(page) || (word == page && is_mapped(page - page_bytes));
}

// Whether `word` is in the executable or a library. That is cheap to tell, where the C library can.
inline bool is_address_in_module(std::uintptr_t word) {
#if __GLIBC_PREREQ(2, 35)
  dl_find_object unused;
  return word != 0 && _dl_find_object(reinterpret_cast<void *>(word), &unused) == 0;
#else
  return is_address_in_process(word);
#endif
}

// As a conservative garbage collector would, this takes a number that looks like a pointer for one. That costs only speed.
// A packed struct may have a pointer at any offset.
inline bool has_address(const unsigned char *bytes, std::size_t len, bool (*is_address)(std::uintptr_t)) {
  for (std::size_t offset = 0; offset + sizeof(void *) <= len; ++offset) {
    std::uintptr_t word;
    std::memcpy(&word, bytes + offset, sizeof word);
    if (is_address(word)) return true;
  }
  return false;
}

template <class T>
void clear_padding([[maybe_unused]] T *value) {
#if __has_builtin(__builtin_clear_padding)
  __builtin_clear_padding(value);
#endif
}

// Padding often holds a pointer that was on the stack before. It is zero here, where the compiler can clear it.
template <class T>
Room<T> without_padding(const T &value) {
  Room<T> copy;
  std::memcpy(copy.bytes, static_cast<const void *>(&reinterpret_cast<const char &>(value)), sizeof(T));
  if constexpr (std::is_trivially_copyable_v<T>) detail::clear_padding(&copy.value());
  return copy;
}

// Whether `value` would mean something else in another process. The unused bytes of these two may hold anything.
template <class T>
bool may_point_into_process(const std::optional<T> &value);
template <class First, class Second>
bool may_point_into_process(const std::pair<First, Second> &value);

template <class T>
bool may_point_into_process([[maybe_unused]] const T &value) {
  if constexpr (is_pointer_free<T>) {
    return false;
  } else {
    const Room<T> copy = without_padding(value);
    return has_address(copy.bytes, sizeof(T), can_point_only_to_code(value) ? is_address_in_module : is_address_in_process);
  }
}

template <class T>
bool may_point_into_process(const std::optional<T> &value) {
  return value && may_point_into_process(*value);
}

template <class First, class Second>
bool may_point_into_process(const std::pair<First, Second> &value) {
  if constexpr (std::is_reference_v<First> || std::is_reference_v<Second>) return true;
  else return may_point_into_process(value.first) || may_point_into_process(value.second);
}

// What a body that returns void sends back.
struct Nothing {};
template <class Value>
using Result = std::conditional_t<std::is_void_v<Value>, Nothing, Value>;

// A procedure's output. A run in the caller's thread leaves it zero, and hands over its result directly.
template <class Value>
struct Reply {
  bool is_from_executor;
  Room<Result<Value>> result;
};

// Misuse stops the build here.
template <class Body, class Value>
constexpr bool check_callable() {
  static_assert(is_just_bytes<Body>,
                "a call's lambda is sent as bytes, so it may capture only trivially copyable values: no string, container "
                "or smart pointer");
  static_assert(!is_just_bytes<Body> || shows_no_pointer<Body> || std::is_standard_layout_v<Body>,
                "a call's lambda may run in another process, so it must capture by value, as with [=]; if it does, one of "
                "the values has no standard layout, so capture its fields instead");
  static_assert(is_just_bytes<Result<Value>>, "a call's result is sent as bytes, so it must be trivially copyable");
  static_assert(sizeof(Body) <= largest_call_bytes && sizeof(Reply<Value>) <= largest_call_bytes,
                "a call's captures and its result may each have 64 KiB; keep the rest in the space");
  return true;
}

// What a procedure returns in an executor to send its call back to the caller.
inline constexpr hf_status declined = HF_CONFLICT;

// An executor runs only a closure that was sent.
template <class Body>
bool may_execute(std::size_t input_len) {
  return input_len == sizeof(Body);
}

// Ends a run that has succeeded in an executor.
template <class Value>
hf_status reply_with(Room<Result<Value>> &result, void *output) {
  if (may_point_into_process(result.value())) return declined;
  const Reply<Value> reply{true, result};
  std::memcpy(output, &reply, sizeof reply);
  return HF_OK;
}

// ---- Names and definitions ----

// One type of lambda. It is a static variable, made as the program starts, so that a process can execute calls that it
// has not made itself.
class Procedure {
 public:
  Procedure(hf_procedure serve, std::size_t output_len) noexcept : serve_(serve), output_len_(output_len) {
    take_name();
    next_ = newest_.load();
    while (!newest_.compare_exchange_weak(next_, this)) {}
  }
  Procedure(const Procedure &) = delete;

  // A failure is reported to whoever makes that call.
  static void define_all(hf_space *space) {
    for (const Procedure *procedure = newest_.load(); procedure; procedure = procedure->next_) procedure->define(space);
  }

  // A closure that cannot leave this process is not sent. The call still goes to the executor, which declines it for
  // its empty input. So it keeps a call's promise never to end in doubt.
  template <class Body>
  hf_status call(hf_space *space, std::optional<std::uint64_t> key, hf_addr about, const Body &body, void *output) const {
    const void *const input = &reinterpret_cast<const char &>(body);
    const std::size_t input_len = may_point_into_process(body) ? 0 : sizeof(Body);
    const auto make = [&] {
      return key ? hf_call_keyed(space, name_, *key, about, input, input_len, output)
                 : hf_call(space, name_, about, input, input_len, output);
    };
    const hf_status status = make();
    if (status != HF_INVALID) return status;
    // It may be from a library that was loaded after the space was attached. A call that failed has had no effect.
    const hf_status defined = define(space);
    return defined == HF_OK ? make() : defined;
  }

 private:
  // It declines a call before it would read any of an executor's variables, so it has no state to declare.
  hf_status define(hf_space *space) const { return hf_define_shared(space, name_, serve_, output_len_, nullptr, nullptr, 0); }

  // The compiler's names for lambdas repeat between files. This variable's place in its executable or library does not,
  // and is the same in every process of one build. hf_define_shared tells builds apart.
  void take_name() {
    Dl_info unused;
    void *found = nullptr;
    const auto *const module = dladdr1(this, &unused, &found, RTLD_DL_LINKMAP) ? static_cast<link_map *>(found) : _r_debug.r_map;
    const std::size_t offset = reinterpret_cast<std::uintptr_t>(this) - module->l_addr;
    // A definition cannot be taken back.
    keep_loaded(*module);
    const unsigned namesakes = count_older_namesakes(*module);
    std::snprintf(name_, sizeof name_, "lambda at %#zx in %.*s (%u)", offset, longest_file_name, file_name(*module), namesakes);
  }

  // Without its folder, which may differ between machines.
  static const char *file_name(const link_map &module) {
    const char *const slash = std::strrchr(module.l_name, '/');
    return slash ? slash + 1 : module.l_name;
  }

  // A process may load libraries of one name from several folders. They are kept loaded, so that no later one gets the same count.
  static unsigned count_older_namesakes(const link_map &module) {
    unsigned count = 0;
    for (const link_map *older = module.l_prev; older; older = older->l_prev) {
      if (std::strncmp(file_name(*older), file_name(module), longest_file_name) != 0) continue;
      keep_loaded(*older);
      ++count;
    }
    return count;
  }

  static void keep_loaded(const link_map &module) {
    if (*module.l_name && !dlopen(module.l_name, RTLD_LAZY | RTLD_NOLOAD | RTLD_NODELETE)) dlerror();
  }

  static constexpr int longest_file_name = 90;
  static inline std::atomic<const Procedure *> newest_{nullptr};

  const hf_procedure serve_;
  const std::size_t output_len_;
  const Procedure *next_;
  char name_[longest_file_name + 48];
};

// The procedure of `Server::serve`. Hidden, or the loader would give two releases of a plugin the same variables.
template <class Server>
struct __attribute__((visibility("hidden"))) ProcedureOf {
  // A function, since another static variable's initialiser may make the call before `at_start` is made.
  static const Procedure &get() {
    static const Procedure procedure(Server::serve, sizeof(Reply<typename Server::Value>));
    static_cast<void>(&at_start);
    return procedure;
  }
  static inline const Procedure *const at_start = &get();
};

}  // namespace holdfast::detail

#endif
