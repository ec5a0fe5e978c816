// Fills an array of events, each with a tagged union, or prints it.
#include <cstdio>
#include <cstring>
#include <holdfast/collections.hpp>

union Detail {
  long cents;
  bool is_late;
  HOLDFAST_FIELDS(Detail, cents, is_late);
};
struct Event {
  int kind, day;
  Detail detail;
  HOLDFAST_FIELDS(Event, kind, day, detail);
};
using Events = holdfast::Array<Event>;

int main(int, char **argv) {
  const holdfast::Space space(argv[1]);
  space.run([&](holdfast::Section &section) {
    if (std::strcmp(argv[2], "fill") != 0) return;
    const Events events = Events::create(section, 1);
    events.set(section, 0, Event{0, 1, {125000}});
    section.set_root("events", section.make<Events>(events));
  });
  std::printf("cents %ld\n", space.run([](holdfast::Section &section) { return section.load(section.root<Events>("events")).get(section, 0).detail.cents; }));
}
