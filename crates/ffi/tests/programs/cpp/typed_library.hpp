#pragma once
#include <holdfast.hpp>

// Longer than a page.
struct Truck {
  long weight, trips;
  char manifest[5000];
};

// Follows a part and then the whole, and so needs a mirror.
__attribute__((visibility("default"))) void deliver(holdfast::Ptr<Truck> truck);
