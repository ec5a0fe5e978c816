// For ThreadSanitizer: three correct cases, and one with a race.
#include <holdfast/collections.hpp>
#include <thread>

#include "../check.hpp"

using namespace holdfast;

long unguarded, parcel, step;

namespace {

long increase(Section &section, Ptr<long> word) {
  const long sum = section.load(word) + 1;
  section.store(word, sum);
  return sum;
}

template <class Work>
void side_by_side(int count, Work work) {
  std::vector<std::thread> threads;
  for (int nth = 0; nth < count; ++nth) threads.emplace_back(work, nth);
  for (std::thread &thread : threads) thread.join();
}

void threads_share_data() {
  const Ptr<long> counter(fresh(8));
  const auto map = ours().run([](Section &section) { return Map<long, long>::create(section); });
  side_by_side(4, [&](int thread) {
    for (int nth = 0; nth < 20; ++nth) {
      ours().run([&](Section &section) {
        section.free(section.make(1L));
        map.insert(section, thread * 100 + nth, increase(section, counter));
      });
      CHECK(ours().run_read_only([&](Section &section) { return section.load(counter); }) > nth);
    }
  });
  CHECK(peek(counter.addr()) == 80);
}

template <class Send, class HasCome>
void hand_over(Send send, HasCome has_come) {
  parcel = 0;
  side_by_side(2, [&](int thread) {
    if (thread == 0) return ours().run([&](Section &section) { send(section), parcel = 1; });
    while (!ours().run(has_come)) {}
    CHECK(parcel == 1);
  });
}

void sections_hand_over_local_data() {
  const Ptr<long> flag(fresh(8));
  const auto queue = ours().run([](Section &section) { return Queue<long>::create(section); });
  hand_over([&](Section &section) { section.store(flag, 1); }, [&](Section &section) { return section.load(flag) == 1; });
  hand_over([&](Section &section) { queue.push(section, 1, 1); }, [&](Section &section) { return queue.pop(section).has_value(); });
}

void calls_read_a_global() {
  const Ptr<long> counter(fresh(8));
  const Space space(cluster_file);
  const hf_procedure add_step = [](hf_section *section, const void *input, std::size_t, void *, void *) {
    const hf_addr counter = *static_cast<const hf_addr *>(input);
    long count = 0;
    hf_read(section, counter, &count, sizeof count);
    count += step;
    return hf_write(section, counter, &count, sizeof count);
  };
  // No other process defines it.
  OK(hf_define_shared(space.handle(), "add_step", add_step, 0, nullptr, nullptr, 0));
  long sum = 0;
  hf_statistics stats{};
  for (step = 1; step < 3 || stats.calls_sent < 200; ++step) {
    side_by_side(8, [&](int) {
      for (int nth = 0; nth < 20; ++nth) OK(hf_call(space.handle(), "add_step", counter.addr(), &counter, sizeof counter, nullptr));
    });
    sum += 160 * step;
    OK(hf_stats(space.handle(), &stats, sizeof stats));
  }
  CHECK(peek(counter.addr()) == sum);
}

// The second write comes long after the first, with whole sections of both threads between them.
void a_race_beside_sections() {
  const Ptr<long> lines(fresh(HF_PAGE_SIZE));
  const Space &space = ours();
  std::atomic<int> turn{0};
  side_by_side(2, [&](int thread) {
    while (turn.load(std::memory_order_relaxed) < thread) std::this_thread::yield();
    space.run([&](Section &section) { increase(section, lines + 8 * thread); });
    ++unguarded;
    space.run([&](Section &section) { increase(section, lines + 8 * thread); });
    turn.fetch_add(1, std::memory_order_relaxed);
  });
}

}  // namespace

MAIN(CASE(threads_share_data), CASE(sections_hand_over_local_data), CASE(calls_read_a_global), CASE(a_race_beside_sections))
