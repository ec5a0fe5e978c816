// What an exception leaves of owners and containers, and the modes of inner sections.
#include <forward_list>
#include <holdfast/collections.hpp>

#include "common.hpp"

using holdfast::Mode;
using namespace std::chrono_literals;

struct Job {
  long id;
};

// An owner of the program's own.
class Box {
 public:
  explicit Box(Job *job = nullptr) : job_(job) {}
  Box(Box &&other) noexcept : job_(std::exchange(other.job_, nullptr)) {}
  Box &operator=(Box other) noexcept { return swap(*this, other), *this; }
  ~Box() { delete job_; }
  friend void swap(Box &one, Box &other) noexcept { std::swap(one.job_, other.job_); }
  Job *operator->() const { return job_; }

 private:
  Job *job_;
};

template <class Owner>
struct Depot {
  holdfast::deque<Owner> waiting;
  holdfast::vector<Owner> loaded;

  Owner take() {
    Owner job = std::move(waiting.front());
    waiting.pop_front();
    return job;
  }
};

template <class Body>
static void declined(Body body) {
  THROWS(int, atomically([&] { plain::undo_on_throw(), body(), throw 1; }));
}

constexpr char not_alone[] = "cannot be undone alone";

// Throws after `change`, in each way that sections nest. None may leave a trace.
template <class Change, class IsWhole>
static void check_undone(Change change, IsWhole is_whole) {
  THROWS(int, restarted([&] { plain::undo_on_throw(), change(), throw 1; }));
  CHECK(is_whole());
  declined([&] { atomically(change); });
  CHECK(is_whole());
  THROWS(int, atomically([&] { atomically([&] { plain::undo_on_throw(), change(), throw 1; }); }));
  CHECK(is_whole());
  CHECK(is_refused(not_alone, [&] { declined(change); }) && is_whole());
}

template <class Owner>
static void check_owners() {
  const Shared<Depot<Owner>> depot;
  const auto book = [&](long id) { depot->waiting.emplace_back(new (plain::shared) Job{id}); };
  atomically([&] { book(1), book(2); });
  const auto undoes = [&](bool takes_first, auto change) {
    Owner job;
    std::vector<Owner> jobs;
    if (takes_first) atomically([&] { job = depot->take(); });
    const Job *const held = job.operator->();
    check_undone([&] { change(job, jobs); }, [&] { return job.operator->() == held && jobs.empty(); });
    if (takes_first) atomically([&] { depot->waiting.push_front(std::move(job)); });
    CHECK(atomically([&] { return depot->waiting.size() == 2 && depot->waiting[0]->id == 1 && depot->loaded.empty(); }));
  };
  undoes(false, [&](Owner &job, auto &) { job = depot->take(); });
  undoes(false, [&](Owner &job, auto &) { atomically([&] { job = depot->take(); }); });
  undoes(false, [&](Owner &, auto &jobs) { jobs.push_back(depot->take()); });
  undoes(false, [&](Owner &job, auto &) { job = Owner(new (plain::shared) Job{3}); });
  undoes(true, [&](Owner &job, auto &) { depot->loaded.push_back(std::move(job)); });
  undoes(true, [&](Owner &job, auto &) { swap(job, depot->waiting.front()); });
  undoes(true, [&](Owner &job, auto &) { job = Owner(); });
  undoes(false, [&](Owner &, auto &) { depot->loaded.push_back(depot->take()); });
  CHECK(is_refused("changes the space", [&] { throw depot->take(); }));

  // An inner section that throws before its first change may be caught, whatever the outer one has done.
  restarted([&] {
    Owner job = depot->take();
    std::vector<Owner> jobs;
    declined([&] { jobs.push_back(std::move(job)), jobs.resize(40); });
    depot->loaded.push_back(std::move(jobs[0]));
  });
  CHECK(atomically([&] { return depot->waiting[0]->id == 2 && depot->loaded[0]->id == 1; }));
}

static void no_exception_leaves_a_block_with_two_owners_or_none() {
  check_owners<std::unique_ptr<Job>>();
  check_owners<Box>();
  const Shared<std::unique_ptr<Job>> queued;
  atomically([&] { queued->reset(new (plain::shared) Job{1}); });
  for (const bool releases : {false, true}) {
    const auto take = [&] { return releases ? std::shared_ptr<Job>(queued->release()) : std::shared_ptr<Job>(std::move(*queued)); };
    std::shared_ptr<Job> job;
    check_undone([&] { job = take(); }, [&] { return !job && atomically([&] { return (*queued)->id; }) == 1; });
  }
}

using Numbers = holdfast::vector<int>;
struct Order {
  holdfast::string name;
  Numbers lines;
};
struct Book {
  holdfast::vector<Order> orders;
  holdfast::map<int, Numbers> routes;
  Numbers last;
  holdfast::list<int> stops;
  holdfast::set<int> zones;
  holdfast::string note;
  holdfast::map<holdfast::string, int> tolls;

