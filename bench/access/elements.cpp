// What one element of an array costs through `load` and `store`, a Ptr's `->` and a plain pointer, with its share
// of the section's one fetch and its commit.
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
  const auto row = [&](const char *name, Mode mode, int passes, auto by_section, auto arrow) {
    std::vector<double> times[3];
    const auto time = [&](auto work) { return warm_seconds(count * passes, [&] { return ++value, work(); }) * 1e9 / (count * passes); };
    const auto with_section = [&](Section &section) {
      section.prefetch({cells.range(count)});
      return each(cells, passes, [&](Ptr<Cell> cell) { return by_section(section, cell); });
    };
    const auto plainly = [&](auto first) {
      const auto body = [&] { return holdfast::plain::prefetch(raw, count * sizeof(Cell)), each(first, passes, arrow); };
      return time([&] { return holdfast::plain::atomically(body, mode); });
    };
    for (int round = 0; round < 9; ++round) {
      times[0].push_back(time([&] { return space.run(with_section, mode); }));
      times[1].push_back(plainly(cells));
      times[2].push_back(plainly(raw));
    }
    std::printf("| %s | %.1f | %.1f | %.1f |\n", name, median(times[0]), median(times[1]), median(times[2]));
  };
  const auto load = [](Section &section, Ptr<Cell> cell) { return section.load(cell).value; };
  const auto store = [&](Section &section, Ptr<Cell> cell) { return section.store(cell, {value}), value; };
  const auto increase = [=](Section &section, Ptr<Cell> cell) { return section.store(cell, {load(section, cell) + 1}), 1; };
  const auto arrow = [](auto cell) { return cell->value; };
  std::puts("| ns for each access | `load`, `store` | plain, by `Ptr` | plain |\n|---|---|---|---|");
  row("write once", Mode::writing, 1, store, [&](auto cell) { return cell->value = value; });
  row("increase once", Mode::writing, 1, increase, [](auto cell) { return ++cell->value; });
  row("read once, writing section", Mode::writing, 1, load, arrow);
  row("read ten times, writing section", Mode::writing, 10, load, arrow);
  row("read once, read-only section", Mode::read_only, 1, load, arrow);
  row("read ten times, read-only section", Mode::read_only, 10, load, arrow);
}
