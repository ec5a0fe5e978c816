// `queues`: pop a queue's most urgent entry, rewrite its shipment and that shipment's truck, and push a successor.
#include <numeric>

#include "pairing_heap.hpp"
#include "popularity.hpp"

namespace {

using namespace bench;

constexpr u64 BYTES_PER_QUEUE = 64 << 10;
// One successor in this many goes to another queue.
constexpr u64 ONE_MOVES_IN = 5;
constexpr u64 LONGEST_DELAY = 1 << 24;
constexpr u64 AGEING_UPDATES = 40;

// A shipment or a truck. Its filler follows from the rest, so a record that is written in part shows.
struct Record {
  // Null in a truck.
  Ptr<Record> truck;
  u64 state;
  std::array<u64, 30> filler;

  static Record make(Ptr<Record> truck, u64 state) {
    Record record{truck, state, {}};
    std::generate(record.filler.begin(), record.filler.end(), Random(state));
    return record;
  }
};

static_assert(sizeof(Record) == 256);

u64 digest_of(Ptr<Record> at, const Record &record) { return mix(at.addr(), record.truck.addr(), record.state); }
u64 digest_of(Ptr<Head> queue, u64 due, hf_addr shipment) { return mix(queue.addr(), due, shipment); }

// ---- The update ----

// Each of these adds to `effect` what it does to the digest.

std::optional<Entry> pop(Memory &memory, Ptr<Head> queue, u64 &effect) {
  const std::optional<Entry> entry = PairingHeap(memory, queue).pop();
  if (entry) effect -= digest_of(queue, entry->due, entry->shipment);
  return entry;
}

void push_successor(Memory &memory, Ptr<Head> queue, const Entry &popped, u64 delay, u64 &effect) {
  PairingHeap heap(memory, queue);
  const u64 due = heap.top().value_or(popped).due + delay;
  heap.push(due, popped.shipment);
  effect += digest_of(queue, due, popped.shipment);
}

Record rewrite(Memory &memory, Ptr<Record> at, u64 news, u64 &effect) {
  const Record before = memory.load(at);
  const Record after = Record::make(before.truck, mix(before.state, news));
  memory.store(at, after);
  effect += digest_of(at, after) - digest_of(at, before);
  return after;
}

struct Dispatch {
  Ptr<Head> from, to;
  // Null for the shipment's own.
  Ptr<Record> truck;
  u64 delay, news;

  std::optional<u64> apply(Memory &memory) const {
    u64 effect = 0;
    const std::optional<Entry> entry = pop(memory, from, effect);
    if (!entry) return std::nullopt;
    const Record shipment = rewrite(memory, Ptr<Record>(entry->shipment), news, effect);
    rewrite(memory, truck ? truck : shipment.truck, shipment.state, effect);
    push_successor(memory, to, *entry, delay, effect);
    return effect;
  }
};

// ---- Loading and checking ----

// A permutation of the numbers below `size` that sends neighbours far apart.
class Scatter {
 public:
  explicit Scatter(u64 size) : size_(size), stride_(size * 0.618) {
    while (std::gcd(stride_, size_) != 1) ++stride_;
  }
  u64 operator()(u64 number) const { return static_cast<__uint128_t>(number) * stride_ % size_; }

 private:
  u64 size_, stride_;
};

// An entry that is yet to be read.
struct Visit {
  Ptr<Entry> at;
  // Among the task's queues.
  u64 queue;
  std::optional<u64> parent_due;
};

class Queues final : public Workload {
 public:
  explicit Queues(Arguments &arguments)
      : updater_(arguments),
        is_one_(arguments.flag("--one", "a single queue")),
        is_any_truck_(arguments.flag("--any-truck", "the caller names the truck, at random")),
        bytes_(arguments.bytes("--data", "1GiB", "16 queues to a MiB; trucks fill up what they leave")),
        entries_(arguments.count("--entries", is_one_ ? "100000" : "128", "that each queue starts with")),
        queues_(is_one_ ? 1 : std::max<u64>(2, bytes_ / BYTES_PER_QUEUE)),
        shipments_(queues_ * entries_),
        popularity_(queues_),
        queue_by_rank_(queues_),
        shipment_by_entry_(shipments_) {
    const u64 taken = queues_ * sizeof(Head) + shipments_ * (sizeof(Entry) + sizeof(Record));
    if (bytes_ < taken + sizeof(Record)) throw std::invalid_argument("--data leaves no room for trucks");
    trucks_ = (bytes_ - taken) / sizeof(Record);
  }

