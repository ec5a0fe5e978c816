// The standard algorithms and assignments on nested containers, beside the same on `std::` ones.
#include <algorithm>
#include <random>

#include "common.hpp"

struct Order {
  bool descends = false;
  bool operator()(int one, int other) const { return descends ? other < one : one < other; }
};
struct Modulo {
  int divisor = 1000;
  std::size_t operator()(int key) const { return key % divisor; }
  bool operator()(int one, int other) const { return one % divisor == other % divisor; }
};

#define KIND(Name, space)                                        \
  struct Name {                                                  \
    template <class T>                                           \
    using Vector = space::vector<T>;                             \
    using List = space::list<int>;                               \
    using Set = space::set<int, Order>;                          \
    using Map = space::unordered_map<int, int, Modulo, Modulo>; \
    using String = space::string;                                \
  }
KIND(Ours, holdfast);
KIND(Standard, std);

template <class Kind>
struct Truck {
  explicit Truck(int number)
      : id(number), route(3, id), crew{id}, bids({id, id + 1}, Order{true}), tolls({{id, id}}, 3, Modulo{7}, Modulo{7}), name(20, 'a' + id % 26) {
    aim();
  }
  void aim() { stop = &route.back(), driver = &crew.back(), bid = &*bids.begin(), toll = &tolls.begin()->second, letter = &name.back(); }

  int id;
  typename Kind::template Vector<int> route;
  typename Kind::List crew;
  typename Kind::Set bids;
  typename Kind::Map tolls;
  typename Kind::String name;
  // No move of a truck may invalidate these.
  const int *stop, *driver, *bid, *toll;
  const char *letter;
};
template <class Kind>
using Fleet = typename Kind::template Vector<Truck<Kind>>;

template <class Kind>
static std::vector<int> contents(const Fleet<Kind> &fleet) {
  std::vector<int> all;
  for (const auto &truck : fleet) {
    CHECK(truck.stop == &truck.route.back() && truck.driver == &truck.crew.back() && truck.bid == &*truck.bids.begin());
    CHECK(truck.toll == &truck.tolls.begin()->second && truck.letter == &truck.name.back());
    all.insert(all.end(), {truck.id, *truck.stop, *truck.driver, *truck.bid, *truck.toll, *truck.letter, static_cast<int>(truck.tolls.size())});
    all.insert(all.end(), truck.bids.begin(), truck.bids.end());
  }
  return all;
}

constexpr unsigned ways = 24;

template <class Kind>
static void change(Fleet<Kind> &fleet, unsigned seed) {
  std::minstd_rand random(seed);
  while (fleet.size() < 18) fleet.emplace(fleet.begin() + random() % (fleet.size() + 1), random() % 1000)->aim();
  const int divisor = 2 + random() % 9;
  const auto is_before = [=](const auto &one, const auto &other) { return one.id % divisor < other.id % divisor; };
  const auto is_picked = [=](const auto &truck) { return truck.id % divisor == 0; };
  const auto first = fleet.begin(), middle = first + 1 + random() % 16, end = fleet.end();
  const auto aim_all = [&] {
    for (auto &truck : fleet) truck.aim();
  };
  switch (seed % ways) {
    case 0: return std::sort(first, end, is_before);
    case 1: return std::stable_sort(first, end, is_before);
    case 2: return void(std::stable_partition(first, end, is_picked));
    case 3: return std::sort(first, middle, is_before), std::sort(middle, end, is_before), std::inplace_merge(first, middle, end, is_before);
    case 4: return void(std::rotate(first, middle, end));
    case 5: return std::shuffle(first, end, random);
    case 6: return std::partial_sort(first, middle, end, is_before);
    case 7: return std::nth_element(first, middle, end, is_before);
    case 8: return void(fleet.erase(std::remove_if(first, end, is_picked), end));
    case 9: return void(fleet.erase(std::unique(first, end, [=](auto &one, auto &other) { return is_picked(one) == is_picked(other); }), end));
    case 10: return std::reverse(std::partition(first, end, is_picked), end);
    case 11: return fleet.erase(first, middle), fleet.shrink_to_fit();
    case 12: {
      Fleet<Kind> aside = std::move(fleet);
      std::stable_sort(aside.begin(), aside.end(), is_before);
      return fleet.swap(aside);
    }
    case 13: return *first = *middle, first->aim();
    case 14:
      middle->route = {1, 2}, middle->crew = {3, 4}, middle->bids = {5, 7, 6}, middle->tolls = {{1, 1}, {8, 2}}, middle->name = name_of(4);
      return middle->aim();
    case 15: return std::make_heap(first, end, is_before), std::pop_heap(first, end, is_before), std::push_heap(first, end, is_before), std::sort_heap(first, end, is_before);
    case 16: return void((std::next_permutation(first, end, is_before), std::prev_permutation(first, middle, is_before)));
    case 17: return std::swap_ranges(first, first + 5, end - 5), std::iter_swap(first, middle);
    case 18: return void(fleet.erase(first, std::move_backward(first, middle, end)));
    case 19: {
      // The copies are local, and come back one by one.
      Fleet<Kind> copies(first, middle);
      std::partial_sort_copy(first, end, copies.begin(), copies.end(), is_before);
      std::copy_if(first, end, std::back_inserter(copies), is_picked);
      fleet.insert(middle, std::make_move_iterator(copies.begin()), std::make_move_iterator(copies.end()));
      return aim_all();
    }
    case 20: return std::replace_if(first, end, is_picked, Truck<Kind>(7)), std::fill_n(first, 2, fleet.back()), aim_all();
    case 21: return fleet.assign(3, Truck<Kind>(*middle)), fleet.resize(6, Truck<Kind>(divisor)), fleet = Fleet<Kind>(fleet), aim_all();
    case 22: {
      const Truck<Kind> old = std::exchange(*middle, Truck<Kind>(divisor));
      first->route.assign(old.route.begin(), old.route.end()), first->name += old.name, first->crew.splice(first->crew.end(), middle->crew);
      middle->crew = first->crew, first->bids.swap(middle->bids);
      return aim_all();
    }
    default:
      middle->bids = {}, middle->tolls = {};
      middle->bids.insert({1, 2}), middle->tolls.insert({{2, 1}, {9, 2}});
      return middle->aim();
  }
}

