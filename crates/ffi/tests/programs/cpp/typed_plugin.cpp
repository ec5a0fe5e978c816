// A host and, with PLUGIN, a library that it opens. They share no symbol of the headers.
#include <dlfcn.h>

#include <holdfast.hpp>

using holdfast::Ptr;
using holdfast::Section;

extern "C" long commit_alone(const holdfast::Space &space, Ptr<long> toll, void (*change)(Ptr<long>));

#ifdef PLUGIN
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

MAIN(CASE(both_use_the_innermost_section))
#endif
