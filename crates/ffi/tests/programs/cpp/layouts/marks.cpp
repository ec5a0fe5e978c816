// Pairs of types with the same sizes and offsets, whose bytes mean something else. It prints what is not as it should be.
//
//   store        sets a root of each pair's first type
//   plant FILE   does that with the layouts that `print` has printed, when it was built with an earlier release's headers
//   open         opens each root as its own type, and as the harmless variations of it
//   change       opens each as the second type
//   unseen       does that for the pairs which C++ cannot tell apart
//   record       records the layout of each root that asks for it, and prints its name
#include <fstream>
#include <holdfast.hpp>
#include <holdfast/containers.hpp>
#include <iostream>
#include <random>
#include <span>

struct Way {
  bool is_down;
};
template <auto>
struct Order : std::less<int> {};
template <int>
struct Hash : std::hash<int> {};
template <class, bool = true>
struct Defaulted : std::less<int> {};
struct Cheapest {
  struct First : std::less<int> {};
};
struct Dearest {
  struct First : std::greater<int> {};
};
inline constexpr auto is_later = [](int one, int other) { return one > other; };
inline constexpr auto is_earlier = [](int one, int other) { return one < other; };
constexpr auto is_local = [](int one, int other) { return one < other; };

template <class Less>
using Not = decltype(std::not_fn(Less{}));
template <class Less>
using Heap = holdfast::priority_queue<int, holdfast::vector<int>, std::remove_const_t<Less>>;

template <class, class>
struct Vehicle {
  long id, miles;
};
#define VEHICLE_FIELDS id, miles
#define LOAD load

namespace stored {
struct Trip {
  long from, to;
  volatile bool is_cancelled;
};
struct Flagged {
  long from, to;
  int late : 1;
};
struct Truck : Vehicle<int, int> {
  long load;
  HOLDFAST_FIELDS(Truck, Vehicle<int, int>::id, miles, load);
};
struct Van {
  long load;
  HOLDFAST_FIELDS(Van, LOAD);
};
struct Lorry : Vehicle<int, int> {
  long load;
  HOLDFAST_FIELDS(Lorry, VEHICLE_FIELDS, load);
};
struct Crew {
  int size;
  const Trip &trip;
  HOLDFAST_FIELDS(Crew, size, trip);
};
enum class State : char { lost = -1, waiting, done };
enum Colour { red, green };
enum Care { fragile = 1 << 8, cold = 1 << 9 };
enum class Right : unsigned long { sell = 1UL << 62 };
struct Job {
  long due;
  struct ByDue : std::less<> {};
};
struct Code : std::less<int> {};
struct Partly {
  long id, from, to;
  HOLDFAST_FIELDS(Partly, id);
};
struct Leg {
  int from, to;
};
}  // namespace stored

namespace changed {
struct Trip {
  long to, from;
  volatile bool is_cancelled;
};
struct Flagged {
  long to, from;
  int late : 1;
};
struct Truck {
  long id, load, miles;
};
struct Van {
  long miles;
};
struct Crew {
  int size;
  const Trip *trip;
};
enum class State : char { lost = -1, waiting, loaded, done };
enum Colour { green, red };
enum Care { fragile = 1 << 8, upright = 1 << 9, cold = 1 << 10 };
enum class Right : unsigned long { sell = 1UL << 40 };
struct Code : std::greater<int> {};
struct Partly {
  long id, to, from;
  HOLDFAST_FIELDS(Partly, id);
};
struct dearest {
  struct Code : std::greater<int> {};
};
struct alignas(8) Leg {
  int from, to;
};
}  // namespace changed

namespace harmless {
struct Lorry {
  long id, miles, load;
};
struct Crew {
  int size;
  const stored::Trip *trip;
};
enum class State : char { lost = -1, queued, done, paid };
struct Task {
  long due;
  struct ByDue : std::less<> {};
};
struct Cheapest {
  struct First : std::less<int> {};
};
}  // namespace harmless

std::optional<holdfast::Space> space;
std::string command;

template <class T>
void store(const char *name) {
  space->run([&](holdfast::Section &section) { section.set_root(name, section.make(holdfast::Ptr<T>{})); });
}

template <class T>
void expect(const char *name, bool opens) {
  const bool has_opened = space->run([&](holdfast::Section &section) { return bool(section.root_if<holdfast::Ptr<T>>(name)); });
  if (has_opened != opens) std::cout << name << (has_opened ? " opens\n" : " is refused\n");
}

