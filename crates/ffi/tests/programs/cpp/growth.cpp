// The space grows under a program with plain pointers. usage: FILE HOLDFAST, on a space of 2 TiB
#include <sys/mman.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <holdfast/containers.hpp>
#include <holdfast/plain.hpp>
#include <string>

namespace plain = holdfast::plain;

constexpr std::uint64_t TIB = std::uint64_t{1} << 40;

static void check(bool holds, int line) {
  if (!holds) std::fprintf(stderr, "line %d\n", line), std::exit(1);
}

static void *map_at(std::uint64_t distance) {
  const int flags = MAP_SHARED | MAP_ANONYMOUS | MAP_FIXED_NOREPLACE;
  return mmap(reinterpret_cast<void *>(HF_SPACE_BASE + distance), 4096, PROT_READ | PROT_WRITE, flags, -1, 0);
}

static std::string output_of(const std::string &command) {
  FILE *const pipe = popen((command + " 2>&1").c_str(), "r");
  std::string text;
  for (int letter; (letter = fgetc(pipe)) != EOF;) text += letter;
  pclose(pipe);
  return text;
}

int main(int, char **argv) {
  holdfast::Space space(argv[1]);
  plain::use(space);
  const auto grow = [&](const char *size) { return output_of(std::string(argv[2]) + " grow --cluster " + argv[1] + " --space " + size); };

  // As Open MPI does.
  long *const own = static_cast<long *>(map_at(11 * TIB));
  const std::string refusal = grow("12TiB");
  check(refusal.find("stays at 2.0 TiB") != refusal.npos && refusal.find(" " + std::to_string(getpid())) != refusal.npos, __LINE__);
  check(hf_space_bytes(space.handle()) == 2 * TIB, __LINE__);

  check(grow("4TiB").find("Done") != std::string::npos && hf_space_bytes(space.handle()) == 4 * TIB, __LINE__);
  check(map_at(3 * TIB) == MAP_FAILED, __LINE__);
  hf_addr large = 0;
  const auto take = [](hf_section *section, void *addr) {
    const hf_status status = hf_alloc(section, 3 * TIB / 2, 0, static_cast<hf_addr *>(addr));
    return status ? status : hf_alloc(section, 3 * TIB / 2, 0, static_cast<hf_addr *>(addr));
  };
  check(hf_run(space.handle(), 0, take, &large) == HF_OK && large == HF_SPACE_BASE + 2 * TIB, __LINE__);

  auto *const numbers = reinterpret_cast<holdfast::vector<long> *>(large + TIB);
  plain::atomically([&] {
    new (numbers) holdfast::vector<long>;
    for (long number = 1; number <= 1000; ++number) numbers->push_back(number);
    *own = 7;
  });
  long *const counter = plain::atomically([&] { return &numbers->front(); });
  for (int call = 0; call < 100; ++call) plain::call(counter, [counter] { ++*counter; });
  const long sum = plain::atomically([&] {
    long sum = 0;
    for (const long number : *numbers) sum += number;
    return sum;
  });
  check(sum == 500600 && *own == 7 && reinterpret_cast<hf_addr>(counter) > large, __LINE__);
}
