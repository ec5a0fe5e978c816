// Plain pointers into the space, for GCC and Clang on x86-64. Build with `pkg-config holdfast-plain` or CMake's Holdfast::plain.
//
// They load a compiler pass that gives each function a twin, in which every load and store is a call. `atomically`
// runs the twins. Their accesses to the space go to a section, and those to the process's own memory are undone if
// the section restarts. docs/guides/cpp.md shows how to use this, and lists its limits.
#ifndef HOLDFAST_PLAIN_HPP
#define HOLDFAST_PLAIN_HPP

#ifdef __clang__
// Tools such as clangd read this file without the pass, so the complaint waits until code is generated. The pass removes the call.
extern "C" __attribute__((error("plain pointers need the flags of `pkg-config holdfast-plain`"))) void holdfast_plain_lacks_pass() noexcept;
__attribute__((used)) inline void holdfast_plain_require_pass() { holdfast_plain_lacks_pass(); }
#elif !__has_attribute(holdfast_pure)
#error "plain pointers need the flags of `pkg-config holdfast-plain`, and GCC or Clang; otherwise use holdfast::Ptr from holdfast.hpp"
#endif

#include <holdfast.hpp>
#include <memory>
#include <new>

// A section calls such a function as it is: it may do anything but touch the space, and it is not undone.
// Only a constructor's or a destructor's own object is put back. The build stops where that would not be enough.
#ifdef __clang__
#define HOLDFAST_PURE __attribute__((annotate("holdfast_pure"), noinline))
#else
#define HOLDFAST_PURE __attribute__((holdfast_pure, noipa))
#endif

