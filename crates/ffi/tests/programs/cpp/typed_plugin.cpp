// A host and, with PLUGIN, a library that it opens. They share no symbol of the headers.
#include <dlfcn.h>

#include <holdfast.hpp>

using holdfast::Ptr;
using holdfast::Section;

extern "C" long commit_alone(const holdfast::Space &space, Ptr<long> toll, void (*change)(Ptr<long>));

struct Shape {
  long kind;
};
extern "C" long last_side(const Shape &shape);

#ifdef PLUGIN
template <int Sides>
struct Polygon : Shape {
  long sides[Sides];
  HOLDFAST_FIELDS(Polygon, kind, sides);
};
long last_side(const Shape &shape) { return static_cast<const Polygon<4> &>(shape).sides[3]; }

long commit_alone(const holdfast::Space &space, Ptr<long> toll, void (*change)(Ptr<long>)) {
  const long as_the_host_sees_it = *toll;
  Section section(space);
  const holdfast::Using scope(section);
  for (int again = true; again;) {
    change(toll);
    holdfast::check(hf_finish(section.handle(), HF_OK, &again));
  }
  return as_the_host_sees_it;
}
#else
#include "check.hpp"

static void both_use_the_innermost_section() {
  const auto in_plugin = reinterpret_cast<decltype(commit_alone) *>(dlsym(dlopen("./plugin.so", RTLD_NOW), "commit_alone"));
  const Ptr<long> toll(fresh(8));
  {
    Section dropped(ours());
    const holdfast::Using scope(dropped);
    *toll = 7;
    CHECK(in_plugin(ours(), toll, [](Ptr<long> same) { *same = 9; }) == 7);
  }
  CHECK(peek(toll.addr()) == 9);
}

static void a_plugins_template_may_derive_from_the_hosts_class() {
  const auto in_plugin = reinterpret_cast<decltype(last_side) *>(dlsym(dlopen("./plugin.so", RTLD_NOW), "last_side"));
  const Ptr<Shape> shape(fresh(40));
  poke(shape.addr() + 32, 7);
  CHECK(ours().run([=](Section &) { return in_plugin(*shape.borrow(1)); }) == 7);
}

MAIN(CASE(a_plugins_template_may_derive_from_the_hosts_class), CASE(both_use_the_innermost_section))
#endif
