// A shared library for typed_mirrors.cpp.
#include "typed_library.hpp"

struct Load {
  long weight;
};

void deliver(holdfast::Ptr<Truck> truck) {
  holdfast::Ptr<Load>(truck.addr())->weight += 10;
  truck->trips += 1;
}
