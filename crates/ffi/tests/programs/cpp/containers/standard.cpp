// holdfast/containers.hpp and holdfast/allocator.hpp, in one process.
#include <algorithm>
#include <random>
#include <sstream>

#include "common.hpp"

using Numbers = holdfast::vector<int>;

struct Shipment {
  holdfast::string customer;
  Numbers route;
  bool operator==(const Shipment &other) const { return customer == other.customer && route == other.route; }
};
static Shipment shipment(unsigned number) { return {name_of(number), Numbers(number % 7 + 1, number)}; }

// ---- Each container against the standard one ----

template <class Ours, class Standard, class Change>
static void compare(Change change) {
  const Shared<Ours> shared;
  Standard model;
  for (unsigned seed = 1; seed <= 4; ++seed) {
    const auto change_often = [&](auto &container) {
      std::minstd_rand random(seed);
      for (int nth = 0; nth < 150; ++nth) change(container, random() % 200, random() % 3 == 0);
    };
    restarted([&] { change_often(*shared); });
    change_often(model);
    CHECK(shared.copy() == Ours(model.begin(), model.end()));
  }

  // Out of the space and back, in each way.
  const Ours all(model.begin(), model.end());
  Ours local = restarted([&] { return std::move(*shared); });
  CHECK(!all.empty() && local == all && shared.copy().empty());
  restarted([&] { *shared = std::move(local); });
  CHECK(local.empty() && shared.copy() == all);
  restarted([&] { local.swap(*shared); });
  CHECK(local == all && shared.copy().empty());
  restarted([&] { std::swap(local, *shared); });
  CHECK(local.empty() && shared.copy() == all);
  restarted([&] { swap(*shared, local); });
  CHECK(local == all && shared.copy().empty());
  Ours *const made = restarted([&] { return new (plain::shared) Ours(std::move(local)); });
  restarted([&] { local = *made, *shared = local, delete made; });
  CHECK(local == all && shared.copy() == all);
}

static void each_behaves_as_the_standard_one() {
  const auto in_the_middle = [](auto &all, unsigned number, bool erases) {
    if (erases && !all.empty()) all.erase(std::next(all.begin(), number % all.size()));
    else all.insert(std::next(all.begin(), number % (all.size() + 1)), number % 100);
  };
  compare<Numbers, std::vector<int>>(in_the_middle);
  compare<holdfast::vector<bool>, std::vector<bool>>(in_the_middle);
  compare<holdfast::deque<long double>, std::deque<long double>>(in_the_middle);
  compare<holdfast::list<int>, std::list<int>>(in_the_middle);
  compare<holdfast::string, std::string>(in_the_middle);

  const auto by_name = [](auto &all, unsigned number, bool erases) {
    if (erases) all.erase(name_of(number));
    else all.emplace(name_of(number), shipment(number));
  };
  compare<holdfast::map<holdfast::string, Shipment>, std::map<std::string, Shipment>>(by_name);
  compare<holdfast::unordered_map<holdfast::string, Shipment>, std::map<std::string, Shipment>>(by_name);

  const auto by_number = [](auto &all, unsigned number, bool erases) {
    if (erases) all.erase(number);
    else all.insert(number);
  };
  compare<holdfast::set<int>, std::set<int>>(by_number);
  compare<holdfast::multiset<int>, std::multiset<int>>(by_number);
  compare<holdfast::unordered_set<int>, std::set<int>>(by_number);
}

