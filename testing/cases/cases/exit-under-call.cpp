// Each call adds the sum of a constant table, a function's static object, to a total in the space, and returns that sum.
// usage: exit-under-call CLUSTER_FILE ROLE map|vector
//   stay    makes such calls until the file `stop` exists, and prints how many answers were wrong, and of how many
//   exit    makes calls until the file `join` exists, joins its threads, and calls exit(0) while it is still the executor
//   errx    the same, but a second thread calls errx(0, ...)
//   detach  the same as exit, but it detaches first
#include <err.h>
#include <unistd.h>

#include <atomic>
#include <holdfast.hpp>
#include <map>
#include <string>
#include <thread>
#include <vector>

constexpr long right_sum = 20'000;

static long sum_of_map() {
  static const std::map<long, long> table = [] {
    std::map<long, long> table;
    for (long key = 0; key < right_sum; ++key) table[key] = 1;
    return table;
  }();
  long sum = 0;
  for (const auto &entry : table) sum += entry.second;
  return sum;
}

static long sum_of_vector() {
  static const struct Log {
    ~Log() { usleep(50'000); }  // It takes a moment to flush.
  } log;
  static const std::vector<long> table{right_sum - 1, 1};
  return table[0] + table[1];
}

struct Order {
  bool needs_table, uses_map;
};

static hf_status add_sum(hf_section *section, const void *input, size_t, void *output, void *) {
  const Order &order = *static_cast<const Order *>(input);
  const long sum = !order.needs_table ? right_sum : order.uses_map ? sum_of_map() : sum_of_vector();
  *static_cast<long *>(output) = sum;
  long total = 0;
  hf_read(section, HF_SPACE_BASE, &total, sizeof total);
  total += sum;
  return hf_write(section, HF_SPACE_BASE, &total, sizeof total);
}

int main(int, char **argv) {
  const std::string role = argv[2];
  const bool stays = role == "stay", uses_map = argv[3] == std::string("map");
  auto *const space = new holdfast::Space(argv[1]);
  holdfast::check(hf_define_shared(space->handle(), "add", add_sum, sizeof(long), nullptr, nullptr, 0));
  std::atomic<long> wrong = 0, all = 0;
  const auto work = [&] {
    for (; access(stays ? "stop" : "join", F_OK) != 0; ++all) {
      const Order order{stays, uses_map};
      long sum;
      holdfast::check(hf_call(space->handle(), "add", HF_SPACE_BASE, &order, sizeof order, &sum));
      wrong += sum != right_sum;
    }
  };
  std::vector<std::thread> threads;
  for (int nth = 0; nth < 16; ++nth) threads.emplace_back(work);
  for (std::thread &thread : threads) thread.join();
  if (stays) return printf("%ld %ld\n", wrong.load(), all.load()) < 0;
  usleep(300'000);
  if (role == "detach") delete space;
  if (role == "errx") std::thread([] { errx(0, "done"); }).join();
  exit(0);
}
