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
  long declined;

  Owner take() {
    Owner job = std::move(waiting.front());
    waiting.pop_front();
    return job;
  }
};

template <class Body>
static void declined(Body body) {
  THROWS(int, atomically([&] { body(), throw 1; }));
}

template <class Owner>
static void check_owners() {
  const Shared<Depot<Owner>> depot;
  const auto book = [&](long id) { depot->waiting.emplace_back(new (plain::shared) Job{id}); };
  atomically([&] { book(1), book(2); });
  const auto refuses = [&](bool takes_first, auto inner) {
    CHECK(is_refused("two owners or none", [&] {
      Owner job = takes_first ? depot->take() : Owner();
      std::vector<Owner> jobs;
      declined([&] { inner(job, jobs); });
    }));
    Owner job;
    std::vector<Owner> jobs;
    if (takes_first) atomically([&] { job = depot->take(); });
    CHECK(is_refused("two owners or none", [&] { inner(job, jobs), throw 1; }));
    if (takes_first) atomically([&] { depot->waiting.push_front(std::move(job)); });
    CHECK(atomically([&] { return depot->waiting.size() == 2 && depot->waiting[0]->id == 1 && depot->loaded.empty(); }));
  };
  refuses(false, [&](Owner &job, auto &) { job = depot->take(); });
  refuses(false, [&](Owner &job, auto &) { atomically([&] { job = depot->take(); }); });
  refuses(false, [&](Owner &, auto &jobs) { jobs.push_back(depot->take()); });
  refuses(false, [&](Owner &, auto &) { throw depot->take(); });
  refuses(false, [&](Owner &job, auto &) { job = Owner(new (plain::shared) Job{3}); });
  refuses(true, [&](Owner &job, auto &) { depot->loaded.push_back(std::move(job)); });
  refuses(true, [&](Owner &job, auto &) { swap(job, depot->waiting.front()); });
  CHECK(is_refused("two owners or none", [&] {
    std::list<Owner> jobs;
    jobs.push_back(depot->take());
    declined([&] { depot->loaded.push_back(std::move(jobs.front())), jobs.pop_front(); });
  }));

  // None of these leaves a block with two owners or none.
  restarted([&] {
    declined([&] { depot->loaded.push_back(depot->take()); });
    declined([&] { std::vector<Owner>().push_back(depot->take()); });
    const Job *seen = nullptr;
    declined([&] { seen = depot->take().operator->(); });
    Owner job = depot->take(), local;
    std::vector<Owner> jobs;
    declined([&] { ++depot->declined, job->id = 9, local = Owner(new Job{}); });
    declined([&] { ++depot->declined, jobs.push_back(std::move(job)), jobs.resize(40); });
    declined([&] { ++depot->declined, jobs.reserve(MIB); });
    CHECK(seen->id == 1);
    depot->loaded.push_back(std::move(jobs[0]));
  });
  declined([&] { depot->take(); });
  CHECK(atomically([&] { return depot->waiting[0]->id == 2 && depot->loaded[0]->id == 1 && depot->declined == 0; }));

  // A `delete` is a write like any other.
  restarted([&] {
    Owner job = depot->take();
    Job *const block = job.operator->();
    declined([&] { job = Owner(); });
    delete block;
  });
}

