// What gdb prints of objects behind plain pointers. The test runs the commands in the comments.
#include <holdfast/containers.hpp>

namespace plain = holdfast::plain;

struct Shipment {
  std::int64_t id, kilos;
  Shipment *next;
};

// Far more than is brought in ahead.
constexpr long count = 1 << 22;
long *numbers;
holdfast::vector<holdfast::string> *towns;
holdfast::vector<long> *roads;

void look(Shipment *shipment) {}

int main(int, char **argv) {
  const holdfast::Space space(argv[1]);
  plain::use(space);
  Shipment *const shipment = plain::atomically([] {
    numbers = static_cast<long *>(plain::allocate(count * sizeof(long)));
    numbers[count - 1] = 99;
    numbers[1000000] = numbers[2000000] = numbers[3000000] = 40;
    towns = new (plain::shared) holdfast::vector<holdfast::string>{"Rye", "Troy"};
    roads = static_cast<holdfast::vector<long> *>(plain::allocate(count * sizeof *roads));
    new (&roads[2000000]) holdfast::vector<long>{6, 7};
    return new (plain::shared) Shipment{7, 1200, new (plain::shared) Shipment{8, 30, nullptr}};
  });
  // gdb: break look
  // gdb: run
  // gdb: print towns->_M_impl._M_finish - towns->_M_impl._M_start => = 2
  // gdb: print shipment->next->kilos + 1 => = 31
  // gdb: print *shipment => = {id = 7, kilos = 1200, next = 0x2
  // gdb: print numbers[4194303] => = 99
  // gdb: p numbers[1000000] + numbers[2000000] + 1 => = 81
  // gdb: output numbers[3000000] + 1 => Cannot access memory
  // gdb: python sys.path.append("/usr/share/gcc/python"); import libstdcxx.v6.xmethods as x; x.register_libstdcxx_xmethods(None)
  // gdb: print roads[2000000][1] => = 7
  // gdb: print/x 255 => = 0xff
  look(shipment);

  try {
    plain::atomically([=] {
      shipment->id = 70;
      plain::add(&shipment->kilos, -200);
      // gdb: continue
      // gdb: print *shipment => = {id = 70, kilos = 1000,
      // gdb: delete
      look(shipment);
      throw 0;
    });
  } catch (int) {
  }
  // What gdb has brought in is still closed to the program.
  // gdb: continue => SIGSEGV
  // gdb: print *shipment => = {id = 7, kilos = 1200,
  return shipment->id;
}
