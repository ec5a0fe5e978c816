// What one element of an array costs through `*p`, `p->` and a plain pointer, with its share of the section's one fetch and its commit.
//
// usage: elements CLUSTER_FILE
#include <cstdio>
#include <holdfast/plain.hpp>

#include "timing.hpp"

namespace {

using holdfast::Mode;
using holdfast::Ptr;
using holdfast::Section;

constexpr std::int64_t count = 100'000;

struct Cell {
  std::int64_t value;
};

template <class At, class Access>
std::int64_t each(At cells, int passes, Access access) {
  std::int64_t sum = 0;
  for (int pass = 0; pass < passes; ++pass) {
    for (At cell = cells; cell != cells + count; ++cell) sum += access(cell) > 0;
  }
  return sum;
}

}  // namespace

int main(int, char **argv) {
  const holdfast::Space space(argv[1]);
  holdfast::plain::use(space);
  const Ptr<Cell> cells = space.run([](Section &section) { return section.alloc<Cell>(count); });
  Cell *const raw = reinterpret_cast<Cell *>(cells.addr());

  // Each section writes another value.
  std::int64_t value = 0;
  const auto row = [&](const char *name, Mode mode, int passes, auto star, auto arrow) {
    std::vector<double> times[3];
    const auto time = [&](auto work) { return warm_seconds(count * passes, [&] { return ++value, work(); }) * 1e9 / (count * passes); };
    const auto by_ptr = [&](auto access) {
      return time([&] { return space.run([&](Section &section) { return section.prefetch({cells.range(count)}), each(cells, passes, access); }, mode); });
    };
    const auto plain_body = [&] { return holdfast::plain::prefetch(raw, count * sizeof(Cell)), each(raw, passes, arrow); };
    for (int round = 0; round < 9; ++round) {
      times[0].push_back(by_ptr(star));
      times[1].push_back(by_ptr(arrow));
      times[2].push_back(time([&] { return holdfast::plain::atomically(plain_body, mode); }));
    }
    std::printf("| %s | %.1f | %.1f | %.1f |\n", name, median(times[0]), median(times[1]), median(times[2]));
  };
  const auto star = [](auto cell) { return Cell(*cell).value; };
  const auto arrow = [](auto cell) { return cell->value; };
  std::puts("| ns for each access | `*p` | `p->` | plain |\n|---|---|---|---|");
  row("write once", Mode::writing, 1, [&](auto cell) { return *cell = Cell{value}, value; }, [&](auto cell) { return cell->value = value; });
  row("increase once", Mode::writing, 1, [](auto cell) { return *cell = Cell{Cell(*cell).value + 1}, 1; }, [](auto cell) { return ++cell->value; });
  row("read once, writing section", Mode::writing, 1, star, arrow);
  row("read ten times, writing section", Mode::writing, 10, star, arrow);
  row("read once, read-only section", Mode::read_only, 1, star, arrow);
  row("read ten times, read-only section", Mode::read_only, 10, star, arrow);
}
