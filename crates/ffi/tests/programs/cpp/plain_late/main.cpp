// Sections that call into files which met the pass only when they were linked.
#include <holdfast/plain.hpp>

#include "../check.hpp"

using holdfast::plain::atomically;

long next_ticket();
long first_id();

static void made_before() {
  CHECK(next_ticket() == 1);
  CHECK(atomically(next_ticket) == 2);
}

static void made_inside() { atomically(next_ticket); }

static void static_without_a_lock() { atomically(first_id); }

MAIN(CASE(made_before), CASE(made_inside), CASE(static_without_a_lock))