  bool is_empty() const { return orders.empty() && routes.empty() && last.empty() && stops.empty() && zones.empty() && note.empty() && tolls.empty(); }
  void set_last(std::vector<int> numbers) { last = std::move(numbers); }
  void set_note(std::string text) { note = std::move(text); }
  void add(Order order) { orders.push_back(std::move(order)); }
};

static void no_exception_leaves_moved_elements_in_neither_place() {
  const Shared<Book> book;
  struct Locals {
    Numbers numbers{1, 2, 3};
    holdfast::string name = "Rye";
    std::vector<int> standard{4};
    std::vector<Order> orders{{"Harrison", {5}}};
    holdfast::list<int> stops{6};
    holdfast::set<int> zones{7};

    bool are_whole() const { return numbers.size() == 3 && name == "Rye" && standard.size() == 1 && orders.size() == 1 && orders[0].name == "Harrison" && stops.size() == 1 && zones.size() == 1; }
  };
  const auto undoes = [&](auto move) {
    Locals older;
    check_undone([&] { move(older); }, [&] { return older.are_whole() && book.copy().is_empty(); });
  };
  undoes([&](Locals &from) { book->last = std::move(from.numbers); });
  undoes([&](Locals &from) { book->tolls.insert({std::move(from.name), 1}); });
  undoes([&](Locals &from) { book->note.assign(std::move(from.name)); });
  undoes([&](Locals &from) { book->set_last(std::move(from.numbers)); });
  undoes([&](Locals &from) {
    holdfast::string trimmed = std::move(from.name);
    trimmed.erase(0, 1), book->note = std::move(trimmed);
  });
  undoes([&](Locals &from) { book->last = Numbers(std::move(from.numbers), {}); });
  undoes([&](Locals &from) { book->orders.push_back(std::move(std::exchange(from.orders, {})[0])); });
  undoes([&](Locals &from) { book->add(std::move(from.orders.emplace_back(Order{"Rye", {}}))); });
  const auto undoes_nodes = [&](auto &to, auto take) {
    undoes([&](Locals &from) {
      std::decay_t<decltype(to)> own{1}, batch;
      take(batch, from), batch.merge(own), to = std::move(batch);
    });
  };
  undoes_nodes(book->stops, [](auto &batch, Locals &from) { batch.splice(batch.end(), from.stops); });
  undoes_nodes(book->stops, [](auto &batch, Locals &from) { batch.merge(from.stops); });
  undoes_nodes(book->zones, [](auto &batch, Locals &from) { batch.merge(from.zones); });
  undoes_nodes(book->zones, [](auto &batch, Locals &from) { batch.insert(from.zones.extract(7)); });
  undoes([&](Locals &from) { book->last.swap(from.numbers); });
  undoes([&](Locals &from) { book->last = std::move(from.standard); });
  undoes([&](Locals &from) { book->routes.insert({1, std::move(from.numbers)}); });
  undoes([&](Locals &from) { book->add({std::move(from.name), {}}); });
  undoes([&](Locals &from) { book->orders.push_back(std::move(from.orders[0])); });
  undoes([&](Locals &from) {
    Numbers batch{9};
    batch.swap(from.numbers), book->last = std::move(batch);
  });
  undoes([&](Locals &from) {
    holdfast::vector<Order> batch;
    batch.push_back(std::move(from.orders[0])), batch.resize(9);
    book->orders = std::move(batch);
  });
}

static void no_pointer_to_an_undone_allocation_is_left() {
  const Shared<long> any;
  Job *jobs = nullptr;
  check_undone([&] { jobs = new (plain::shared) Job[300]; }, [&] { return !jobs; });
}

static void a_local_pointer_that_was_removed_is_not_refused() {
  const Shared<std::pair<std::array<std::optional<long *>, 30>, holdfast::vector<long *>>> search;
  auto &best = search->first;
  auto &path = search->second;
  long local = 0;
  const auto older = std::make_unique<std::decay_t<decltype(best)>>();
  older->back() = &local;
  restarted([&] { best = *older, best.back().reset(), path.push_back(&local), path.pop_back(); });
  CHECK(is_refused(not_alone, [&] { path.push_back(&local), declined([&] { path.pop_back(); }); }));
  CHECK(is_refused("own memory", [&] { path.push_back(&local), path.pop_back(), path.push_back(&local); }));
  CHECK(is_refused(not_alone, [&] { best = *older, declined([&] { best.back().reset(); }); }));
}

static void a_local_container_frees_no_node_of_the_space() {
  using Stops = std::forward_list<long, holdfast::allocator<long>>;
  const Shared<Stops> shared;
  atomically([&] { *shared = {1, 2}; });
  CHECK(is_refused("cannot move nodes", [&] {
    Stops local;
    local.splice_after(local.before_begin(), *shared, shared->before_begin());
  }));
}

