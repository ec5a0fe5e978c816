// Threads keep a counter busy with calls. A few more calls also allocate pages. usage: call-many-blocks CLUSTER_FILE PAGES
#include <holdfast/plain.hpp>

#include <atomic>
#include <thread>
#include <vector>

namespace plain = holdfast::plain;
using Clock = std::chrono::steady_clock;

int main(int, char **argv) {
  const holdfast::Space space(argv[1]);
  plain::use(space);
  long *const counter = plain::atomically([] { return new (plain::shared) long(0); });
  const auto take_ticket = [&](int pages) {
    plain::call(counter, [=] {
      *counter = *counter + 1;
      for (int nth = 0; nth < pages; ++nth) plain::allocate(4096);
    });
  };
  std::atomic<bool> is_over{false};
  std::vector<std::thread> threads;
  for (int nth = 0; nth < 16; ++nth) {
    threads.emplace_back([&] {
      while (!is_over) take_ticket(0);
    });
  }
  std::this_thread::sleep_for(std::chrono::seconds(2));
  for (int nth = 0; nth < 3; ++nth) {
    const auto began = Clock::now();
    std::string outcome = "done";
    try {
      take_ticket(std::atoi(argv[2]));
    } catch (const holdfast::Error &error) {
      outcome = error.what();
    }
    std::printf("after %.1f s: %s\n", std::chrono::duration<double>(Clock::now() - began).count(), outcome.c_str());
  }
  is_over = true;
  for (std::thread &thread : threads) thread.join();
}
