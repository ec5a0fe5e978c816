// holdfast.hpp and holdfast.h in one try.
#include "check.hpp"

using holdfast::Ptr;
using holdfast::Section;

struct Tally {
  long total;
};

static void each_adds_one() {
  const Ptr<Tally> tally(fresh(sizeof(Tally)));
  ours().run([&](Section &section) {
    long &total = tally->total;
    total += 1;
    long seen = 0;
    OK(hf_read(section.handle(), tally.addr(), &seen, sizeof seen));
    seen += 1;
    OK(hf_write(section.handle(), tally.addr(), &seen, sizeof seen));
  });
  const bool are_both_saved = peek(tally.addr()) == 2;
  CHECK(are_both_saved);
}

MAIN(CASE(each_adds_one))