static void no_other_container_moves_nodes_across_in_silence() {
  const auto check = [](auto local) {
    const Shared<decltype(local)> shared;
    atomically([&] { *shared = {1, 2}; });
    CHECK(is_refused("", [&] { shared->merge(local); }));
    CHECK(is_refused("", [&] { local.merge(*shared); }));
    CHECK(*local.begin() == 7 && atomically([&] { return std::distance(shared->begin(), shared->end()); }) == 2);
  };
  using Allocator = holdfast::allocator<int>;
  check(std::forward_list<int, Allocator>{7});
#ifndef _GLIBCXX_ASSERTIONS
  check(std::set<int, std::less<>, Allocator>{7});
  check(std::unordered_set<int, std::hash<int>, std::equal_to<>, Allocator>{7});
#endif
}

template <class Map>
static void check_nodes() {
  const Shared<std::pair<Map, Map>> maps;
  const auto move_nodes = [&] {
    auto &[from, to] = *maps;
    from = {{1, 1}, {2, 2}, {3, 3}, {4, 4}, {5, 5}, {6, 6}}, to = {{3, 0}};
    to.insert(from.extract(1));
    to.insert(to.end(), from.extract(2));
    CHECK(!to.insert(from.extract(3)).inserted && !to.insert(from.extract(9)).inserted);
    std::vector<typename Map::node_type> handles;
    to.insert(std::move(handles.emplace_back(from.extract(4))));
    to.merge(from);
  };
  restarted([&] { move_nodes(), declined([&] { CHECK(maps->second.size() == 6); }); });
  CHECK(maps.copy().second.size() == 6);
  CHECK(is_refused(not_alone, [&] {
    move_nodes();
    typename Map::node_type held;
    declined([&] { held = maps->second.extract(1); });
  }));
}

static void an_inner_exception_is_no_reason_to_refuse_what_is_over() {
  check_nodes<holdfast::map<int, int>>();
  check_nodes<holdfast::unordered_map<int, int>>();
  const auto jobs = atomically([] { return holdfast::Queue<long>::create(); });
  const auto prices = atomically([] { return holdfast::Map<long, long>::create(); });
  atomically([&] { prices.insert(2, 2), declined([&] { CHECK(!jobs.pop() && !jobs.remove(1, 1) && !prices.remove(1)); }); });
  CHECK(atomically([&] { return prices.get(2); }) == 2);
  CHECK(is_refused(not_alone, [&] { jobs.push(1, 1), declined([&] { jobs.pop(); }); }));
  CHECK(is_refused(not_alone, [&] { prices.insert(1, 1), declined([&] { prices.remove(1); }); }));
}

static void an_inner_section_gets_its_mode_or_is_refused() {
  plain::use(ours());
  long *const toll = plain::root_or_create<long>("toll");
  atomically([=] { *toll = 5; });
  const holdfast::Snapshot early = ours().snapshot(200s);
  atomically([=] { *toll = 7; });
  const holdfast::Snapshot late = ours().snapshot(200s);
  const auto read = [=](holdfast::Access outer, holdfast::Access inner) {
    try {
      return atomically([=] { return atomically([=] { return *toll; }, inner); }, outer);
    } catch (const holdfast::Invalid &) {
      return -1L;
    }
  };
  const holdfast::Access recent = holdfast::recent(60s);
  CHECK(read(Mode::writing, early) == -1 && read(late, early) == -1 && read(recent, early) == -1);
  CHECK(read(early, Mode::read_only) == -1 && read(early, recent) == -1 && read(recent, Mode::writing) == -1 && read(recent, holdfast::recent(1s)) == -1);
  CHECK(read(early, early) == 5 && read(Mode::writing, recent) == 7 && read(recent, recent) == 7);
  CHECK(read(Mode::read_only, Mode::writing) == 7 && read(Mode::load, Mode::read_only) == 7);
  CHECK(atomically([] { return plain::root_or_create<long>("toll"); }, early) == toll);
  CHECK(is_refused("read-only", [=] { atomically([=] { atomically([=] { ++*toll; }); }, Mode::read_only); }));
  atomically([=] {
    THROWS(int, atomically([] { throw 1; }, Mode::read_only));
    *toll = atomically([=] { return *toll; }, Mode::read_only) + 1;
  });
  CHECK(read(Mode::writing, Mode::writing) == 8);
}

MAIN(CASE(no_exception_leaves_a_block_with_two_owners_or_none), CASE(no_pointer_to_an_undone_allocation_is_left),
     CASE(a_local_container_frees_no_node_of_the_space), CASE(no_exception_leaves_moved_elements_in_neither_place),
     CASE(an_inner_exception_is_no_reason_to_refuse_what_is_over), CASE(an_inner_section_gets_its_mode_or_is_refused),
     CASE(a_local_pointer_that_was_removed_is_not_refused), CASE(no_other_container_moves_nodes_across_in_silence))
