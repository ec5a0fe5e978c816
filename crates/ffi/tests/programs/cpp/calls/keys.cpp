// Calls with two keys, through the C interface and plain pointers. All take tickets from one line, which may cost only time.
#include <holdfast/plain.hpp>

#include "../../c/crowd.h"
#include "../check.hpp"

enum Interface { IN_C, WITH_PLAIN_POINTERS, INTERFACES };
constexpr int KEYS = 2;

static std::optional<holdfast::Space> attached;

struct Order {
  hf_addr counter, seat;
  std::int64_t key, interface;
};

HOLDFAST_PURE static place note_run(std::int64_t key, std::int64_t interface) {
  static thread_local std::int64_t first_key = key;
  if (here().is_executor) {
    CHECK(key == first_key);
    BUMP(board->marks[key * INTERFACES + interface]);
  }
  return here();
}

static hf_status take(hf_section *section, const void *input, size_t, void *output, void *) {
  const Order &order = *static_cast<const Order *>(input);
  ticket &next = *static_cast<ticket *>(output);
  next.where = note_run(order.key, order.interface);
  // The first failure sticks.
  hf_read(section, order.counter, &next.number, sizeof next.number);
  hf_read(section, order.seat, &next.earlier_calls, sizeof next.earlier_calls);
  hf_add(section, order.counter, 1);
  return hf_add(section, order.seat, 1);
}

static void begin_work() {
  space = attached.emplace(cluster_file).handle();
  holdfast::plain::use(*attached);
  holdfast::check(hf_define_shared(space, "take", take, sizeof(ticket), nullptr, nullptr, 0));
}
static void do_errand(int) {}
static void end_work() { attached.reset(); }

static ticket take_ticket(hf_addr seat) {
  const std::int64_t nth = (seat - board->seats) / 64;
  const Order order{board->counter, seat, nth % KEYS, nth / KEYS % INTERFACES};
  if (order.interface == WITH_PLAIN_POINTERS) {
    auto *const counter = reinterpret_cast<std::int64_t *>(order.counter);
    return holdfast::plain::call_keyed(order.key, counter, [counter, order] {
      return ticket{(*counter)++, (*reinterpret_cast<std::int64_t *>(order.seat))++, note_run(order.key, order.interface)};
    });
  }
  ticket got;
  holdfast::check(hf_call_keyed(space, "take", order.key, order.counter, &order, sizeof order, &got));
  return got;
}

static void each_key_has_an_executor() {
  start_crowd(2);
  for (int mark = 0; mark < KEYS * INTERFACES; ++mark) AWAIT(LOAD(board->marks[mark]) >= 20);
}

CROWD_MAIN(CASE(each_key_has_an_executor))
