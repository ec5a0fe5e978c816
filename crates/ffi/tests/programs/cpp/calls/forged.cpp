// A caller that sends a lambda although it has captured a pointer. It must not learn what lies there in another process.
#include "../../c/crowd.h"
#include "../check.hpp"

static std::optional<holdfast::Space> attached;

// The header sends such a lambda with no bytes, and this puts them back.
extern "C" hf_status hf_call(hf_space *its, const char *name, hf_addr about, const void *input, size_t len, void *output) {
  return hf_call_keyed(its, name, 0, about, input, len ? len : sizeof(hf_addr) + sizeof(void *), output);
}

static void begin_work() {
  attached = holdfast::Space(cluster_file, holdfast::depends_on());
  space = attached->handle();
}
static void do_errand(int) {}
static void end_work() { attached.reset(); }

static ticket take_ticket(hf_addr seat) {
  return attached->call(board->counter, [counter = board->counter, seat](holdfast::Section &section) {
    ticket got;
    holdfast::check(next_ticket(section.handle(), counter, seat, &got, BUILD));
    return got;
  });
}

static void a_pointer_to_a_variable() {
  start_crowd(2);
  const auto follow = [counter = holdfast::Ptr<std::int64_t>(board->counter), variable = &own_pid](holdfast::Section &) {
    return *counter >= 0 ? *variable : 0;
  };
  for (int nth = 0; nth < 50; ++nth) {
    const bool has_read_own_memory = attached->call(board->counter, follow) == own_pid;
    CHECK(has_read_own_memory);
  }
}

CROWD_MAIN(CASE(a_pointer_to_a_variable))
