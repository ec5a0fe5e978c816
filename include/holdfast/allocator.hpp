// An allocator for the standard containers, for use with holdfast/plain.hpp. holdfast/containers.hpp has them ready-made.
#ifndef HOLDFAST_ALLOCATOR_HPP
#define HOLDFAST_ALLOCATOR_HPP

#include <holdfast/plain.hpp>
#include <memory>
#include <type_traits>

namespace holdfast {

namespace detail {

extern "C" {
// Says that the allocator at this place outside the space has begun (1) or ceased (-1) to own memory in the space. Returns how many do.
std::int64_t holdfast_plain_borrow(const void *allocator, int change) noexcept;
void holdfast_plain_after_destruction(const void *element, std::size_t len) noexcept;
// No valid address changes sides.
__attribute__((const)) bool holdfast_plain_is_shared(hf_addr address) noexcept;
// Undoes the section, which throws Invalid.
void holdfast_plain_reject(const char *why) noexcept;
}

inline bool is_in_space(const void *at) noexcept {
  const hf_addr address = reinterpret_cast<hf_addr>(at);
  return address - HF_SPACE_BASE < largest_space_bytes && holdfast_plain_is_shared(address);
}

// Which of the two kinds of memory an allocator gives out.
//
// One that lies in the space gives out the space. So does a copy of it on the stack, since containers allocate through such copies.
// That copy is a *borrower*. The section counts its borrowers, and refuses to end while one is alive.
class Side {
 public:
  Side() noexcept {}
  explicit Side(bool is_space) noexcept { follow(is_space); }
  Side(const Side &other) noexcept : Side(other.is_space()) {}
  Side &operator=(const Side &other) noexcept {
    follow(other.is_space());
    return *this;
  }
  ~Side() { follow(false); }

  bool is_space() const noexcept { return is_in_space(this) || is_borrower_; }

 private:
  void follow(bool is_space) noexcept {
    if (is_in_space(this) || is_borrower_ == is_space) return;
    is_borrower_ = is_space;
    holdfast_plain_borrow(this, is_space ? 1 : -1);
  }

  bool is_borrower_ = false;
};

}  // namespace detail

// Gives a container memory of the kind in which the container itself lies: the space, or the process's own heap. So one type serves
// for shared data and for private copies of it, and those work outside sections too.
//
// A standard container hands its buffer over when it is move-constructed or swapped. A section throws Invalid if that leaves a buffer on
// the wrong side. The containers of holdfast/containers.hpp move the elements instead.
template <class T>
class allocator {
 public:
  using value_type = T;
  using is_always_equal = std::false_type;
  using propagate_on_container_swap = std::true_type;

  allocator() noexcept {}
  explicit allocator(const detail::Side &side) noexcept : side_(side) {}
  template <class Other>
  allocator(const allocator<Other> &other) noexcept : side_(other.side_) {}
  allocator select_on_container_copy_construction() const noexcept { return {}; }

  T *allocate(std::size_t count) {
    if (!side_.is_space()) return std::allocator<T>().allocate(count);
    if (count > SIZE_MAX / sizeof(T)) throw std::bad_array_new_length();
    return static_cast<T *>(plain::detail::allocate_aligned<T>(count));
  }

  void deallocate(T *block, std::size_t count) noexcept {
    if (!detail::is_in_space(block)) return std::allocator<T>().deallocate(block, count);
    if (side_.is_space()) return plain::deallocate(block);
    detail::holdfast_plain_reject("a container outside the space freed a node in it: splice, merge and node handles cannot move nodes into or out of the space");
  }

  template <class Element>
  void destroy(Element *element) noexcept(std::is_nothrow_destructible_v<Element>) {
    std::destroy_at(element);
    if constexpr (!std::is_arithmetic_v<Element> && alignof(Element) >= alignof(void *)) {
      if (detail::is_in_space(element)) detail::holdfast_plain_after_destruction(element, sizeof(Element));
    }
  }

  template <class Other>
  bool operator==(const allocator<Other> &other) const noexcept { return side_.is_space() == other.side_.is_space(); }
  template <class Other>
  bool operator!=(const allocator<Other> &other) const noexcept { return !(*this == other); }

 private:
  template <class Other>
  friend class allocator;

  detail::Side side_;
};

}  // namespace holdfast

#endif
