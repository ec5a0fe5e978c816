// A transfer in Space::run, whose second half is a function with plain::atomically. usage: block-in-run CLUSTER_FILE lose|win
#include <holdfast/plain.hpp>

#include <thread>

namespace plain = holdfast::plain;
using holdfast::Ptr;
using holdfast::Section;

void deposit(long *account, long amount) {
  plain::atomically([=] { *account += amount; });
}

int main(int, char **argv) try {
  const holdfast::Space space(argv[1]);
  plain::use(space);
  const Ptr<long> from = space.run([](Section &section) { return section.alloc<long>(512); }), to = from + 256;
  int losses = argv[2] == std::string("lose");
  std::puts("started"), std::fflush(stdout);
  space.run([&](Section &section) {
    section.store(from, section.load(from) - 10);
    deposit(reinterpret_cast<long *>(to.addr()), 10);
    // Another thread adds nothing to the same line, so that this try loses.
    if (losses-- > 0) std::thread([&] { space.run([&](Section &other) { other.add(from, 0); }); }).join();
  });
  space.run_read_only([&](Section &section) { std::printf("withdrawn %ld, deposited %ld\n", -section.load(from), section.load(to)); });
} catch (const holdfast::Error &error) {
  std::printf("holdfast: %s\n", error.what());
}
