// `orders`: one side of an order book, as a skip list. An update fills the best order, and posts one at a random price.
//
// Unlike a heap's, its search goes anywhere in the structure, and its nodes span two lines.
#include <map>

#include "harness/update.hpp"

namespace {

using namespace bench;

constexpr u64 LEVELS = 13;
// A node reaches the next level one time in this many.
constexpr u64 FAN_OUT = 4;
constexpr u64 WIDEST_SPREAD = u64{1} << 32;

// The book itself is an order of full height that comes before all others.
struct Order {
  u64 price, quantity, height;
  std::array<Ptr<Order>, LEVELS> next;
};

static_assert(sizeof(Order) == 2 * LINE);

Ptr<Ptr<Order>> link(Ptr<Order> order, u64 level) { return Ptr<Ptr<Order>>(order.field(&Order::next).addr()) + level; }

u64 digest_of(const Order &order) { return mix(order.price, order.quantity, order.height); }

u64 draw_height(Random &random) {
  u64 height = 1;
  while (height < LEVELS && random.below(FAN_OUT) == 0) ++height;
  return height;
}

// Behind the orders of the same price.
void post(Memory &memory, Ptr<Order> book, Order order) {
  const Ptr<Order> at = memory.alloc<Order>(book.addr());
  Ptr<Order> before = book;
  for (u64 level = LEVELS; level-- > 0;) {
    Ptr<Order> after = memory.load(link(before, level));
    while (after && memory.load(after.field(&Order::price)) <= order.price) {
      before = after;
      after = memory.load(link(before, level));
    }
    if (level >= order.height) continue;
    order.next[level] = after;
    memory.store(link(before, level), at);
  }
  memory.store(at, order);
}

std::optional<Order> take_best(Memory &memory, Ptr<Order> book) {
  const Ptr<Order> at = memory.load(link(book, 0));
  if (!at) return std::nullopt;
  const Order best = memory.load(at);
  for (u64 level = 0; level < best.height; ++level) memory.store(link(book, level), best.next[level]);
  memory.free(at);
  return best;
}

struct Trade {
  Ptr<Order> book;
  u64 spread, quantity, height;

  std::optional<u64> apply(Memory &memory) const {
    const std::optional<Order> filled = take_best(memory, book);
    if (!filled) return std::nullopt;
    const Order order{filled->price + spread, mix(filled->quantity, quantity), height, {}};
    post(memory, book, order);
    return digest_of(order) - digest_of(*filled);
  }
};

class Orders final : public Workload {
 public:
  explicit Orders(Arguments &arguments)
      : updater_(arguments), entries_(arguments.count("--entries", "100000", "orders in the book")) {}

  std::string data_name() const override { return "orders of " + std::to_string(entries_); }

  std::vector<u64> array_bytes() const override { return {sizeof(Order)}; }

  void attach(const Space &space, const Layout &layout) override {
    seed_ = layout.seed;
    book_ = Ptr<Order>(layout.arrays[0]);
    updater_.attach(space, "trade");
  }

  std::vector<Stage> loading() override { return {{1, [this](Section &section, u64) { return load(section); }}}; }

  std::optional<u64> update(Random &random, Ticket ticket) override {
    const Trade trade{book_, random.between(1, WIDEST_SPREAD), ticket.token, draw_height(random)};
    return updater_.update(book_.addr(), trade, ticket);
  }

  Stage checking() override { return {1, [this](Section &section, u64) { return check(section); }}; }

 private:
  Findings load(Section &section) const {
    Random random(seed_);
    Memory memory(section.handle());
    Findings made;
    for (u64 nth = 0; nth < entries_; ++nth) {
      const Order order{random.below(WIDEST_SPREAD), random(), draw_height(random), {}};
      post(memory, book_, order);
      made.digest += digest_of(order);
    }
    holdfast::check(memory.status());
    return made;
  }

  // Reads all that the links of any level lead to, in few rounds.
  std::map<hf_addr, Order> read_book(Section &section) const {
    std::map<hf_addr, Order> orders = {{book_.addr(), {}}};
    for (std::vector<hf_addr> unread = {book_.addr()}; !unread.empty();) {
      const std::vector<Order> read = read_each<Order>(section, unread);
      std::vector<hf_addr> found;
      for (u64 nth = 0; nth < read.size(); ++nth) {
        orders[unread[nth]] = read[nth];
        for (const Ptr<Order> next : read[nth].next) {
          if (next && orders.try_emplace(next.addr()).second) found.push_back(next.addr());
        }
      }
      unread = std::move(found);
    }
    return orders;
  }

  Findings check(Section &section) const {
    const std::map<hf_addr, Order> orders = read_book(section);
    Findings found;
    // For each level, where the last order that reaches it points.
    auto expected = orders.at(book_.addr()).next;
    for (u64 price = 0; expected[0] && found.require(found.blocks < entries_, "the book has too many orders");) {
      const Ptr<Order> at = expected[0];
      const Order &order = orders.at(at.addr());
      if (!found.require(1 <= order.height && order.height <= LEVELS, "an order has an impossible height")) break;
      found.require(std::exchange(price, order.price) <= order.price, "the book is out of order");
      for (u64 level = 0; level < order.height; ++level) {
        found.require(std::exchange(expected[level], order.next[level]) == at, "a level of the book skips an order");
      }
      found.digest += digest_of(order);
      found.count_block(at.addr());
    }
    found.require(found.blocks == entries_, "the book has too few orders");
    found.require(expected == decltype(expected){}, "a level of the book leads to an order that is not in it");
    return found;
  }

  Updater<Trade> updater_;
  const u64 entries_;
  u64 seed_ = 0;
  Ptr<Order> book_;
};

}  // namespace

int main(int argc, char **argv) {
  return run_benchmark(argc, argv, [](Arguments &arguments) { return std::make_unique<Orders>(arguments); });
}
