#include "runner.hpp"

#include <sys/resource.h>

#include <atomic>
#include <cstdio>
#include <future>
#include <mutex>
#include <thread>

#include "update.hpp"

namespace bench {
namespace {

constexpr std::chrono::milliseconds WATCH_PERIOD{50};
constexpr std::chrono::seconds PUBLISH_PERIOD{1};
// Threads share this many measurements, so that they seldom wait for each other's locks.
constexpr u64 SHARDS = 16;

std::atomic<u64> tries{0};

rusage usage_of(int whom) {
  rusage usage;
  getrusage(whom, &usage);
  return usage;
}

u64 sleeps_of_this_thread() { return usage_of(RUSAGE_THREAD).ru_nvcsw; }

Usage usage_so_far(const Space &space) {
  const rusage process = usage_of(RUSAGE_SELF);
  const auto in_us = [](timeval time) { return u64(time.tv_sec) * 1'000'000 + time.tv_usec; };
  Usage usage{in_us(process.ru_utime) + in_us(process.ru_stime), tries.load(), {}};
  if (library::stats) holdfast::check(library::stats(space.handle(), usage.library.data(), sizeof usage.library));
  return usage;
}

// One update, as its thread saw it.
struct Lap {
  Clock::time_point began, ended;
  u64 waits;
  std::optional<u64> effect;
};

class Runner {
 public:
  Runner(const Space &space, const Options &options, Workload &workload, const Seat &seat, Clock::time_point start)
      : space_(space),
        options_(options),
        workload_(workload),
        seat_(seat),
        start_(start),
        from_(start + from_seconds(options.warmup)),
        until_(from_ + from_seconds(options.seconds)),
        shards_(SHARDS) {
    for (Shard &shard : shards_) {
      shard.measured.timeline.resize(std::ceil(options.seconds));
      shard.measured.tallies.resize(divide_up(options.threads, SHARDS));
    }
  }

  void work(u64 thread);
  // Notes what the process uses within the measured time, and whether it is paused.
  void watch(const std::atomic<bool> &is_over);
  Measurement so_far();

 private:
  struct Shard {
    std::mutex mutex;
    Measurement measured;
  };

  void update_until_the_end(u64 thread);
  std::optional<u64> update_wrongly(Random &random, Ticket ticket);
  void think(Random &random) const;
  void record(u64 thread, const Lap &lap);

  const Space &space_;
  const Options &options_;
  Workload &workload_;
  const Seat seat_;
  const Clock::time_point start_, from_, until_;
  std::vector<Shard> shards_;