namespace holdfast::plain {

namespace detail {
extern "C" {
void holdfast_plain_run(void (*body)(void *), void *argument, const Access *access);
// Makes a call by `send`. Its runs in this thread are of `body`, and come through `holdfast_plain_run_own_call`.
void holdfast_plain_call(void (*body)(void *), void *argument, hf_status (*send)(hf_space *, void *argument), const bool *is_from_executor);
bool holdfast_plain_is_calling() noexcept;
hf_status holdfast_plain_run_own_call(hf_section *section) noexcept;
// One run of another thread's call. Of this process's older memory the body may write only `call`, and read only that, `closure`
// and constants. If the run may count, `reply` has the last word, while what the body allocated is still there.
hf_status holdfast_plain_execute(hf_section *section, void (*body)(void *), void *call, std::size_t call_len, const void *closure,
                                 std::size_t closure_len, hf_status (*reply)(void *call)) noexcept;
void *holdfast_plain_allocate(std::size_t len, const void *near) noexcept;
void holdfast_plain_deallocate(void *block) noexcept;
void holdfast_plain_add(std::int64_t *counter, std::int64_t delta) noexcept;
void holdfast_plain_prefetch(const void *start, std::size_t len) noexcept;
void holdfast_plain_restart_on_change() noexcept;
void holdfast_plain_set_name(const char *name) noexcept;
void holdfast_plain_undo_on_throw() noexcept;
// Throws Invalid. Its twin does nothing.
void holdfast_plain_before_following_ptr();
// These two run the original of the function that they are given, and not its twin.
void *holdfast_plain_root(const char *name, holdfast::detail::GetRoot get) noexcept;
void holdfast_plain_set_root(const char *name, const void *to, holdfast::detail::ChangeRoot change) noexcept;
}
}  // namespace detail

// Names the space that this process's plain sections use. From then on, touching the space outside a section
// stops the program with a message, as does a section that uses it once `space` has been destroyed.
void use(const Space &space);

// `new (holdfast::plain::shared) T` makes a T in the space, and `new (holdfast::plain::near(p)) T` does so on
// the home of `p` if it can. An ordinary `delete` frees it.
struct Placement {
  const void *near;
};
inline constexpr Placement shared{nullptr};
constexpr Placement near(const void *neighbour) { return {neighbour}; }

// These work only inside a section. If one fails, the section restarts or fails, so none returns an error.
inline void *allocate(std::size_t len, const void *near = nullptr) noexcept { return detail::holdfast_plain_allocate(len, near); }
inline void deallocate(void *block) noexcept { detail::holdfast_plain_deallocate(block); }
// Adds without reading, so that adds never conflict with each other.
inline void add(std::int64_t *counter, std::int64_t delta) noexcept { detail::holdfast_plain_add(counter, delta); }
// Fetches a whole object in one round trip, rather than a line at a time.
inline void prefetch(const void *start, std::size_t len) noexcept { detail::holdfast_plain_prefetch(start, len); }
// Sleeps until something that the section has read changes, and then starts the section again.
inline void restart_on_change() noexcept { detail::holdfast_plain_restart_on_change(); }
// Names the whole section, for the slow log, `holdfast conflicts` and `holdfast watch`.
inline void set_name(const char *name) noexcept { detail::holdfast_plain_set_name(name); }
// Says that the variables outside this section should revert, if an exception leaves it after it has changed the space. Without
// this, such an exception becomes Invalid if any would. It holds for the whole section, and does nothing outside one.
inline void undo_on_throw() noexcept { detail::holdfast_plain_undo_on_throw(); }

// Each of these does what holdfast::Section's function of the same name does.
template <class T>
T *root(const char *name) {
  return static_cast<T *>(detail::holdfast_plain_root(name, holdfast::detail::Root<T>::get));
}
template <class T>
T *root_if(const char *name) {
  return static_cast<T *>(detail::holdfast_plain_root(name, holdfast::detail::Root<T>::get_if));
}
template <class T>
void set_root(const char *name, T *to) {
  detail::holdfast_plain_set_root(name, to, holdfast::detail::Root<T>::set);
}
template <class T>
void record_layout(const char *name) {
  detail::holdfast_plain_set_root(name, nullptr, holdfast::detail::Root<T>::record_layout);
}
inline void forget_layout(const char *name) { detail::holdfast_plain_set_root(name, nullptr, holdfast::detail::forget_layout); }

// Runs `body()` as a section, exactly once, and returns its value. If that cannot be done, it undoes the body's
// effects on this process and throws Unavailable, Unknown, NoSpace, Invalid or std::bad_alloc. An exception from the
// body comes out only if what the body read was current. If the body has changed the space by then, all of it is undone
// too. Only the exception stays, so it must own nothing that is older than the section, and point to nothing that is undone.
// If that reverts a variable outside the section, the body must have called `undo_on_throw`. Otherwise it throws Invalid.
//
// Inside another section with plain pointers it becomes a part of that one, and cannot be undone alone. So the outer one
// throws Invalid if it catches an exception that this one has thrown after changing the space.
// It also does if it reads an older state than `access` allows, or another than its snapshot's.
// Inside Space::run, Space::call, hf_run or a procedure, it throws Invalid. So it does if the body leaves a
// pointer to the process's own memory in the space.
template <class Body>
auto atomically(Body body, Access access = Mode::writing, holdfast::detail::Place place = {}) {
  using Value = std::decay_t<decltype(body())>;
  if constexpr (!std::is_invocable_v<const Body &> && std::is_trivially_copy_constructible_v<Body>) {
    // Each try changes a copy, so that a mutable body's captures are no variables outside the section.
    return atomically([&] {
      Body own(body);
      return own();
    }, access, place);
  } else if constexpr (std::is_void_v<Value>) {
    access = access.from(place);
    detail::holdfast_plain_run([](void *body) { (*static_cast<Body *>(body))(); }, std::addressof(body), &access);
  } else {
    std::optional<Value> value;
    atomically([&] { value.emplace(body()); }, access, place);
    return Value(std::move(*value));
  }
}

// A read-only section that is no part of the one around it, so that what it reads delays no writer and restarts nothing. It reads a
// state of its own, which `access` may choose: it does not see the outer section's writes, and nothing checks that what it saw
// still holds at that one's commit. Inside a plain::call it throws Invalid.
template <class Body>
auto snapshot_read(Body body, Access access = Mode::read_only) {
  return atomically(std::move(body), Access::apart(access));
}

namespace detail {

template <class T>
void *allocate_aligned(std::size_t count) noexcept {
  static_assert(alignof(T) <= HF_PAGE_SIZE, "no block in the space is aligned to more than a page");
  void *const block = allocate(std::max<std::size_t>(count * sizeof(T), 1));
  if (reinterpret_cast<hf_addr>(block) % alignof(T) == 0) return block;
  // The heap promises more than 16 bytes of alignment only from one page up.
  deallocate(block);
  return allocate(HF_PAGE_SIZE);
}

template <class T, class... Arguments>
T *find_or_make_root(const char *name, Arguments &&...arguments) {
  if (T *const found = root<T>(name)) return found;
  T *const made = ::new (allocate_aligned<T>(1)) T(std::forward<Arguments>(arguments)...);
  set_root(name, made);
  return made;
}

}  // namespace detail

// Like `atomically`, for a body that builds a large structure. What it allocates in the space lies in this process's memory
// until the commit. So using that takes no round trips, and does not count toward the limit on a section's writes.
template <class Body>
auto load(Body body) {
  return atomically(std::move(body), Mode::load);
}

// The root of this name. The first to ask makes it, as `T(arguments...)`. Outside a section this is one of its own.
template <class T, class... Arguments>
T *root_or_create(const char *name, Arguments &&...arguments) {
  return atomically([&] { return detail::find_or_make_root<T>(name, std::forward<Arguments>(arguments)...); }, Access::within_any(Mode::writing));
}

// The same in a `load`, for a T that owns much.
template <class T, class... Arguments>
T *root_or_load(const char *name, Arguments &&...arguments) {
  return atomically([&] { return detail::find_or_make_root<T>(name, std::forward<Arguments>(arguments)...); }, Access::within_any(Mode::load));
}

namespace detail {

// One plain::call: in its caller's thread from start to end, or in an executor for one run.
template <class Body>
struct Call {
  static_assert(std::is_invocable_v<const Body &>, "a call's body takes no argument, and cannot be mutable");
  using Value = std::decay_t<std::invoke_result_t<Body &>>;
  static_assert(holdfast::detail::check_callable<Body, Value>());

