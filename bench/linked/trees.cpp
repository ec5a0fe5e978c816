// `trees`: four red-black trees behind plain pointers. A section looks up about ten keys, and changes up to four.
#include <mutex>
#include <numeric>

#include "harness/workload.hpp"
#include "red_black_tree.hpp"

// The loader writes nodes through Ptr, and their pointers lead only into the space.
template <>
inline constexpr bool holdfast::allow_pointers<Node> = true;

namespace {

using namespace bench;
namespace plain = holdfast::plain;

constexpr u64 TREES = 4;
constexpr u64 MIN_LOOKUPS = 8, MAX_LOOKUPS = 12, MAX_CHANGES = 4;

struct Table {
  RedBlackTree tree;
  char rest_of_line[LINE - sizeof tree];
};

static_assert(sizeof(Node) == LINE);

// ---- The update ----

enum class Action { look_up, insert, erase, update };

struct Step {
  Action action;
  u64 tree, key;
};

constexpr u64 digest_of(u64 tree, u64 key, u64 value) { return mix(tree, key, value); }

HOLDFAST_PURE void note_try() { count_try(); }

// Returns the step's effect. `seen` gathers what the section has read, and new values depend on it.
u64 take_step(RedBlackTree &tree, const Step &step, u64 &seen) {
  const auto digest = [&](const Node *node) { return digest_of(step.tree, node->key, node->value); };
  if (step.action == Action::insert) {
    const auto [node, is_new] = tree.insert(step.key);
    if (!is_new) return 0;
    node->value = seen;
    return digest(node);
  }
  Node *node = tree.find(step.key);
  if (!node) return 0;
  seen = mix(seen, node->value);
  if (step.action == Action::look_up) return 0;
  const u64 before = digest(node);
  if (step.action == Action::erase) {
    tree.erase(node);
    return -before;
  }
  node->value = seen;
  return digest(node) - before;
}

u64 run_section(Table *tables, const std::vector<Step> &steps, Ticket ticket) {
  Receipt *receipt = reinterpret_cast<Receipt *>(ticket.receipt.addr());
  return plain::atomically([&] {
    note_try();
    u64 seen = ticket.token, effect = 0;
    for (const Step &step : steps) effect += take_step(tables[step.tree].tree, step, seen);
    plain::add(&receipt->updates, 1);
    plain::add(&receipt->tokens, ticket.token);
    plain::add(&receipt->effects, effect);
    return effect;
  });
}

// ---- Loading ----

// A balanced tree over the numbers below `size`, which are the ranks of its keys.
class Shape {
 public:
  static constexpr u64 NONE = UINT64_MAX;

  struct Place {
    u64 parent = NONE, children[2] = {NONE, NONE};
    bool is_red = false;
  };

  explicit Shape(u64 size) : size_(size) {}

  u64 root() const { return size_ / 2; }

  Place place_of(u64 rank) const {
    Place place;
    u64 from = 0, to = size_, depth = 0;
    for (u64 middle; (middle = (from + to) / 2) != rank; ++depth) {
      place.parent = middle;
      if (rank < middle) to = middle;
      else from = middle + 1;
    }
    if (from < rank) place.children[0] = (from + rank) / 2;
    if (rank + 1 < to) place.children[1] = (rank + 1 + to) / 2;
    // Every level but the last is full.
    place.is_red = (u64{2} << depth) - 1 > size_;
    return place;
  }

 private:
  u64 size_;
};

// Nodes lie in random order, as if their keys had been inserted so. Loading in the keys' order would put each node
// beside its relatives, and flatter a cache that fetches ahead.
struct Placement {
  // By the order of allocation.
  std::vector<u64> ranks;
  // By rank.
  std::vector<hf_addr> addrs;

