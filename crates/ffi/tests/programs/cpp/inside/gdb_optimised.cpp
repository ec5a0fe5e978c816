// A section's own write, in a program from which the compiler has dropped all that nothing reads.
#include <csignal>
#include <holdfast.hpp>

struct Shipment {
  long id;
};

holdfast::Ptr<Shipment> shipment;

int main(int, char **argv) {
  const holdfast::Space space(argv[1]);
  shipment = space.run([](holdfast::Section &section) { return section.make(Shipment{7}); });
  asm volatile("" : : "r"(&shipment) : "memory");
  space.run([](holdfast::Section &section) {
    section.store(shipment, {8});
    std::raise(SIGTRAP);
  });
  // gdb: run
  // gdb: frame function main
  // gdb: print shipment->id => = 8
}
