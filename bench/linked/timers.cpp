// `timers`: a binary heap in an array, over a pool of timers with a free list. An update fires the earliest, and arms
// another.
//
// All of its links are indices, so a library that follows pointers finds nothing to follow.
#include <numeric>

#include "harness/update.hpp"

namespace {

using namespace bench;

constexpr u64 LONGEST_DELAY = u64{1} << 32;
constexpr u64 NO_TIMER = UINT64_MAX;

struct Timer {
  // A free timer has the next free one here. An armed one has its own index.
  u64 next_free;
  u64 message;
  u64 rest_of_line[6];
};

struct Alarm {
  u64 due, timer;
};

u64 digest_of(Alarm alarm, u64 message) { return mix(alarm.due, alarm.timer, message); }

struct Schedule {
  Ptr<u64> first_free;
  // The children of place n are 2n + 1 and 2n + 2.
  Ptr<Alarm> heap;
  Ptr<Timer> timers;
  u64 alarms;

  u64 take_timer(Memory &memory, u64 message) const {
    const u64 timer = memory.load(first_free);
    memory.store(first_free, memory.load(timers + timer).next_free);
    memory.store(timers + timer, Timer{timer, message, {}});
    return timer;
  }

  void release_timer(Memory &memory, u64 timer) const {
    memory.store(timers + timer, Timer{memory.load(first_free), 0, {}});
    memory.store(first_free, timer);
  }

  void replace_earliest(Memory &memory, Alarm alarm) const {
    u64 place = 0;
    for (u64 child; (child = 2 * place + 1) < alarms; place = child) {
      Alarm earlier = memory.load(heap + child);
      if (child + 1 < alarms) {
        const Alarm right = memory.load(heap + (child + 1));
        if (right.due < earlier.due) {
          earlier = right;
          child += 1;
        }
      }
      if (alarm.due <= earlier.due) break;
      memory.store(heap + place, earlier);
    }
    memory.store(heap + place, alarm);
  }
};

struct Tick {
  Schedule schedule;
  u64 delay, news;

  std::optional<u64> apply(Memory &memory) const {
    const Alarm fired = memory.load(schedule.heap);
    const u64 heard = memory.load(schedule.timers + fired.timer).message;
    const u64 message = mix(heard, news);
    const Alarm armed{fired.due + delay, schedule.take_timer(memory, message)};
    schedule.release_timer(memory, fired.timer);
    schedule.replace_earliest(memory, armed);
    return digest_of(armed, message) - digest_of(fired, heard);
  }
};

class Timers final : public Workload {
 public:
  explicit Timers(Arguments &arguments)
      : updater_(arguments), alarms_(arguments.count("--entries", "100000", "timers that are armed")) {}

  std::string data_name() const override { return "timers of " + std::to_string(alarms_); }

  std::vector<u64> array_bytes() const override { return {sizeof(u64), alarms_ * sizeof(Alarm), pool_size() * sizeof(Timer)}; }

  void attach(const Space &space, const Layout &layout) override {
    seed_ = layout.seed;
    schedule_ = {Ptr<u64>(layout.arrays[0]), Ptr<Alarm>(layout.arrays[1]), Ptr<Timer>(layout.arrays[2]), alarms_};
    updater_.attach(space, "tick");
  }

  std::vector<Stage> loading() override { return {{1, [this](Section &section, u64) { return load(section); }}}; }

  std::optional<u64> update(Random &random, Ticket ticket) override {
    return updater_.update(schedule_.heap.addr(), Tick{schedule_, random.between(1, LONGEST_DELAY), ticket.token}, ticket);
  }

  Stage checking() override { return {1, [this](Section &section, u64) { return check(section); }}; }

 private:
  u64 pool_size() const { return alarms_ + divide_up(alarms_, 4); }

  Findings load(Section &section) const {
    Random random(seed_);
    std::vector<u64> order(pool_size());
    std::iota(order.begin(), order.end(), 0);
    std::shuffle(order.begin(), order.end(), random);
    std::vector<Timer> timers(pool_size());
    std::vector<Alarm> heap;
    u64 first_free = NO_TIMER;
    Findings made;
    for (const u64 timer : order) {
      if (heap.size() == alarms_) {
        timers[timer].next_free = std::exchange(first_free, timer);
        continue;
      }
      timers[timer] = {timer, random(), {}};
      heap.push_back({random.below(LONGEST_DELAY), timer});
      made.digest += digest_of(heap.back(), timers[timer].message);
    }
    std::make_heap(heap.begin(), heap.end(), is_later);
    section.store(schedule_.first_free, first_free);
    write_array(section, schedule_.heap.addr(), heap);
    write_array(section, schedule_.timers.addr(), timers);
    return made;
  }

  Findings check(Section &section) const {
    const std::vector<Alarm> heap = read_array<Alarm>(section, schedule_.heap.addr(), alarms_);
    const std::vector<Timer> timers = read_array<Timer>(section, schedule_.timers.addr(), pool_size());
    Findings found;
    std::vector<bool> is_seen(pool_size());
    const auto see = [&](u64 timer) {
      if (!found.require(timer < pool_size() && !is_seen[timer], "a timer is used twice, or does not exist")) return false;
      is_seen[timer] = true;
      return true;
    };
    found.require(std::is_heap(heap.begin(), heap.end(), is_later), "an alarm is earlier than its parent");
    for (const Alarm alarm : heap) {
      if (!see(alarm.timer)) break;
      found.require(timers[alarm.timer].next_free == alarm.timer, "an alarm's timer is free");
      found.digest += digest_of(alarm, timers[alarm.timer].message);
    }
    for (u64 timer = section.load(schedule_.first_free); timer != NO_TIMER && see(timer);) timer = timers[timer].next_free;
    found.require(std::count(is_seen.begin(), is_seen.end(), false) == 0, "a timer has leaked from the pool");
    return found;
  }

  static bool is_later(Alarm first, Alarm second) { return first.due > second.due; }

  Updater<Tick> updater_;
  const u64 alarms_;
  u64 seed_ = 0;
  Schedule schedule_{};
};

}  // namespace

int main(int argc, char **argv) {
  return run_benchmark(argc, argv, [](Arguments &arguments) { return std::make_unique<Timers>(arguments); });
}