static void no_exception_leaves_a_block_with_two_owners_or_none() {
  check_owners<std::unique_ptr<Job>>();
  check_owners<Box>();
  const Shared<std::unique_ptr<Job>> queued;
  atomically([&] { queued->reset(new (plain::shared) Job{1}); });
  for (const bool releases : {false, true}) {
    const auto take = [&] { return releases ? std::shared_ptr<Job>(queued->release()) : std::shared_ptr<Job>(std::move(*queued)); };
    CHECK(is_refused("two owners or none", [&] {
      std::shared_ptr<Job> job;
      declined([&] { job = take(); });
    }));
    atomically([&] { declined(take); });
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

    bool are_whole() const { return numbers.size() == 3 && name == "Rye" && standard.size() == 1 && orders.at(0).name == "Harrison"; }
  };
  const auto refuses = [&](auto move) {
    Locals older;
    CHECK(is_refused("neither place", [&] { move(older), throw 1; }) && older.are_whole());
    CHECK(is_refused("neither place", [&] { atomically([&] { move(older); }), throw 1; }) && older.are_whole());
    CHECK(is_refused("neither place", [&] {
      Locals outer;
      declined([&] { move(outer); });
    }));
    // Nobody misses what ends with its section, nor what was moved before it began.
    const auto move_own = [&] { Locals own; move(own); };
    declined(move_own);
    restarted([&] { move(older), declined(move_own), *book = {}; });
  };
  refuses([&](Locals &from) { book->last = std::move(from.numbers); });
  refuses([&](Locals &from) { book->tolls.insert({std::move(from.name), 1}); });
  refuses([&](Locals &from) { book->note.assign(std::move(from.name)); });
  refuses([&](Locals &from) { book->set_last(std::move(from.numbers)); });
  refuses([&](Locals &from) {
    holdfast::string trimmed = std::move(from.name);
    trimmed = std::string_view(trimmed).substr(1), book->note = std::move(trimmed);
  });
  refuses([&](Locals &from) { book->last = Numbers(std::move(from.numbers), {}); });
  refuses([&](Locals &from) { book->orders.push_back(std::move(std::exchange(from.orders, {})[0])); });
  refuses([&](Locals &from) { book->add(std::move(from.orders.emplace_back(Order{"Rye", {}}))); });
  const auto refuses_nodes = [&](auto &to, auto take) {
    refuses([&](Locals &from) {
      std::decay_t<decltype(to)> own{1}, batch;
      take(batch, from), batch.merge(own), to = std::move(batch);
    });
  };
  refuses_nodes(book->stops, [](auto &batch, Locals &from) { batch.splice(batch.end(), from.stops); });
  refuses_nodes(book->stops, [](auto &batch, Locals &from) { batch.merge(from.stops); });
  refuses_nodes(book->zones, [](auto &batch, Locals &from) { batch.merge(from.zones); });
  refuses_nodes(book->zones, [](auto &batch, Locals &from) { batch.insert(from.zones.extract(7)); });
  refuses([&](Locals &from) { book->last.swap(from.numbers); });
  refuses([&](Locals &from) { book->last = std::move(from.standard); });
  refuses([&](Locals &from) { book->routes.insert({1, std::move(from.numbers)}); });
  refuses([&](Locals &from) { book->add({std::move(from.name), {}}); });
  refuses([&](Locals &from) { book->orders.push_back(std::move(from.orders[0])); });
  refuses([&](Locals &from) {
    Numbers batch{9};
    batch.swap(from.numbers), book->last = std::move(batch);
  });
  refuses([&](Locals &from) {
    holdfast::vector<Order> batch;
    batch.push_back(std::move(from.orders[0])), batch.resize(9);
    book->orders = std::move(batch);
  });

  CHECK(is_refused("neither place", [&] {
    std::string note = name_of(4);
    declined([&] { book->set_note(std::move(note)); });
  }));

  Locals older;
  Numbers other;
  declined([&] { book->add(older.orders[0]), book->last = older.numbers, book->last = std::move(other); });
  CHECK(older.are_whole());
  declined([&] { other = std::move(older.numbers), std::swap(other, older.numbers), book->add({"Rye", {1}}); });
  CHECK(older.are_whole() && book.copy().orders.empty());
  // Only their neighbours and successors go into the space.
  declined([&] {
    std::vector<Numbers> lines;
    lines.push_back(std::move(older.numbers)), lines.push_back({7});
    book->last = std::move(lines.back());
    std::optional<holdfast::string> name(std::move(older.name));
    book->add({std::move(name.emplace("Larchmont")), {}});
  });
}

HOLDFAST_PURE static std::string read_note() { return name_of(4); }

static void what_was_not_taken_from_an_outer_container_is_not_refused() {
  const Shared<Book> book;
  const auto allows = [&](auto move) {
    Numbers older{1, 2, 3};
    declined([&] { move(older); });
    atomically([&] {
      Numbers outer{1, 2, 3};
      declined([&] { move(outer); });
    });
  };
  const auto allows_after = [&](auto overwrite) {
    allows([&](Numbers &from) {
      Numbers work = std::move(from);
      from = work, overwrite(work), work.push_back(5), book->last = std::move(work);
    });
  };
  allows_after([](Numbers &work) { work = {4}; });
  allows_after([](Numbers &work) { work = Numbers(); });
  allows_after([&](Numbers &work) { work = book->last; });
  allows([&](Numbers &from) { book->set_last({from.begin(), from.end()}), book->set_last(Numbers(from)), book->set_note(read_note()); });
  // The spare room of `notes` keeps the address that the pure function is given next.
  std::vector<std::string> notes;
  for (int nth = 0; nth < 20; ++nth) notes.clear(), declined([&] { book->note = read_note(), notes.push_back(name_of(4)); });
  holdfast::set<int> zones{1};
  holdfast::list<int> stops{2};
  declined([&] {
    holdfast::set<int> own_zones{1};
    holdfast::list<int> own_stops{3};
    own_zones.merge(zones), own_stops.splice(own_stops.end(), stops, stops.end(), stops.end());
    book->zones = std::move(own_zones), book->stops = std::move(own_stops);
  });
  allows([&](const Numbers &from) { book->routes.emplace(1, std::move(from)); });
  allows([&](Numbers &from) {
    try {
      throw Order{"Rye", from};
    } catch (Order &order) {
      book->add(std::move(order));
    }
  });
  CHECK(is_refused("neither place", [&] {
    try {
      throw Order{"Rye", {}};
    } catch (Order &order) {
      book->add(std::move(order));
      throw;
    }
  }));
}

