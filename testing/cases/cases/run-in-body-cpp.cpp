// usage: run-in-body-cpp CLUSTER_FILE lose|win
#include <holdfast.hpp>

#include <cstdio>
#include <thread>

using holdfast::Mode;
using holdfast::Ptr;
using holdfast::Section;

int main(int, char **argv) {
  const holdfast::Space space(argv[1]);
  for (const Mode mode : {Mode::writing, Mode::read_only}) {
    for (const std::string inner : {"run", "call", "load"}) {
      const Ptr<long> from = space.run([](Section &section) { return section.alloc<long>(512); }), to = from + 256;
      const auto deposit = [=](Section &section) { section.store(to, section.load(to) + 10); };
      int losses = argv[2] == std::string("lose");
      const char *outcome = "returned";
      try {
        space.run([&](Section &section) {
          const long balance = section.load(from);
          if (inner == "call") space.call(to, deposit);
          else space.run(deposit, inner == "run" ? Mode::writing : Mode::load);
          if (losses-- > 0) {
            std::thread([&] { space.run([&](Section &rival) { rival.add(from + 1, 1); }); }).join();
            if (mode == Mode::read_only) section.wait_for_change(std::chrono::seconds(5));
          }
          if (mode == Mode::writing) section.store(from, balance - 10);
        }, mode);
      } catch (const holdfast::Invalid &) {
        outcome = "refused";
      }
      const long deposited = space.run([&](Section &section) { return section.load(to); });
      std::printf("%s in a %s: %s %ld\n", inner.c_str(), mode == Mode::writing ? "writer" : "reader", outcome, deposited);
    }
  }
}