  // Guards what follows.
  std::mutex mutex_;
  Usage used_{};
  u64 longest_pause_us_ = 0;
  std::string error_;
};

void Runner::work(u64 thread) {
  try {
    update_until_the_end(thread);
  } catch (const std::exception &failure) {
    const std::lock_guard lock(mutex_);
    if (error_.empty()) error_ = failure.what();
  }
}

void Runner::update_until_the_end(u64 thread) {
  Random random(mix(seat_.receipts.addr(), thread, to_us(start_.time_since_epoch())));
  std::this_thread::sleep_until(start_);
  for (u64 updates = 0; think(random), Clock::now() < until_;) {
    const Ticket ticket{seat_.receipts + thread, seat_.token(thread, updates)};
    const bool is_planted = options_.plant != Plant::nothing && thread == 0 && updates == 0;
    const u64 sleeps = sleeps_of_this_thread();
    Lap lap;
    lap.began = Clock::now();
    lap.effect = is_planted ? update_wrongly(random, ticket) : workload_.update(random, ticket);
    lap.ended = Clock::now();
    lap.waits = sleeps_of_this_thread() - sleeps;
    record(thread, lap);
    if (lap.effect) ++updates;
  }
}

std::optional<u64> Runner::update_wrongly(Random &random, Ticket ticket) {
  const auto update = [&](Ticket with) {
    // Some updates rightly change nothing, and doubling one of those would not show.
    for (;;) {
      const std::optional<u64> effect = workload_.update(random, with);
      if (effect && (*effect != 0 || with.receipt == ticket.receipt)) return *effect;
    }
  };
  switch (options_.plant) {
    case Plant::lost: return random();
    case Plant::lost_data:
      space_.run([&](Section &section) { Memory(section.handle()).sign(ticket, ticket.token); });
      return ticket.token;
    case Plant::wrong_result: return update(ticket) + 1;
    case Plant::doubled: update(ticket); break;
    case Plant::doubled_data: update(Ticket{seat_.receipts + seat_.threads, ticket.token}); break;
    case Plant::leak: space_.run([](Section &section) { section.alloc<char>(LINE); }); break;
    case Plant::nothing: break;
  }
  return update(ticket);
}

void Runner::think(Random &random) const {
  if (options_.think_ms == 0) return;
  const double seconds = 2 * random.fraction() * options_.think_ms / 1e3;
  std::this_thread::sleep_until(std::min(Clock::now() + from_seconds(seconds), until_));
}

void Runner::record(u64 thread, const Lap &lap) {
  Shard &shard = shards_[thread % SHARDS];
  const std::lock_guard lock(shard.mutex);
  if (lap.effect) {
    Tally &tally = shard.measured.tallies[thread / SHARDS];
    tally.updates += 1;
    tally.effects += *lap.effect;
  }
  if (lap.ended < from_) return;

  Figures &figures = shard.measured.figures;
  std::vector<Second> &timeline = shard.measured.timeline;
  Second &second = timeline[std::min<u64>(Seconds(lap.ended - from_).count(), timeline.size() - 1)];
  const u64 us = to_us(lap.ended - lap.began);
  figures.latency.counts[Histogram::bucket_of(us)] += 1;
  figures.slowest_us = std::max(figures.slowest_us, us);
  second.slowest_us = std::max(second.slowest_us, us);
  if (lap.ended >= until_) return;

  figures.waits += lap.waits;
  (lap.effect ? figures.sections : figures.empty) += 1;
  if (lap.effect) second.sections += 1;
}

void Runner::watch(const std::atomic<bool> &is_over) {
  const Usage at_first = usage_so_far(space_);
  Usage before = at_first;
  for (Clock::time_point last = Clock::now(); !is_over;) {
    const Clock::time_point boundary = last < from_ ? from_ : last < until_ ? until_ : Clock::time_point::max();
    std::this_thread::sleep_until(std::min(last + WATCH_PERIOD, boundary));
    const Usage usage = usage_so_far(space_);
    const Clock::time_point now = Clock::now();
    const std::lock_guard lock(mutex_);
    if (last < from_) before = usage;
    else if (last < until_) used_ = usage.since(before);
    // A fence at any time makes this process a victim.
    used_.library[FENCES] = usage.since(at_first).library[FENCES];
    longest_pause_us_ = std::max(longest_pause_us_, to_us(now - last));
    last = now;
  }
}

Measurement Runner::so_far() {
  Measurement all;
  all.tallies.resize(options_.threads);
  for (u64 nth = 0; nth < SHARDS; ++nth) {
    const std::lock_guard lock(shards_[nth].mutex);
    const Measurement &measured = shards_[nth].measured;
    all.add_work(measured);
    all.add_latencies(measured);
    for (u64 thread = nth; thread < options_.threads; thread += SHARDS) all.tallies[thread] = measured.tallies[thread / SHARDS];
  }
  const std::lock_guard lock(mutex_);
  all.figures.usage = used_;
  all.figures.longest_pause_us = longest_pause_us_;
  error_.copy(all.figures.error.data(), all.figures.error.size() - 1);
  return all;
}

}  // namespace

void count_try() noexcept { tries.fetch_add(1, std::memory_order_relaxed); }

void run_threads(const Space &space, const Options &options, Workload &workload, const Team &team, const Seat &seat,
                 Clock::time_point start) {
  Runner runner(space, options, workload, seat, start);
  const double measuring_from = unix_time() + Seconds(start - Clock::now()).count() + options.warmup;
  std::fprintf(stderr, "measuring for %g s from unix time %.3f\n", options.seconds, measuring_from);

  std::atomic<bool> is_over{false};
  std::thread watcher([&] { runner.watch(is_over); });
  std::vector<std::future<void>> workers;
  for (u64 thread = 0; thread < options.threads; ++thread) {
    workers.push_back(std::async(std::launch::async, &Runner::work, &runner, thread));
  }
  Clock::time_point publish_at = Clock::now() + PUBLISH_PERIOD;
  for (const auto &worker : workers) {
    while (worker.wait_until(publish_at) == std::future_status::timeout) {
      try {
        team.publish(runner.so_far(), false);
      } catch (const holdfast::Error &) {
        // That costs only freshness. The last one, below, must succeed.
      }
      publish_at = Clock::now() + PUBLISH_PERIOD;
    }
  }
  is_over = true;
  watcher.join();
  team.publish(runner.so_far(), true);
}

}  // namespace bench