static void adaptors_keep_their_order() {
  using Job = std::pair<int, holdfast::string>;
  struct Waiting {
    holdfast::priority_queue<Job, holdfast::vector<Job>, std::greater<>> urgent;
    holdfast::queue<int> first;
    holdfast::stack<int> last;
  };
  const Shared<Waiting> shared;
  restarted([&] {
    for (int nth = 0; nth < 50; ++nth) shared->urgent.emplace(nth * 7 % 50, name_of(nth * 7 % 50)), shared->first.push(nth), shared->last.push(nth);
  });
  CHECK(restarted([&] { return shared->urgent.pop(), shared->urgent.top(); }) == Job(1, name_of(1)));
  Waiting local;
  restarted([&] { std::swap(local, *shared); });
  for (int nth = 1; nth < 50; ++nth, local.urgent.pop()) CHECK(local.urgent.top() == Job(nth, name_of(nth)));
  CHECK(local.first.front() == 0 && local.last.top() == 49 && shared.copy().urgent.empty());
}

static void moves_within_the_space_keep_their_buffers() {
  const Shared<holdfast::vector<Shipment>> shared;
  const auto is_later = [](const Shipment &one, const Shipment &other) { return one.route[0] > other.route[0]; };
  const int *const first = atomically([&] { return shared->emplace_back(shipment(0)).route.data(); });
  restarted([&] {
    for (unsigned nth = 1; nth < 40; ++nth) shared->push_back(shipment(nth * 7 % 40));
    std::sort(shared->begin(), shared->end(), is_later);
    std::swap(shared->front(), shared->back());
    shared->shrink_to_fit();
  });
  CHECK(atomically([&] { return shared->front().route.data(); }) == first);
  // This one goes through the process's heap.
  restarted([&] { std::stable_sort(shared->begin(), shared->end(), is_later); });
  const auto sorted = shared.copy();
  for (unsigned nth = 0; nth < 40; ++nth) CHECK(sorted[nth] == shipment(39 - nth));
}

static void elements_are_aligned() {
  struct alignas(256) Wide {
    char letter;
  };
  const Shared<holdfast::list<Wide>> shared;
  CHECK(atomically([&] {
    shared->resize(20);
    return std::all_of(shared->begin(), shared->end(), [](Wide &wide) {
      Wide *volatile place = &wide;
      return reinterpret_cast<hf_addr>(place) % 256 == 0;
    });
  }));
}

static void they_mix_with_standard_types() {
  struct Tree {
    holdfast::vector<Tree> children;
    holdfast::map<int, Tree> named;
  } tree;
  tree.children.emplace_back().named[3];
  const std::vector<int> standard{1, 2, 3};
  Numbers numbers = standard;
  CHECK(numbers == Numbers({1, 2, 3}));
  numbers = {standard.begin() + 1, standard.end()};
  CHECK(numbers == (Numbers{2, 3}));
  numbers = {};
  CHECK(numbers.empty());
  std::vector<int> source = standard;
  numbers = std::move(source);
  CHECK(numbers.size() == 3 && source.empty());
  source = std::move(numbers);
  const std::map<int, int> returned = holdfast::map<int, int>{{1, 2}};
  CHECK(source == standard && numbers.empty() && returned.at(1) == 2);
  static_assert(!std::is_convertible_v<const Numbers &, const std::vector<int> &> && !std::is_convertible_v<Numbers &, std::vector<int>>);
  using Order = bool (*)(int, int);
  static_assert(std::is_convertible_v<std::set<int>, holdfast::set<int>> && !std::is_convertible_v<std::set<int, Order>, holdfast::set<int, Order>>);
  holdfast::multimap<int, int> pairs = {{1, 2}, {1, 3}};
  pairs = {{4, 5}};
  CHECK(pairs.size() == 1 && (holdfast::unordered_multimap<int, int>{{1, 2}, {1, 2}}.size() == 2));
  holdfast::unordered_multiset<int> bag;
  bag = {7};
  CHECK(bag.count(7) == 1);

  const std::string twelve = "12";
  holdfast::string text = twelve;
  const std::string joined = "<" + text + twelve + '-' + text.substr(1) + (twelve + text);
  CHECK(joined == "<1212-21212" && std::stoi(text) == 12 && text == twelve && twelve <= text && text != "13" && text < text + text);
  text = "a";
  text = 'b';
  text = {};
  text = joined;
  std::istringstream words("Larchmont New Rochelle");
  CHECK(words >> text && text == "Larchmont" && std::getline(words, text) && text == " New Rochelle");
}