  Node *node(u64 rank) const { return rank == Shape::NONE ? nullptr : reinterpret_cast<Node *>(addrs[rank]); }
};

// ---- Checking ----

// A node that is yet to be read, and what its ancestors demand of it.
struct Visit {
  hf_addr addr, parent;
  u64 least_key, key_limit, blacks_above;
  bool must_be_black;
};

hf_addr addr_of(const Node *node) { return reinterpret_cast<hf_addr>(node); }

u64 blacks_down_the_left(Section &section, hf_addr root) {
  constexpr u64 MAX_DEPTH = 128;
  u64 blacks = 0;
  for (u64 depth = 0; root && depth < MAX_DEPTH; ++depth) {
    const Node node = section.load(Ptr<Node>(root));
    blacks += !node.is_red;
    root = addr_of(node.children[0]);
  }
  return blacks;
}

class Trees final : public Workload {
 public:
  explicit Trees(Arguments &arguments) : entries_(arguments.count("--entries", "1000000", "in each of the four trees")) {}

  std::string data_name() const override { return "trees of " + std::to_string(entries_); }

  std::vector<u64> array_bytes() const override { return {TREES * sizeof(Table), TREES * entries_ * sizeof(hf_addr)}; }

  void attach(const Space &space, const Layout &layout) override {
    plain::use(space);
    seed_ = layout.seed;
    tables_ = layout.arrays[0];
    allocated_ = layout.arrays[1];
  }

  std::vector<Stage> loading() override {
    const u64 tasks = TREES * divide_up(entries_, NODES_PER_TASK);
    return {{tasks, [this](Section &section, u64 task) { return allocate_nodes(section, batch_of(task)); }},
            {tasks, [this](Section &section, u64 task) { return link_nodes(section, batch_of(task)); }}};
  }

  void get_ready() override { placements_ = {}; }

  std::optional<u64> update(Random &random, Ticket ticket) override {
    constexpr Action CHANGES[] = {Action::insert, Action::erase, Action::update};
    std::vector<Step> steps(random.between(MIN_LOOKUPS, MAX_LOOKUPS), Step{Action::look_up, 0, 0});
    for (u64 left = random.between(1, MAX_CHANGES); left > 0; --left) steps.push_back({CHANGES[random.below(3)], 0, 0});
    for (Step &step : steps) {
      step.tree = random.below(TREES);
      step.key = random.below(key_limit());
    }
    return run_section(reinterpret_cast<Table *>(tables_), steps, ticket);
  }

  Stage checking() override {
    return {TREES << split_depth(), [this](Section &section, u64 task) { return check(section, task % TREES, task / TREES); }};
  }

 private:
  static constexpr u64 NODES_PER_TASK = 4096;

  // The nodes of one tree that were allocated together.
  struct Batch {
    u64 tree, first, count;
  };

  // Half of all keys are present, so inserts and deletes succeed equally often, and the trees keep their size.
  u64 key_limit() const { return 2 * entries_; }
  Ptr<hf_addr> root_of(u64 tree) const { return Ptr<hf_addr>(tables_ + tree * sizeof(Table)); }
  hf_addr list_of(u64 tree, u64 first) const { return allocated_ + (tree * entries_ + first) * sizeof(hf_addr); }

  Batch batch_of(u64 task) const {
    const u64 first = task / TREES * NODES_PER_TASK;
    return {task % TREES, first, std::min(NODES_PER_TASK, entries_ - first)};
  }

  Findings allocate_nodes(Section &section, Batch batch) const {
    std::vector<hf_addr> addrs(batch.count);
    for (hf_addr &addr : addrs) addr = section.alloc<Node>().addr();
    write_array(section, list_of(batch.tree, batch.first), addrs);
    return {};
  }

