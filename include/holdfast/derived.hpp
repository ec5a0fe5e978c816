// A part of holdfast.hpp: which of the program's classes derive from which. A base's method may cast `this` to any of them.
//
// C++ cannot list a class's bases. But a handler for a pointer to a base catches a pointer to a derived class. So each class that
// the program shows to Holdfast enters a list as its module starts, and is tried in that way against each that `->` leads to.
#ifndef HOLDFAST_DERIVED_HPP
#define HOLDFAST_DERIVED_HPP

#include <cxxabi.h>

#include <algorithm>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <type_traits>
#include <typeinfo>

#include "../holdfast.h"

namespace holdfast::detail {

// An array at the end of a struct, which may go on past it. reach.hpp finds it.
enum class Tail { none, array_of_one, flexible };
template <class T, bool is_in_exempt = false>
constexpr Tail tail_of();

// How far the classes that derive from one go beyond it, in bytes.
struct Overhang {
  std::atomic<std::size_t> before{0}, after{0};
  std::atomic<Tail> tail{Tail::none};
};

// An entry of that list. The loader makes and destroys them one at a time.
class __attribute__((visibility("default"))) KnownClass {
 public:
  using PointerType = const std::type_info *;
  // Returns where the base lies in what such a pointer leads to, or `unrelated`.
  using Catch = std::size_t (*)(PointerType);
  static constexpr std::size_t unrelated = SIZE_MAX;

  KnownClass(std::size_t size, PointerType as_derived, Tail tail) noexcept : size_(size), tail_(tail), as_derived_(as_derived) { enter(); }
  KnownClass(std::size_t size, Catch as_base, Overhang &overhang) noexcept : size_(size), as_base_(as_base), overhang_(&overhang) { enter(); }
  KnownClass(const KnownClass &) = delete;
  KnownClass &operator=(const KnownClass &) = delete;
  ~KnownClass() {
    KnownClass **link = &list().newest;
    while (*link && *link != this) link = &(*link)->older_;
    if (*link) *link = older_;
  }

  // Of any class, on either side.
  static std::size_t longest_overhang() noexcept { return list().longest_overhang; }

 private:
  // A plugin may derive from its host's classes, and share no symbol with it. So this lies in libholdfast.so.
  struct List {
    KnownClass *newest;
    std::atomic<std::size_t> longest_overhang;
  };
  static List &list() noexcept { return *static_cast<List *>(hf_process_slots()); }

  void enter() noexcept {
    for (const KnownClass *other = older_; other; other = other->older_) {
      relate(*this, *other);
      relate(*other, *this);
    }
    list().newest = this;
  }

  static void relate(const KnownClass &base, const KnownClass &derived) noexcept {
    if (!base.as_base_ || !derived.as_derived_ || (derived.size_ <= base.size_ && derived.tail_ == Tail::none)) return;
    const std::size_t offset = base.as_base_(derived.as_derived_);
    // Another module may give the base's name to a shorter class.
    if (offset == unrelated || offset + base.size_ > derived.size_) return;
    base.overhang_->tail = std::max(base.overhang_->tail.load(), derived.tail_);
    base.overhang_->before = std::max(base.overhang_->before.load(), offset);
    base.overhang_->after = std::max(base.overhang_->after.load(), derived.size_ - offset - base.size_);
    list().longest_overhang = std::max(longest_overhang(), derived.size_ - base.size_);
  }

  KnownClass *older_ = list().newest;
  const std::size_t size_;
  const Tail tail_ = Tail::none;
  const PointerType as_derived_ = nullptr;
  const Catch as_base_ = nullptr;
  Overhang *const overhang_ = nullptr;
};

template <class T>
KnownClass::PointerType pointer_type() noexcept {
#ifdef __cpp_rtti
  return &typeid(const volatile T *);
#else
  try {
    throw static_cast<const volatile T *>(nullptr);
  } catch (...) {
    return abi::__cxa_current_exception_type();
  }
#endif
}

// The base's module throws it too, since the other may have a C++ runtime of its own.
template <class T>
std::size_t catch_pointer(KnownClass::PointerType derived) {
  try {
    void *const thrown = abi::__cxa_allocate_exception(sizeof(void *));
    *static_cast<void **>(thrown) = reinterpret_cast<void *>(HF_SPACE_BASE);
    abi::__cxa_throw(thrown, const_cast<std::type_info *>(derived), nullptr);
  } catch (const volatile T *base) {
    return reinterpret_cast<std::uintptr_t>(base) - HF_SPACE_BASE;
  } catch (...) {
  }
  return KnownClass::unrelated;
}

#ifdef __clang__
#pragma clang diagnostic push
#pragma clang diagnostic ignored "-Wglobal-constructors"
#pragma clang diagnostic ignored "-Wexit-time-destructors"
#endif
// The priority puts them before the program's own static objects, which may run sections. Each module has its own, since two
// plugins may give one name to different classes.
template <class T>
struct __attribute__((visibility("hidden"))) Kin {
  static inline Overhang overhang;
  __attribute__((init_priority(101))) static inline KnownClass as_derived{sizeof(T), pointer_type<T>(), Tail::none};
  __attribute__((init_priority(101))) static inline KnownClass as_listed{sizeof(T), pointer_type<T>(), tail_of<T, true>()};
  __attribute__((init_priority(101))) static inline KnownClass as_base{sizeof(T), catch_pointer<T>, overhang};
};
#ifdef __clang__
#pragma clang diagnostic pop
#endif

// A class with a virtual base has no trivial copy, so no cast reads the object.
template <class T>
inline constexpr bool may_be_derived = std::is_class_v<T> && (std::is_trivially_copyable_v<T> || std::is_trivially_copy_constructible_v<T>);

// These two have their effect by being compiled. The second is for a class whose fields can be had.
template <class T>
void note_class() noexcept {
  if constexpr (may_be_derived<T>) static_cast<void>(&Kin<std::remove_cv_t<T>>::as_derived);
}
template <class T>
void note_class_with_fields() noexcept {
  if constexpr (may_be_derived<T>) static_cast<void>(&Kin<std::remove_cv_t<T>>::as_listed);
}

template <class T>
__attribute__((visibility("hidden"))) const Overhang &overhang_of() noexcept {
  static_cast<void>(&Kin<T>::as_base);
  return Kin<T>::overhang;
}

}  // namespace holdfast::detail

#endif