// ---- Exceptions ----

struct Late {
  Shipment shipment;
};

static void an_exception_leaves_local_containers_whole() {
  const Shared<Shipment> shared;
  atomically([&] { *shared = shipment(4); });
  const std::size_t blocks = live_blocks();
  Numbers grown;
  std::optional<Shipment> taken;
  const auto take_and_throw = [&] {
    grown.assign(100, 7);
    shared->route.assign(100, 8);
    taken.emplace(std::move(*shared));
    *shared = shipment(9);
    plain::undo_on_throw();
    throw Late{std::move(*shared)};
  };
  const auto caught = [&] {
    try {
      atomically(take_and_throw);
    } catch (Late &late) {
      return late.shipment;
    }
    return Shipment();
  };
  restarts.force();
  CHECK(caught() == shipment(9));
  CHECK(is_refused("cannot be undone alone", caught));
  CHECK(grown.capacity() == 0 && !taken && shared.copy() == shipment(4) && live_blocks() == blocks);
}

static void an_inner_exception_cannot_roll_back_a_borrowed_buffer() {
  const Shared<Numbers> shared;
  atomically([&] { *shared = {1}; });
  CHECK(is_refused("cannot be undone alone", [&] {
    Numbers borrowed = std::move(*shared);
    THROWS(int, atomically([&] { borrowed.resize(100), throw 1; }));
  }));
  CHECK(is_refused("cannot be undone alone", [&] {
    std::optional<Numbers> borrowed;
    THROWS(int, atomically([&] { borrowed.emplace(std::move(*shared)), throw 1; }));
  }));
  CHECK(shared.copy() == Numbers{1});
}

// ---- What is refused ----

static void the_bare_allocator_leaves_no_buffer_on_the_wrong_side() {
  using Bare = std::vector<int, holdfast::allocator<int>>;
  const Shared<Bare> shared;
  const Bare three{1, 2, 3};
  Bare local = three, empty;
  std::optional<Bare> taken;
  restarted([&] { *shared = Bare(three); });
  const char *const outlives = "outlives its section";
  CHECK(is_refused(outlives, [&] { return std::move(*shared); }));
  CHECK(is_refused(outlives, [&] { empty.swap(*shared); }));
  THROWS(int, atomically([&] { shared->resize(100), empty.swap(*shared), plain::undo_on_throw(), throw 1; }));
  THROWS(std::range_error, atomically([&] { taken.emplace(100, 0, shared->get_allocator()), plain::undo_on_throw(), throw std::range_error(name_of(4)); }));
  CHECK(is_refused(outlives, [&] { taken.emplace(shared->get_allocator()), throw 1; }));
  CHECK(is_refused("could not outlive", [&] { throw std::move(*shared); }));
  CHECK(is_refused("own memory", [&] { new (plain::shared) Bare(std::move(local)); }));
  CHECK(is_refused("", [&] { local.swap(*shared); }));
  THROWS(holdfast::Invalid, plain::call(&*shared, [from = &*shared, to = &empty] { to->swap(*from); }));
  CHECK(local == three && empty.capacity() == 0 && !taken && shared.copy() == three);
  empty.push_back(1);
}

static void nodes_stay_on_their_side() {
  struct Nodes {
    holdfast::map<int, int> map, other_map;
    holdfast::unordered_set<int> set;
    holdfast::list<int> list, other_list;
  } local;
  const Shared<Nodes> shared;
  restarted([&] {
    *shared = {{{1, 1}}, {{2, 2}, {3, 3}}, {4}, {5}, {6}};
    shared->map.insert(shared->other_map.extract(2));
    shared->map.merge(shared->other_map);
    shared->list.splice(shared->list.begin(), shared->other_list);
    shared->list.sort();
  });
  const char *const nodes = "cannot move nodes";
  CHECK(is_refused(nodes, [&] { local.map.insert(shared->map.extract(1)); }));
  CHECK(is_refused(nodes, [&] { local.set.insert(local.set.end(), shared->set.extract(4)); }));
  CHECK(is_refused(nodes, [&] { local.set.merge(shared->set); }));
  CHECK(is_refused(nodes, [&] { local.list.splice(local.list.end(), shared->list); }));
  CHECK(is_refused(nodes, [&] { local.list.merge(shared->list); }));
  local = shared.copy();
  CHECK(local.map.size() == 3 && local.other_map.empty() && local.set.count(4) && local.list == (holdfast::list<int>{5, 6}));
}

