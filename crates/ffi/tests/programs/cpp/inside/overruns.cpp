// Prints which of some writes are refused. Only those that are called fine are correct.
#include <cstdio>
#include <holdfast/plain.hpp>

namespace plain = holdfast::plain;
using holdfast::Ptr;
using holdfast::Section;

struct Two {
  long first, second;
};

template <class Work>
void report(const char *what, Work work) {
  try {
    work();
  } catch (const holdfast::Invalid &) {
    std::printf("%s\n", what);
  }
}

int main(int count, char **argv) {
  const holdfast::Space space(argv[1]);
  plain::use(space);
  // The next block is live too.
  const Ptr<long> mine = space.run([=](Section &section) {
    std::vector<Ptr<long>> blocks(200);
    for (Ptr<long> &block : blocks) block = section.alloc<long>(count);
    std::sort(blocks.begin(), blocks.end());
    return *std::adjacent_find(blocks.begin(), blocks.end(), [=](Ptr<long> one, Ptr<long> next) { return one + count == next; });
  });
  long *const raw = reinterpret_cast<long *>(mine.addr()), *const end = raw + count;
  const auto by_ptr = [&](const char *what, auto body) { report(what, [&] { space.run(body); }); };
  const auto plainly = [&](const char *what, auto body) { report(what, [&] { plain::atomically(body); }); };

  by_ptr("fine", [=](Section &section) { section.store(mine + (count - 1), 1), section.store(mine + count, 2); });
  plainly("fine, plain", [=] { raw[count - 1] = 3, end[-count] = 4; });
  by_ptr("store", [=](Section &section) { section.store(Ptr<Two>((mine + (count - 1)).addr()), {5, 5}); });
  plainly("borrow", [=] { mine.borrow(count + 1)[count] = 6; });
  plainly("plain index", [=] { raw[count] = 7; });
  plainly("plain struct", [=] { reinterpret_cast<Two *>(raw)[count - 1] = *reinterpret_cast<Two *>(raw); });
  plainly("plain memset", [=] { std::memset(raw, 8, count * sizeof(long) + 1); });
  by_ptr("fine, free", [=](Section &section) { section.free(mine); });
  by_ptr("freed", [=](Section &section) { section.store(mine, 9); });
  plainly("plain freed", [=] { *raw = 10; });
}
