// Pairs of types that differ only in a template's argument. Stores the first, unless an earlier run has, and opens it as both.
#include <holdfast.hpp>
#include <iostream>
#include <queue>
#include <random>
#include <set>
#include <unordered_set>

namespace {
struct Job {
  long due, cost;
  HOLDFAST_FIELDS(Job, due, cost);
};
enum class Way { up, down };
enum Side { left, right };
long due_of(const Job &job) { return job.due; }
long cost_of(const Job &job) { return job.cost; }

template <class Number, auto How>
struct By {
  bool operator()(const Job &, const Job &) const { return false; }
  std::size_t operator()(const Job &) const { return 0; }
  struct Nested : Job {};
};

template <class T>
const char *opens(holdfast::Space &space, const std::string &name) {
  try {
    space.run([&](holdfast::Section &section) { section.root<holdfast::Ptr<T>>(name.c_str()); });
    return "opens";
  } catch (const holdfast::Invalid &error) {
    if (std::string(error.what()).find("another template argument") == std::string::npos) throw;
    return "refused";
  }
}

int roots = 0;

template <class Stored, class Changed>
void compare(holdfast::Space &space) {
  const std::string name = std::to_string(roots++);
  space.run([&](holdfast::Section &section) {
    if (!section.root<holdfast::Ptr<Stored>>(name.c_str())) section.set_root(name.c_str(), section.make(holdfast::Ptr<Stored>{}));
  });
  std::cout << opens<Stored>(space, name) << ' ' << opens<Changed>(space, name) << ';';
}

template <class Number, auto How>
using Set = std::set<Job, By<Number, How>>;
template <bool IsUp>
using Heap = std::priority_queue<Job, std::vector<Job>, typename By<Job, IsUp>::Nested>;
template <unsigned long Seed>
using Table = std::unordered_set<Job, By<std::string, Seed>>;
}  // namespace

int main(int, char **words) {
  holdfast::Space space(words[1]);
  compare<Set<unsigned long, 1>, Set<long, 1>>(space);
  compare<Set<short, 1>, Set<short, -1>>(space);
  compare<Set<long long, 'a'>, Set<long long, 'b'>>(space);
  compare<Set<int, Way::up>, Set<int, Way::down>>(space);
  compare<Set<unsigned, left>, Set<unsigned, right>>(space);
  compare<Set<const Job *, &Job::due>, Set<const Job *, &Job::cost>>(space);
  compare<Set<double, due_of>, Set<double, cost_of>>(space);
  compare<Heap<true>, Heap<false>>(space);
  compare<Table<7>, Table<8>>(space);
  compare<std::discard_block_engine<std::mt19937_64, 9, 3>, std::discard_block_engine<std::mt19937_64, 9, 4>>(space);
  compare<std::uniform_int_distribution<int>, std::uniform_int_distribution<unsigned>>(space);
  return static_cast<int>(due_of({}) + cost_of({}));
}