template <class Element>
static void check_that_none_gets_in(Element element) {
  const Shared<holdfast::vector<Element>> shared;
  holdfast::vector<Element> older(40);
  older[37] = element;
  // With room and without, the library copies in different ways.
  for (const std::size_t size : {0, 40}) {
    atomically([&] { shared->resize(size); });
    CHECK(is_refused("own memory", [&] { *shared = older; }));
    CHECK(is_refused("own memory", [&] { *shared = std::move(older); }));
    CHECK(is_refused("own memory", [&] { shared->insert(shared->begin(), older.begin(), older.end()); }));
    CHECK(is_refused("own memory", [&] { shared->assign(40, element); }));
    CHECK(is_refused("own memory", [&] { shared->push_back(element), shared->reserve(1000); }));
    CHECK(is_refused("own memory", [&] { shared->emplace_back(), shared->push_back(element), shared->erase(shared->begin()); }));
    CHECK(shared.copy().size() == size && older.size() == 40);
  }
}

static void local_pointers_in_elements_are_refused() {
  static long global;
  struct Leg {
    int miles;
    long *toll;
  };
  check_that_none_gets_in(&global);
  check_that_none_gets_in(Leg{1, &global});
  check_that_none_gets_in(std::string_view("a literal"));
  check_that_none_gets_in(name_of(4));
  const Shared<holdfast::deque<std::unique_ptr<long>>> owners;
  CHECK(is_refused("own memory", [&] { owners->push_back(std::make_unique<long>()); }));
  CHECK(is_refused("stored it: addr2line -ipse '", [&] { owners->push_back(std::make_unique<long>()); }));
  atomically([&] { owners->emplace_back(new (plain::shared) long); });
}

template <class Stored, class Changed>
static void check_that_they_differ(const char *name) {
  const Shared<Stored> shared;
  atomically([&] { plain::set_root(name, &*shared); });
  CHECK(plain::root_or_create<Stored>(name) == &*shared);
  THROWS(holdfast::Invalid, plain::root_or_create<Changed>(name));
}

static void a_root_remembers_the_order_of_its_containers() {
  struct Lowest {
    std::size_t operator()(int number) const { return number & 1; }
  };
  check_that_they_differ<holdfast::map<int, int>, holdfast::map<int, int, std::greater<>>>("map");
  check_that_they_differ<holdfast::unordered_set<int>, holdfast::unordered_set<int, Lowest>>("set");
  check_that_they_differ<holdfast::priority_queue<int>, holdfast::priority_queue<int, Numbers, std::greater<>>>("heap");
  check_that_they_differ<holdfast::priority_queue<int>, holdfast::priority_queue<float>>("elements");
}

MAIN(CASE(each_behaves_as_the_standard_one), CASE(adaptors_keep_their_order), CASE(moves_within_the_space_keep_their_buffers),
     CASE(elements_are_aligned), CASE(they_mix_with_standard_types), CASE(an_exception_leaves_local_containers_whole),
     CASE(an_inner_exception_cannot_roll_back_a_borrowed_buffer), CASE(the_bare_allocator_leaves_no_buffer_on_the_wrong_side),
     CASE(nodes_stay_on_their_side), CASE(local_pointers_in_elements_are_refused), CASE(a_root_remembers_the_order_of_its_containers))
