// A caller that sends a lambda although it has captured a pointer. It must not learn what lies there in another process.
#include <holdfast/plain.hpp>

#include "../../c/crowd.h"
#include "../check.hpp"

namespace plain = holdfast::plain;

static std::optional<holdfast::Space> attached;

// The header sends such a lambda with no bytes, and this puts them back.
extern "C" hf_status hf_call(hf_space *its, const char *name, hf_addr about, const void *input, size_t len, void *output) {
  return hf_call_keyed(its, name, 0, about, input, len ? len : sizeof(hf_addr) + sizeof(void *), output);
}

static void begin_work() {
  space = attached.emplace(cluster_file).handle();
  plain::use(*attached);
}
static void do_errand(int) {}
static void end_work() { attached.reset(); }

static std::int64_t *word_at(hf_addr addr) { return reinterpret_cast<std::int64_t *>(addr); }
HOLDFAST_PURE static place pure_here() { return here(); }
HOLDFAST_PURE static void note_run() {
  if (here().is_executor) BUMP(board->marks[0]);
}

static ticket take_ticket(hf_addr seat) {
  std::int64_t *const counter = word_at(board->counter);
  return plain::call(counter, [counter, seat] { return ticket{(*counter)++, (*word_at(seat))++, pure_here()}; });
}

static void a_pointer_to_a_variable() {
  start_crowd(2);
  const auto follow = [counter = word_at(board->counter), variable = &own_pid] {
    if (*counter >= 0) note_run();
    return *variable;
  };
  const auto has_read_own_memory = [&] { return plain::call(word_at(board->counter), follow) == own_pid; };
  const auto check = [&] { CHECK(has_read_own_memory()); };
  AWAIT((check(), LOAD(board->marks[0]) >= 50));
}

CROWD_MAIN(CASE(a_pointer_to_a_variable))
