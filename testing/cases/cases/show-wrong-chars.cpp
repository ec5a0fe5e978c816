#include <array>
#include <holdfast.hpp>

#ifndef SMALL
#define SMALL char
#endif

enum class State : SMALL { lost = -2, late = -1 };
struct Flags {
  SMALL gear : 4, lane : 4;
  HOLDFAST_FIELDS(Flags, gear, lane);
};
struct Truck {
  Flags flags;
  State front, rear;
  SMALL degrees_front, degrees_rear;
};

int main(int, char **argv) {
  const holdfast::Space space(argv[1]);
  space.run([](holdfast::Section &section) {
    section.set_root("truck", section.make(Truck{{3, 5}, State::lost, State::late, -18, -3}));
  });
}
