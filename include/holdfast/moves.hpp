// How the containers of holdfast/containers.hpp tell a plain section where their elements go. See bindings/cpp/plain/runtime/moves.hpp.
#ifndef HOLDFAST_MOVES_HPP
#define HOLDFAST_MOVES_HPP

namespace holdfast::detail {

// What leaves a local container.
enum class Moved {
  all,
  // Nodes, which join those of the taker. `from` may be a node.
  some,
  // The same, but `from` is the address of a standard container's first element.
  buffer,
  // A move of a constant, such as a map's key, copies it. So only what was moved there before can be lost.
  constant
};

// Tells the running section, if any, that local elements go to the container `to`. That is null if they go into the space.
// `from` is null if `to` only loses its own.
extern "C" void holdfast_plain_before_move(void *to, const void *from, Moved what) noexcept;

}  // namespace holdfast::detail

#endif
