// Each interface loses one try, and prints the line by which `holdfast conflicts` should name it.
#include <holdfast/plain.hpp>
#include <thread>

namespace plain = holdfast::plain;
using holdfast::Section;

static const holdfast::Space *space;
static holdfast::Ptr<long> counter;

HOLDFAST_PURE static void interfere(int line) {
  static int last;
  if (std::exchange(last, line) == line) return;
  std::printf("places.cpp:%d\n", line);
  std::thread([] { space->run([](Section &section) { section.store(counter, section.load(counter) + 1); }); }).join();
}

static void bump(Section &section, int line) {
  const long seen = section.load(counter);
  interfere(line);
  section.store(counter, seen + 1);
}

static void bump(long *plain_counter, int line) {
  const long seen = *plain_counter;
  interfere(line);
  *plain_counter = seen + 1;
}

static hf_status bump_in_c(hf_section *section, void *line) {
  long seen;
  const hf_status status = hf_read(section, counter.addr(), &seen, sizeof seen);
  interfere(static_cast<int>(reinterpret_cast<std::intptr_t>(line)));
  ++seen;
  return status == HF_OK ? hf_write(section, counter.addr(), &seen, sizeof seen) : status;
}

int main(int, char **argv) {
  const holdfast::Space attached(argv[1]);
  plain::use(*(space = &attached));
  counter = space->run([](Section &section) { return section.make(0L); });
  long *const plain_counter = reinterpret_cast<long *>(counter.addr());
  space->run([](Section &section) { bump(section, __LINE__); });
  space->call(counter, [](Section &section) { bump(section, __LINE__); });
  plain::atomically([=] { bump(plain_counter, __LINE__); });
  plain::call(plain_counter, [=] { bump(plain_counter, __LINE__); });
  return ::hf_run(space->handle(), 0, bump_in_c, reinterpret_cast<void *>(__LINE__));
}