template <class T>
void record_if_asked(const char *name) try {
  expect<T>(name, true);
} catch (const holdfast::Invalid &error) {
  if (!std::strstr(error.what(), "stored with no names. Call record_layout")) throw;
  space->run([&](holdfast::Section &section) { section.record_layout<holdfast::Ptr<T>>(name); });
  std::cout << name << '\n';
}

template <class Stored, class Changed, class Harmless = Stored>
void pair(const char *name) {
  if (command == "store") store<Stored>(name);
  if (command == "print") std::cout << name << ' ' << holdfast::LayoutWriter::json_of<holdfast::Ptr<Stored>>() << '\n';
  if (command == "open") expect<Stored>(name, true), expect<Harmless>(name, true);
  if (command == "record") record_if_asked<Stored>(name);
  if (command == "change") expect<Changed>(name, false);
}

template <class Stored, class Changed>
void unseen(const char *name) {
  if (command == "unseen") store<Stored>(name), expect<Changed>(name, false);
}

void plant(const char *path) {
  std::ifstream file(path);
  for (std::string name, json; file >> name && std::getline(file, json);) {
    store<void>(name.c_str());
    space->run([&](holdfast::Section &section) { hf_root_set_layout(section.handle(), name.c_str(), json.c_str()); });
  }
}

int main(int, char **words) {
  using holdfast::set;
  command = words[2];
  if (command != "print") space.emplace(words[1]);
  if (command == "plant") plant(words[3]);
  pair<stored::Trip, changed::Trip>("volatile");
  pair<stored::Flagged, changed::Flagged>("bit-field");
  pair<stored::Truck, changed::Truck>("comma");
  pair<stored::Van, changed::Van>("macro");
  pair<stored::State, changed::State, harmless::State>("enum-class");
  pair<stored::Colour, changed::Colour, unsigned>("enum");
  pair<__float128, long double>("quad");
  pair<long double, __float128>("long-double");
  pair<set<int, Order<false>>, set<int, Order<true>>>("set");
  pair<holdfast::map<int, int, Order<1>>, holdfast::map<int, int, Order<2>>>("map");
  pair<holdfast::unordered_set<int, Hash<1>>, holdfast::unordered_set<int, Hash<2>>>("hash");
  pair<std::set<int, Order<Way{false}>>, std::set<int, Order<Way{true}>>>("braces");
  pair<std::set<int, Not<std::less_equal<>>>, std::set<int, Not<std::greater_equal<>>>>("not_fn");
  pair<std::set<int, Defaulted<long>>, std::set<int, Defaulted<long, false>>>("default");
  pair<std::unordered_set<int, Hash<1>>, std::unordered_set<int, Hash<2>>>("std-hash");
  pair<set<int, Cheapest::First>, set<int, Dearest::First>, set<int, harmless::Cheapest::First>>("enclosed");
  pair<set<long>, set<long, std::less<unsigned>>, set<long, std::less<>>>("less");
  pair<set<stored::Job, stored::Job::ByDue>, set<stored::Job, std::less<>>, set<harmless::Task, harmless::Task::ByDue>>("renamed");
  pair<Heap<decltype(is_later)>, Heap<decltype(is_earlier)>>("lambda");
  pair<Heap<decltype(is_local)>, Heap<std::less<int>>>("local-lambda");
  pair<std::normal_distribution<double>, std::lognormal_distribution<double>>("distribution");
  // Release 0.2.0 could not set these.
  if (command == "print") return 0;
  if (command == "plant") command = "store";
  pair<stored::Care, changed::Care, unsigned>("flags");
  pair<stored::Right, changed::Right, unsigned long>("high-flags");
  pair<stored::Lorry, changed::Truck, harmless::Lorry>("list-macro");
  pair<stored::Crew, changed::Crew, harmless::Crew>("reference");
  pair<std::span<long, 4>, std::span<long, 8>, std::span<const long, 4>>("span");
  pair<std::tuple<double, stored::Leg, int>, std::tuple<double, changed::Leg, int>>("shifted");
  pair<std::tuple<stored::Leg, double>, std::tuple<double, stored::Leg>, std::tuple<changed::Leg, double>>("not-shifted");

  unseen<set<int, stored::Code>, set<int, changed::Code>>("code");
  unseen<set<int, stored::Code>, set<int, changed::dearest::Code>>("scope");
  unseen<stored::Partly, changed::Partly>("unlisted");
}
