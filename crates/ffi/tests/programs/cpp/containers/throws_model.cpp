// Random sections that throw, nest and restart, against the same steps on local containers. The model undoes by assigning a copy.
#include <random>

#include "common.hpp"

// ---- The data ----

struct Job {
  long id;
};

struct Depot {
  holdfast::vector<long> loads;
  holdfast::map<long, holdfast::string> names;
  holdfast::deque<std::unique_ptr<Job>> jobs;
  std::int64_t bookings;

  static std::unique_ptr<Job> make(long id) { return std::unique_ptr<Job>(new (plain::shared) Job{id}); }
  void book() { plain::add(&bookings, 1); }
};

struct ModelDepot {
  std::vector<long> loads;
  std::map<long, std::string> names;
  std::deque<std::optional<Job>> jobs;
  std::int64_t bookings = 0;

  static std::optional<Job> make(long id) { return Job{id}; }
  void book() { ++bookings; }
};

template <class AnyDepot>
struct Worker {
  std::deque<long> todo;
  std::vector<std::string> notes;
  std::map<long, long> tolls;
  std::vector<decltype(AnyDepot::make(0))> in_hand;
  long sum = 0;
};

template <class AnyDepot>
static std::string describe(const AnyDepot &depot, const Worker<AnyDepot> &worker) {
  std::string text;
  const auto number = [&](long value) { text += std::to_string(value) + ' '; };
  for (const long load : depot.loads) number(load);
  for (const auto &[key, name] : depot.names) number(key), text.append(name.begin(), name.end());
  for (const auto &job : depot.jobs) number(job->id);
  number(depot.bookings), text += '|';
  for (const long load : worker.todo) number(load);
  for (const std::string &note : worker.notes) text += note + ',';
  for (const auto &[key, toll] : worker.tolls) number(key), number(toll);
  for (const auto &job : worker.in_hand) number(job->id);
  return number(worker.sum), text;
}

// ---- The exceptions ----

struct Empty {};
struct Detailed : std::runtime_error {
  Detailed(const std::string &what, std::vector<std::string> notes)
      : std::runtime_error(what), notes(std::move(notes)), cause(what + "!"), extra(std::make_shared<std::string>(what + "?")) {}
  std::vector<std::string> notes;
  std::out_of_range cause;
  std::shared_ptr<std::string> extra;
};

template <class AnyDepot>
[[noreturn]] static void throw_one(unsigned kind, const AnyDepot &depot, const Worker<AnyDepot> &worker) {
  const std::string state = describe(depot, worker);
  switch (kind % 8) {
    case 0: throw Empty();
    case 1: throw worker.sum;
    case 2: throw std::range_error(state);
    case 3: throw Detailed(state, worker.notes);
    case 4: throw state;
    case 5: throw new std::string(state);
    case 6: throw std::make_shared<std::string>(state);
    default: throw depot.loads.at(1000);
  }
}

// In a handler.
static std::string describe_exception() try {
  throw;
} catch (Empty) {
  return "empty";
} catch (long sum) {
  return std::to_string(sum);
} catch (const holdfast::Invalid &error) {
  return std::strstr(error.what(), "cannot be undone alone") ? "invalid" : error.what();
} catch (const Detailed &error) {
  std::string text = error.what() + *error.extra + error.cause.what();
  for (const std::string &note : error.notes) text += note;
  return text;
} catch (const std::exception &error) {
  return error.what();
} catch (const std::string &text) {
  return text;
} catch (std::string *text) {
  return *std::unique_ptr<std::string>(text);
} catch (const std::shared_ptr<std::string> &text) {
  return *text;
}

// ---- The steps ----

struct Step {
  enum Kind { local, shared, throwing, inner, caught_inner, rethrown_inner } kind;
  unsigned choice, number;
  std::vector<Step> steps;
};

static std::vector<Step> draw(std::mt19937 &dice, int depth) {
  std::vector<Step> steps(dice() % 6);
  for (Step &step : steps) {
    const unsigned lot = dice() % (depth < 2 ? 20 : 16);
    step.kind = lot < 7 ? Step::local : lot < 14 ? Step::shared : lot < 16 ? Step::throwing : lot < 18 ? Step::caught_inner : lot < 19 ? Step::inner : Step::rethrown_inner;
    step.choice = dice(), step.number = dice() % 50;
    if (step.kind >= Step::inner) step.steps = draw(dice, depth + 1);
  }
  return steps;
}

