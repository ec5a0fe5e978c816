// An anonymous union shows only when the layout is made, so its raw pointer is refused then.
#include "../check.hpp"

struct Delay {
  bool has_reason;
  union {
    int minutes;
    const char *reason;
  };
  HOLDFAST_FIELDS(Delay, has_reason, minutes, reason);
};

// Another library's, whose fields cannot be asked for.
struct Weight {
  int unit;
  union {
    int kilos;
    float tons;
  };
};
template <>
struct holdfast::Describe<Weight> : holdfast::Opaque<Weight> {};

struct Load {
  [[no_unique_address]] std::monostate nothing;
  Load *next;
  Weight *weight;
  union {
    int kilos;
    float tons;
  };
  HOLDFAST_FIELDS(Load, nothing, next, weight, kilos, tons);
};

struct Shipment {
  Load load;
  Delay *delay;
};

static void only_a_pointer_within_the_union_is_refused() {
  THROWS(holdfast::Invalid, ours().run([](holdfast::Section &section) { section.root<Shipment>("shipment"); }));
  CHECK(!ours().run([](holdfast::Section &section) { return section.root<Load>("load"); }));
}

MAIN(CASE(only_a_pointer_within_the_union_is_refused))
