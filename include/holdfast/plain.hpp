// Plain pointers into the space, for GCC on x86-64. Compile with -fgnu-tm and link with -lholdfast_plain.
//
// Inside `atomically`, or a bare `__transaction_atomic { }`, the compiler turns each load and store into a call.
// Those to the space go to a section, and those to the process's own memory are undone if the section restarts.
// docs/guide-cpp.md shows how to use this, and lists its limits.
#ifndef HOLDFAST_PLAIN_HPP
#define HOLDFAST_PLAIN_HPP

#ifndef __cpp_transactional_memory
#error "plain pointers need g++ -fgnu-tm; with other compilers, use holdfast::Ptr from holdfast.hpp"
#endif

#include <holdfast.hpp>

// The compiler calls such a function as it is, even inside a section.
#define HOLDFAST_PURE __attribute__((transaction_pure))

namespace holdfast::plain {

// Names the space that this process's plain sections use. From then on, touching the space outside a section
// stops the program with a message.
void use(const Space &space);

// `new (holdfast::plain::shared) T` makes a T in the space, and `new (holdfast::plain::near(p)) T` does so on
// the home of `p` if it can. An ordinary `delete` frees it.
struct Placement {
  const void *near;
};
inline constexpr Placement shared{nullptr};
constexpr Placement near(const void *neighbour) { return {neighbour}; }

// These work only inside a section. If one fails, the section restarts or fails, so none returns an error.
HOLDFAST_PURE void *allocate(std::size_t len, const void *near = nullptr) noexcept;
HOLDFAST_PURE void deallocate(void *block) noexcept;
// Adds without reading, so that adds never conflict with each other.
HOLDFAST_PURE void add(std::int64_t *counter, std::int64_t delta) noexcept;
// Fetches a whole object in one round trip, rather than a line at a time.
HOLDFAST_PURE void prefetch(const void *start, std::size_t len) noexcept;
// Sleeps until something that the section has read changes, and then starts the section again.
HOLDFAST_PURE void restart_on_change() noexcept;

namespace detail {
HOLDFAST_PURE void *root(const char *name, std::uint64_t tag) noexcept;
HOLDFAST_PURE void set_root(const char *name, const void *to, std::uint64_t tag) noexcept;
// The block that follows has this mode, and may be skipped if it fails.
HOLDFAST_PURE void announce(Mode mode) noexcept;
HOLDFAST_PURE void throw_if_failed();
// Calls `function(argument)` out of the compiler's sight, and returns false.
HOLDFAST_PURE bool call(void (*function)(void *), void *argument);

// Only a block that can be cancelled can be skipped. GCC drops a cancel that is in a template, so this is none.
__attribute__((noinline)) inline void skippable_block(void (*inner_block)(void *), void *body, Mode mode) {
  announce(mode);
  __transaction_atomic {
    if (call(inner_block, body)) __transaction_cancel;
  }
  throw_if_failed();
}

template <class Body>
void inner_block(void *body) {
  __transaction_atomic { (*static_cast<Body *>(body))(); }
}
}  // namespace detail

template <class T>
T *root(const char *name) {
  return static_cast<T *>(detail::root(name, holdfast::detail::tag_of<T>));
}
template <class T>
void set_root(const char *name, T *to) {
  detail::set_root(name, to, holdfast::detail::tag_of<T>);
}

// Runs `body()` as a section, exactly once, and returns its value. If that cannot be done, it undoes the body's
// effects on this process and throws Unavailable, Unknown, NoSpace or Invalid. An exception from the body drops
// its writes to the space, and comes out only if what it read was current.
template <class Body>
auto atomically(Body body, Mode mode = Mode::writing) {
  using Value = decltype(body());
  if constexpr (std::is_void_v<Value>) {
    detail::skippable_block(detail::inner_block<Body>, &body, mode);
  } else {
    Value value{};
    atomically([&] { value = body(); }, mode);
    return value;
  }
}

}  // namespace holdfast::plain

// Always inlined: GCC leaves out the calls for stores to memory that it believes came from the process's heap.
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

#endif