  std::string data_name() const override {
    return std::to_string(queues_) + " queues of " + std::to_string(entries_) + " in " + std::to_string(bytes_);
  }

  std::vector<u64> array_bytes() const override { return {queues_ * sizeof(Ptr<Head>), records() * sizeof(Record)}; }

  void attach(const Space &space, const Layout &layout) override {
    space_ = &space;
    seed_ = layout.seed;
    head_list_ = Ptr<Ptr<Head>>(layout.arrays[0]);
    first_record_ = Ptr<Record>(layout.arrays[1]);
    updater_.attach(space, "dispatch");
  }

  std::vector<Stage> loading() override { return {over_everything(&Queues::load_queues, &Queues::load_records)}; }

  void get_ready() override {
    heads_ = space_->run_read_only([&](Section &section) { return read_array<Ptr<Head>>(section, head_list_.addr(), queues_); });
  }

  std::optional<u64> update(Random &random, Ticket ticket) override {
    Dispatch dispatch{};
    dispatch.from = draw_queue(random);
    dispatch.to = dispatch.from;
    const bool moves = !is_one_ && random.below(ONE_MOVES_IN) == 0;
    while (moves && dispatch.to == dispatch.from) dispatch.to = draw_queue(random);
    if (is_any_truck_) dispatch.truck = draw_truck(random);
    dispatch.delay = random.between(1, LONGEST_DELAY);
    dispatch.news = ticket.token;
    return updater_.update(dispatch.from.addr(), dispatch, ticket);
  }

  Stage checking() override { return over_everything(&Queues::check_queues, &Queues::check_records); }

 private:
  static constexpr u64 QUEUES_PER_TASK = 32, RECORDS_PER_TASK = 4096;

  using Task = Findings (Queues::*)(Section &, u64 first, u64 count) const;

  // The shipments come first, and then the trucks. An array is striped over all homes.
  u64 records() const { return shipments_ + trucks_; }
  Ptr<Record> draw_truck(Random &random) const { return first_record_ + (shipments_ + random.below(trucks_)); }
  Ptr<Head> draw_queue(Random &random) const { return heads_[queue_by_rank_(popularity_.draw(random))]; }

  Stage over_everything(Task on_queues, Task on_records) const {
    const u64 queue_tasks = divide_up(queues_, QUEUES_PER_TASK);
    const auto perform = [=, this](Section &section, u64 task) {
      if (task < queue_tasks) {
        const u64 first = task * QUEUES_PER_TASK;
        return (this->*on_queues)(section, first, std::min(QUEUES_PER_TASK, queues_ - first));
      }
      const u64 first = (task - queue_tasks) * RECORDS_PER_TASK;
      return (this->*on_records)(section, first, std::min(RECORDS_PER_TASK, records() - first));
    };
    return {queue_tasks + divide_up(records(), RECORDS_PER_TASK), perform};
  }

  Findings load_records(Section &section, u64 first, u64 count) const {
    Random random(mix(seed_, first, 0));
    Findings made;
    std::vector<Record> batch;
    for (u64 nth = first; nth < first + count; ++nth) {
      const Ptr<Record> truck = nth < shipments_ ? draw_truck(random) : nullptr;
      batch.push_back(Record::make(truck, random()));
      made.digest += digest_of(first_record_ + nth, batch.back());
    }
    write_array(section, (first_record_ + first).addr(), batch);
    return made;
  }

  Findings load_queues(Section &section, u64 first, u64 count) const {
    Random random(mix(seed_, first, 1));
    // A task's queues share a home, so that it has few homes to wait for. `queue_by_rank_` parts the popular ones.
    const hf_addr near = (first_record_ + random.below(records())).addr();
    Memory memory(section.handle());
    Findings made;
    std::vector<Ptr<Head>> heads;
    for (u64 queue = first; queue < first + count; ++queue) {
      heads.push_back(memory.alloc<Head>(near));
      fill_queue(memory, heads.back(), queue, random, made.digest);
    }
    holdfast::check(memory.status());
    write_array(section, (head_list_ + first).addr(), heads);
    return made;
  }