  // Only its twin runs.
  static void run(void *self) {
    Call &call = *static_cast<Call *>(self);
    if constexpr (std::is_void_v<Value>) {
      (*call.body)();
    } else {
      // Not in place: the body's named result would be a variable outside the section.
      holdfast::detail::Room<Value> made{};
      ::new (static_cast<void *>(made.bytes)) Value((*call.body)());
      call.result = made;
    }
  }

  static hf_status send(hf_space *space, void *self) {
    Call &call = *static_cast<Call *>(self);
    const auto about = reinterpret_cast<hf_addr>(call.about);
    return holdfast::detail::ProcedureOf<Call>::get().call(call.place.in(space), call.key, about, *call.body, &call.reply);
  }

  static hf_status serve(hf_section *section, const void *input, std::size_t input_len, void *output, void *) noexcept {
    if (holdfast_plain_is_calling()) return holdfast_plain_run_own_call(section);
    if (!holdfast::detail::may_execute<Body>(input_len)) return holdfast::detail::declined;
    holdfast::detail::Room<Body> body;
    std::memcpy(body.bytes, input, sizeof(Body));
    Call call{std::addressof(body.value()), nullptr, output};
    return holdfast_plain_execute(section, run, &call, sizeof call, body.bytes, sizeof(Body), [](void *self) {
      Call &call = *static_cast<Call *>(self);
      return holdfast::detail::reply_with<Value>(call.result, call.output);
    });
  }

  Value make() {
    holdfast_plain_call(run, this, send, &reply.is_from_executor);
    if constexpr (!std::is_void_v<Value>) return reply.is_from_executor ? reply.result.value() : result.value();
  }

  const Body *body;
  // In the caller's thread.
  const void *about;
  // In an executor.
  void *output;
  holdfast::detail::Room<holdfast::detail::Result<Value>> result{};
  holdfast::detail::Reply<Value> reply{};
  std::optional<std::uint64_t> key{};
  holdfast::detail::Place place{};
};

}  // namespace detail

// Like `atomically`, for data that many threads fight over at `about`. While that is busy, the body is sent to the one
// process in which such calls gather. It never throws Unknown. It nests as `atomically` does.
//
// A call runs in this thread, at the pace of `atomically`, if its body throws or sleeps, if it uses any of the process's
// older memory but its captures and constants, or if it captures or returns a pointer into the process.
template <class Body>
auto call(const void *about, const Body &body, holdfast::detail::Place place = {}) {
  return detail::Call<Body>{std::addressof(body), about, nullptr, {}, {}, {}, place}.make();
}

// Like `call`, but busy calls gather in a thread of the key's own, as with hf_call_keyed.
template <class Body>
auto call_keyed(std::uint64_t key, const void *about, const Body &body, holdfast::detail::Place place = {}) {
  return detail::Call<Body>{std::addressof(body), about, nullptr, {}, {}, key, place}.make();
}

}  // namespace holdfast::plain

// What lets a Ptr's `->` compile.
template <class T>
struct holdfast::detail::PlainPointer {
  static T *to(hf_addr addr) {
    plain::detail::holdfast_plain_before_following_ptr();
    return reinterpret_cast<T *>(addr);
  }
  static void prefetch(T *first, std::size_t count) { plain::prefetch(first, std::min(count, SIZE_MAX / sizeof(T)) * sizeof(T)); }
};

// Always inlined, or GCC warns that `delete` does not match.
#define HOLDFAST_ALLOCATOR inline __attribute__((always_inline))
HOLDFAST_ALLOCATOR void *operator new(std::size_t len, holdfast::plain::Placement where) {
  return holdfast::plain::allocate(len, where.near);
}
HOLDFAST_ALLOCATOR void *operator new[](std::size_t len, holdfast::plain::Placement where) {
  return holdfast::plain::allocate(len, where.near);
}
HOLDFAST_ALLOCATOR void operator delete(void *block, holdfast::plain::Placement) noexcept {
  holdfast::plain::deallocate(block);
}
HOLDFAST_ALLOCATOR void operator delete[](void *block, holdfast::plain::Placement) noexcept {
  holdfast::plain::deallocate(block);
}
#undef HOLDFAST_ALLOCATOR

// Blocks in the space are aligned to 16 bytes, and the compiler would count on more.
void *operator new(std::size_t, std::align_val_t, holdfast::plain::Placement) = delete;
void *operator new[](std::size_t, std::align_val_t, holdfast::plain::Placement) = delete;

#endif