  // The list of nodes no longer changes, so a process reads it once.
  const Placement &placement_of(Section &section, u64 tree) {
    const std::lock_guard lock(placing_[tree]);
    Placement &placement = placements_[tree];
    if (!placement.addrs.empty()) return placement;
    const std::vector<hf_addr> addrs = read_array<hf_addr>(section, list_of(tree, 0), entries_);
    placement.ranks.resize(entries_);
    std::iota(placement.ranks.begin(), placement.ranks.end(), 0);
    std::shuffle(placement.ranks.begin(), placement.ranks.end(), Random(mix(seed_, tree)));
    placement.addrs.resize(entries_);
    for (u64 nth = 0; nth < entries_; ++nth) placement.addrs[placement.ranks[nth]] = addrs[nth];
    return placement;
  }

  Findings link_nodes(Section &section, Batch batch) {
    const Placement &placement = placement_of(section, batch.tree);
    const Shape shape(entries_);
    Findings made;
    for (u64 nth = batch.first; nth < batch.first + batch.count; ++nth) {
      const u64 rank = placement.ranks[nth];
      const Shape::Place place = shape.place_of(rank);
      Random random(mix(seed_, batch.tree, rank));
      Node node{2 * rank + random.below(2), random(), placement.node(place.parent), {}, place.is_red, {random(), random()}};
      for (const int side : {0, 1}) node.children[side] = placement.node(place.children[side]);
      section.store(Ptr<Node>(placement.addrs[rank]), node);
      if (rank == shape.root()) section.store(root_of(batch.tree), placement.addrs[rank]);
      made.digest += digest_of(batch.tree, node.key, node.value);
    }
    return made;
  }

  // Each subtree at this depth is one task.
  u64 split_depth() const {
    u64 depth = 0;
    while ((entries_ >> depth) > 4 * NODES_PER_TASK) ++depth;
    return depth;
  }

  // Goes down by the bits of `path`, and then through the whole subtree. A node on the way down is counted by the
  // task that only turns left after it.
  Findings check(Section &section, u64 tree, u64 path) const {
    const hf_addr root = section.load(root_of(tree));
    const u64 black_height = blacks_down_the_left(section, root);
    Findings found;
    std::vector<Visit> level;
    if (root) level.push_back({root, 0, 0, key_limit(), 0, true});
    for (u64 depth = 0; !level.empty() && found.problem.empty(); ++depth, path >>= 1) {
      std::vector<hf_addr> addrs;
      for (const Visit &visit : level) addrs.push_back(visit.addr);
      const std::vector<Node> nodes = read_each<Node>(section, addrs);
      std::vector<Visit> below;
      for (u64 nth = 0; nth < nodes.size(); ++nth) {
        const Visit &visit = level[nth];
        const Node &node = nodes[nth];
        found.require(visit.least_key <= node.key && node.key < visit.key_limit, "a tree's keys are out of order");
        found.require(addr_of(node.parent) == visit.parent, "a node names the wrong parent");
        found.require(!(node.is_red && visit.must_be_black), "a red node is the root, or has a red parent");
        if (path == 0) {
          found.digest += digest_of(tree, node.key, node.value);
          found.count_block(visit.addr);
        }
        const u64 blacks = visit.blacks_above + !node.is_red;
        for (const u64 side : {0, 1}) {
          const hf_addr child = addr_of(node.children[side]);
          found.require(child || blacks == black_height, "a tree's paths differ in their black nodes");
          if (!child || (depth < split_depth() && side != path % 2)) continue;
          below.push_back({child, visit.addr, side ? node.key + 1 : visit.least_key, side ? visit.key_limit : node.key,
                           blacks, node.is_red != 0});
        }
      }
      level = std::move(below);
    }
    return found;
  }

  const u64 entries_;
  u64 seed_ = 0;
  hf_addr tables_ = 0;
  // The addresses of the nodes that were loaded, in the order of their allocation.
  hf_addr allocated_ = 0;
  std::array<std::mutex, TREES> placing_;
  std::array<Placement, TREES> placements_;
};

}  // namespace

int main(int argc, char **argv) {
  return run_benchmark(argc, argv, [](Arguments &arguments) { return std::make_unique<Trees>(arguments); });
}
