// Runs a program from Csmith twice: on local memory outside a section, and then in a section that is restarted again
// and again, with its variables spread over the space and the heap. It prints "same", or "slow" if it gave up.
#include <signal.h>
#include <sys/time.h>

#include <holdfast/plain.hpp>

#include "check.hpp"
#include "restarts.hpp"

namespace plain = holdfast::plain;

// The test makes these two out of the program. The second returns a checksum of all its variables.
extern "C" void place_variables(void *(*allocate)(size_t len));
extern "C" unsigned run_program();

// Some of Csmith's programs never end.
static unsigned run_or_give_up() {
  signal(SIGVTALRM, [](int) { _exit(write(STDOUT_FILENO, "slow\n", 5) != 5); });
  const itimerval limit{{}, {0, 50'000}}, none{};
  setitimer(ITIMER_VIRTUAL, &limit, nullptr);
  const unsigned checksum = run_program();
  setitimer(ITIMER_VIRTUAL, &none, nullptr);
  return checksum;
}

int main(int, char **argv) {
  place_variables(std::malloc);
  const unsigned wanted = run_or_give_up();

  cluster_file = argv[1];
  plain::use(ours());
  plain::atomically([] {
    place_variables([](size_t len) {
      static unsigned placed;
      return placed++ % 3 == 2 ? std::malloc(len) : plain::allocate(len);
    });
  });
  // A small program may have nothing in the space.
  long *const runs = plain::atomically([] { return new (plain::shared) long{0}; });
  restarts.force();
  const unsigned got = plain::atomically([=] {
    const unsigned checksum = run_program();
    ++*runs;
    return checksum;
  });
  CHECK(got == wanted && restarts.count > 0);
  puts("same");
}