static void nested_containers_do_what_the_standard_ones_do() {
  const Shared<Fleet<Ours>> shared;
  Fleet<Ours> local;
  Fleet<Standard> model;
  for (unsigned step = 1; step <= 3 * ways; ++step) {
    const unsigned seed = step * 7919;
    change<Standard>(model, seed), change<Ours>(local, seed);
    if (step <= ways) restarts.force();
    atomically([&] { change<Ours>(*shared, seed); });
    CHECK(contents<Ours>(local) == contents<Standard>(model));
    CHECK(atomically([&] { return contents<Ours>(*shared); }) == contents<Standard>(model));
  }
}

static void what_outlives_its_section_owns_local_memory() {
  const Shared<Fleet<Ours>> shared;
  atomically([&] { shared->emplace_back(1), shared->emplace_back(2); });
  std::unique_ptr<Truck<Ours>> taken;
  const auto take = [&] { taken.reset(new (std::nothrow) Truck<Ours>(std::move(shared->back()))), taken->aim(); };
  THROWS(int, atomically([&] { plain::undo_on_throw(), take(), throw 1; }));
  CHECK(!taken);
  restarted(take);
  CHECK(taken->route.back() == 2 && *taken->bids.begin() == 3);
  CHECK(taken->crew.back() == 2 && taken->tolls.at(9) == 2 && taken->name.back() == 'c');
  CHECK(taken->stop == &taken->route.back() && taken->driver == &taken->crew.back());
  std::vector<Truck<Ours>> kept;
  restarted([&] { kept.push_back(std::move(shared->front())), kept[0].aim(); });
  CHECK(*kept[0].stop == 1);
}

struct Part {
  int id;
  holdfast::vector<Part> parts;
};

static void odd_operands() {
  const auto collapse = [](Part &tree) {
    // So large that the C library unmaps it.
    tree.parts.reserve(holdfast::detail::is_in_space(&tree) ? 1 : 2 * MIB);
    tree.parts.push_back({1, {{2, {}}, {3, {}}}});
    tree.parts = std::move(tree.parts[0].parts);
    CHECK(tree.parts.size() == 2 && tree.parts[1].id == 3);
  };
  Part local{};
  collapse(local);
  const Shared<Part> tree;
  atomically([&] { collapse(*tree); });

  const Shared<holdfast::list<int>> list;
  atomically([&] { list->push_back(1), list->merge(holdfast::list<int>()); });
  holdfast::map<int, std::unique_ptr<int>, Order> owners(Order{true});
  owners[1], owners = {};
  CHECK(owners.empty() && owners.key_comp().descends);
}

MAIN(CASE(nested_containers_do_what_the_standard_ones_do), CASE(what_outlives_its_section_owns_local_memory), CASE(odd_operands))
