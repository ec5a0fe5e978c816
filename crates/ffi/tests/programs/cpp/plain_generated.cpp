// Runs a program from Csmith twice: on local memory outside a section, and then in a section that is restarted again
// and again, with its variables spread over the space and the heap. It prints "same", or "slow" if it gave up.
#include <signal.h>
#include <sys/time.h>

#include <holdfast/plain.hpp>
#include <vector>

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

struct Variable {
  void *at;
  size_t len;
};
static std::vector<Variable> in_space;

HOLDFAST_PURE static long pause_restarts() { return std::exchange(restarts.fail_at, 0); }
HOLDFAST_PURE static void resume_restarts(long fail_at) { restarts.fail_at = fail_at; }

// The variables in the space point to local ones, which no section may save. So between sections all their bits are inverted.
static void invert_the_space() {
  const long fail_at = pause_restarts();
  for (const Variable &variable : in_space) {
    std::vector<unsigned char> bytes(variable.len);
    std::memcpy(bytes.data(), variable.at, variable.len);
    for (unsigned char &byte : bytes) byte = ~byte;
    std::memcpy(variable.at, bytes.data(), variable.len);
  }
  resume_restarts(fail_at);
}

int main(int, char **argv) {
  place_variables(std::malloc);
  const unsigned wanted = run_or_give_up();

  cluster_file = argv[1];
  plain::use(ours());
  plain::atomically([] {
    place_variables([](size_t len) {
      static unsigned placed;
      return placed++ % 3 == 2 ? std::malloc(len) : in_space.emplace_back(Variable{plain::allocate(len), len}).at;
    });
    invert_the_space();
  });
  // A small program may have nothing in the space.
  long *const runs = plain::atomically([] { return new (plain::shared) long{0}; });
  restarts.force();
  const unsigned got = plain::atomically([=] {
    invert_the_space();
    const unsigned checksum = run_program();
    ++*runs;
    invert_the_space();
    return checksum;
  });
  CHECK(got == wanted && restarts.count > 0);
  puts("same");
}