// Its stack lies below the heap, as a thread's often does.
static void in_thread_with_low_stack(void *(*work)(void *)) {
  alignas(4096) static char stack[8 * MIB];
  pthread_attr_t attributes;
  pthread_t thread;
  CHECK(pthread_attr_init(&attributes) == 0 && pthread_attr_setstack(&attributes, stack, sizeof stack) == 0);
  CHECK(pthread_create(&thread, &attributes, work, nullptr) == 0 && pthread_join(thread, nullptr) == 0);
}

static void a_source_whose_memory_was_released_has_not_outlived_its_section() {
  in_thread_with_low_stack([](void *) -> void * {
    const Shared<Book> book;
    const auto plan = [&] {
      book->last = std::move(std::vector<Numbers>(2, {1, 2}).back());
      for (int nth = 0; nth < 12; ++nth) book->last.push_back(std::vector<char>(MIB)[book->last[0]]);
    };
    declined(plan);
    atomically([&] { declined(plan); });
    return nullptr;
  });
}

static void no_raw_pointer_to_a_dropped_block_is_saved() {
  const Shared<holdfast::vector<Job *>> filed;
  for (const std::size_t count : {1, 2, 300}) {
    CHECK(is_refused("has dropped that allocation", [&] {
      // So that it has a neighbour.
      if (count == 2) new (plain::shared) holdfast::list<int>(500);
      Job *jobs = nullptr;
      declined([&] { jobs = new (plain::shared) Job[count]; });
      filed->push_back(jobs + count - 1);
    }));
  }
  // Some of these ends are where a dropped block starts.
  atomically([&] {
    filed->reserve(200);
    for (int nth = 0; nth < 200; ++nth) {
      Job *const kept = new (plain::shared) Job[26];
      declined([&] { filed->push_back(new (plain::shared) Job[26]); });
      filed->push_back(kept + 26);
    }
  });
  atomically([&] {
    for (Job *const end : *filed) plain::deallocate(end - 26);
  });
}

static void a_local_pointer_that_was_removed_is_not_refused() {
  const Shared<std::pair<std::array<std::optional<long *>, 30>, holdfast::vector<long *>>> search;
  auto &best = search->first;
  auto &path = search->second;
  long local = 0;
  const auto older = std::make_unique<std::decay_t<decltype(best)>>();
  older->back() = &local;
  restarted([&] { best = *older, best.back().reset(), path.push_back(&local), path.pop_back(); });
  CHECK(is_refused("own memory", [&] { path.push_back(&local), declined([&] { path.pop_back(); }); }));
  CHECK(is_refused("own memory", [&] { path.push_back(&local), path.pop_back(), path.push_back(&local); }));
  CHECK(is_refused("own memory", [&] { best = *older, declined([&] { best.back().reset(); }); }));
}

static void a_local_container_frees_no_node_of_the_space() {
  using Stops = std::forward_list<long, holdfast::allocator<long>>;
  const Shared<Stops> shared;
  atomically([&] { *shared = {1, 2}; });
  CHECK(is_refused("cannot move nodes", [&] {
    Stops local;
    declined([&] { local.splice_after(local.before_begin(), *shared, shared->before_begin()); });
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
  restarted([&] { move_nodes(), declined([&] { maps->second.clear(); }); });
  CHECK(maps.copy().second.size() == 6);
  CHECK(is_refused("left an inner section", [&] {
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
  atomically([&] { declined([&] { CHECK(!jobs.pop() && !jobs.remove(1, 1) && !prices.remove(1)); }); });
  CHECK(is_refused("a Map or a Queue", [&] { jobs.push(1, 1), declined([&] { jobs.pop(); }); }));
  CHECK(is_refused("a Map or a Queue", [&] { prices.insert(1, 1), declined([&] { prices.remove(1); }); }));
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

MAIN(CASE(no_exception_leaves_a_block_with_two_owners_or_none), CASE(no_raw_pointer_to_a_dropped_block_is_saved),
     CASE(a_local_container_frees_no_node_of_the_space), CASE(no_exception_leaves_moved_elements_in_neither_place),
     CASE(an_inner_exception_is_no_reason_to_refuse_what_is_over), CASE(an_inner_section_gets_its_mode_or_is_refused),
     CASE(a_local_pointer_that_was_removed_is_not_refused), CASE(no_other_container_moves_nodes_across_in_silence),
     CASE(what_was_not_taken_from_an_outer_container_is_not_refused), CASE(a_source_whose_memory_was_released_has_not_outlived_its_section))