template <class AnyDepot>
static void change_worker(const Step &step, const AnyDepot &depot, Worker<AnyDepot> &worker) {
  switch (step.choice % 5) {
    case 0: return worker.todo.push_back(step.number);
    case 1: return worker.notes.push_back(name_of(step.number));
    case 2: worker.tolls[step.number % 7] += depot.loads.size(); return;
    case 3: worker.tolls.erase(step.number % 7); return;
    default: worker.sum += depot.names.count(step.number % 7) + 1;
  }
}

// Says whether it has changed the depot.
template <class AnyDepot>
static bool change_depot(const Step &step, AnyDepot &depot, Worker<AnyDepot> &worker) {
  switch (step.choice % 8) {
    case 0:
      if (worker.todo.empty()) return false;
      return depot.loads.push_back(worker.todo.front()), worker.todo.pop_front(), true;
    case 1:
      if (depot.loads.empty()) return false;
      return worker.sum += depot.loads.back(), depot.loads.pop_back(), true;
    case 2:
      if (worker.notes.empty()) return false;
      return depot.names[step.number % 7] = std::move(worker.notes.back()), worker.notes.pop_back(), true;
    case 3: return depot.jobs.push_back(depot.make(step.number)), true;
    case 4:
      if (depot.jobs.empty()) return false;
      return worker.in_hand.push_back(std::move(depot.jobs.front())), depot.jobs.pop_front(), true;
    case 5:
      if (worker.in_hand.empty()) return false;
      return depot.jobs.push_back(std::move(worker.in_hand.back())), worker.in_hand.pop_back(), true;
    case 6:
      if (worker.in_hand.empty()) return false;
      return worker.in_hand.pop_back(), true;
    default: return depot.book(), true;
  }
}

template <class AnyDepot>
struct Run {
  static constexpr bool is_model = std::is_same_v<AnyDepot, ModelDepot>;

  void take(const std::vector<Step> &steps) {
    for (const Step &step : steps) {
      if (step.kind == Step::local) change_worker(step, depot, worker);
      if (step.kind == Step::shared) changes += change_depot(step, depot, worker);
      if (step.kind == Step::throwing) throw_one(step.choice, depot, worker);
      if (step.kind >= Step::inner) nest(step);
    }
  }

  void nest(const Step &step) {
    const int changes_before = changes;
    const auto body = [&] { take(step.steps); };
    const auto inner = [&] { is_model ? body() : atomically(body); };
    if (step.kind == Step::inner) return inner();
    try {
      inner();
    } catch (...) {
      if (step.kind == Step::rethrown_inner) throw;
      worker.notes.push_back(describe_exception().substr(0, 40));
      is_invalid |= changes > changes_before;
    }
  }

  AnyDepot &depot;
  Worker<AnyDepot> &worker;
  int changes = 0;
  bool is_invalid = false;
};

static void sections_do_what_the_model_does() {
  int committed = 0, kept = 0, undone = 0, invalid = 0;
  for (unsigned seed = 1; seed <= 8; ++seed) {
    std::mt19937 dice(seed);
    const Shared<Depot> depot;
    Worker<Depot> worker;
    std::pair<ModelDepot, Worker<ModelDepot>> model;
    for (int turn = 0; turn < 100; ++turn) {
      const std::vector<Step> steps = draw(dice, 0);
      std::string wanted = "done", got = "done";

      const auto before = model;
      Run<ModelDepot> run{model.first, model.second};
      bool has_thrown = false;
      try {
        run.take(steps);
      } catch (...) {
        wanted = describe_exception(), has_thrown = true;
      }
      if (run.is_invalid) wanted = "invalid";
      if (run.is_invalid || (has_thrown && run.changes > 0)) model = before;
      ++(run.is_invalid ? invalid : !has_thrown ? committed : run.changes > 0 ? undone : kept);

      try {
        if (dice() % 2) restarts.force();
        atomically([&] { plain::undo_on_throw(), Run<Depot>{*depot, worker}.take(steps); });
      } catch (...) {
        got = describe_exception();
      }
      got += " / " + atomically([&] { return describe(*depot, worker); }, holdfast::Mode::read_only);
      wanted += " / " + describe(model.first, model.second);
      if (got != wanted) fprintf(stderr, "seed %u, turn %d:\n   got %s\nwanted %s\n", seed, turn, got.c_str(), wanted.c_str());
      CHECK(got == wanted);
    }
    atomically([&] { worker.in_hand.clear(); });
  }
  CHECK(std::min({committed, kept, undone, invalid}) >= 20);
}

MAIN(CASE(sections_do_what_the_model_does))