  void fill_queue(Memory &memory, Ptr<Head> head, u64 queue, Random &random, u64 &digest) const {
    memory.store(head, Head{});
    for (u64 entry = queue * entries_; entry < (queue + 1) * entries_; ++entry) {
      const u64 due = random.below(LONGEST_DELAY);
      const hf_addr shipment = (first_record_ + shipment_by_entry_(entry)).addr();
      PairingHeap(memory, head).push(due, shipment);
      digest += digest_of(head, due, shipment);
    }
    // A heap that has only been pushed to is one long list, which its first pop would have to read whole.
    for (u64 updates = 0; updates < AGEING_UPDATES; ++updates) {
      const std::optional<Entry> entry = pop(memory, head, digest);
      if (entry) push_successor(memory, head, *entry, random.between(1, LONGEST_DELAY), digest);
    }
  }

  // Each shipment is taken off the imbalance here, and must be added by exactly one entry.
  Findings check_records(Section &section, u64 first, u64 count) const {
    Findings found;
    u64 nth = first;
    for (const Record &record : read_array<Record>(section, (first_record_ + first).addr(), count)) {
      found.require(record.filler == Record::make(record.truck, record.state).filler, "a record is written in part");
      found.digest += digest_of(first_record_ + nth, record);
      if (nth < shipments_) found.imbalance -= mix((first_record_ + nth).addr());
      ++nth;
    }
    return found;
  }

  Findings check_queues(Section &section, u64 first, u64 count) const {
    Findings found;
    const std::vector<hf_addr> head_addrs = read_array<hf_addr>(section, (head_list_ + first).addr(), count);
    std::vector<Head> heads = read_each<Head>(section, head_addrs);
    std::vector<Visit> level;
    for (u64 queue = 0; queue < count; ++queue) {
      found.require(head_addrs[queue] % LINE == 0, "a head does not have a line to itself");
      found.count_block(head_addrs[queue]);
      if (heads[queue].root) level.push_back({heads[queue].root, queue, std::nullopt});
    }
    while (!level.empty() && found.problem.empty()) {
      std::vector<hf_addr> addrs;
      for (const Visit &visit : level) addrs.push_back(visit.at.addr());
      const std::vector<Entry> entries = read_each<Entry>(section, addrs);
      std::vector<Visit> below;
      for (u64 nth = 0; nth < entries.size(); ++nth) {
        const Visit &visit = level[nth];
        const Entry &entry = entries[nth];
        found.require(heads[visit.queue].size-- > 0, "a queue has more entries than its head says");
        found.require(visit.parent_due.value_or(0) <= entry.due, "an entry is more urgent than its parent");
        found.require(visit.parent_due || !entry.sibling, "a queue's root has a sibling");
        found.digest += digest_of(Ptr<Head>(head_addrs[visit.queue]), entry.due, entry.shipment);
        found.imbalance += mix(entry.shipment);
        found.count_block(visit.at.addr());
        if (entry.child) below.push_back({entry.child, visit.queue, entry.due});
        if (entry.sibling) below.push_back({entry.sibling, visit.queue, visit.parent_due});
      }
      level = std::move(below);
    }
    for (const Head &head : heads) found.require(head.size == 0, "a queue has fewer entries than its head says");
    return found;
  }

  Updater<Dispatch> updater_;
  const bool is_one_, is_any_truck_;
  const u64 bytes_, entries_, queues_, shipments_;
  u64 trucks_;
  const Popularity popularity_;
  const Scatter queue_by_rank_, shipment_by_entry_;

  const Space *space_ = nullptr;
  u64 seed_ = 0;
  Ptr<Ptr<Head>> head_list_;
  Ptr<Record> first_record_;
  // Heads never move, so each process reads their addresses once.
  std::vector<Ptr<Head>> heads_;
};

}  // namespace

int main(int argc, char **argv) {
  return run_benchmark(argc, argv, [](Arguments &arguments) { return std::make_unique<Queues>(arguments); });
}
