// What gdb prints of objects behind a Ptr. The test runs the commands in the comments.
#include <holdfast.hpp>

using holdfast::Ptr;
using holdfast::Section;

struct Shipment {
  std::int64_t id, kilos;
  Ptr<Shipment> next;
};

void look(Ptr<Shipment> shipment) {}

int main(int, char **argv) {
  const holdfast::Space space(argv[1]);
  const Ptr<Shipment> shipment = space.run([](Section &section) {
    const Ptr<Shipment> two = section.alloc<Shipment>(2);
    section.store(two, {7, 1200, section.make(Shipment{8, 30, nullptr})});
    section.store(two + 1, {9, 5, nullptr});
    return two;
  });
  // gdb: break look
  // gdb: run
  // gdb: print *shipment => = {id = 7, kilos = 1200, next = (holdfast::Ptr<Shipment>) 0x2
  // gdb: print shipment->next->kilos + 1 => = 31
  // gdb: print shipment[1].id => = 9
  // gdb: print *shipment[1].next => outside the space
  look(shipment);

  space.run([=](Section &section) {
    section.store(shipment.field(&Shipment::id), 70);
    // gdb: continue
    // gdb: print shipment->id => = 70
    // gdb: delete
    look(shipment);
  });
  // gdb: continue => exited normally
}
