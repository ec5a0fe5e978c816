// Plain pointers when a home is away, and when they are misused. The test runs one case at a time.
#include <holdfast/plain.hpp>
#include <thread>

#include "check.hpp"

namespace plain = holdfast::plain;

HOLDFAST_PURE __attribute__((noinline)) static void ask(const char *fault) noexcept { request(fault); }

__attribute__((noinline)) static void increment_in_a_bare_block(std::int64_t *value) {
  __transaction_atomic { ++*value; }
}

// Each home has one replica.
static void a_home_is_away() {
  plain::use(ours());
  hf_addr addr = fresh(MIB);
  while (hf_home_of(space, addr) != 1) addr += 64 * KIB;
  std::int64_t *const value = reinterpret_cast<std::int64_t *>(addr);
  long local = 0;
  std::optional<hf_section_id> in_doubt;
  ours().set_timeout(std::chrono::milliseconds(2000));
  try {
    plain::atomically([&] { local = ++*value, ask("pause home 1"); });
    CHECK(false);
  } catch (const holdfast::Unknown &unknown) {
    in_doubt = unknown.id;
  } catch (const holdfast::Unavailable &) {
  }
  ours().set_timeout(std::chrono::milliseconds(200));
  THROWS(holdfast::Unavailable, plain::atomically([&] { local = 1, local += value[8]; }));
  CHECK(local == 0);

  std::thread healer([] { usleep(700000), request("resume home 1"); });
  increment_in_a_bare_block(value + 8);
  healer.join();
  ours().set_timeout(std::chrono::milliseconds(10000));
  CHECK(peek(addr + 64) == 1 && peek(addr) == (in_doubt && ours().outcome(*in_doubt)));
}

static void touch_outside() {
  plain::use(ours());
  *reinterpret_cast<volatile long *>(fresh(8)) = 1;
}

static void touch_null() {
  plain::use(ours());
  *reinterpret_cast<volatile long *>(peek(fresh(8))) = 1;
}

MAIN(CASE(a_home_is_away), CASE(touch_outside), CASE(touch_null))
