// A pickup-and-delivery solver. Threads book orders, give the most urgent to the truck that serves it most cheaply, and
// then move shipments to better trucks. docs/guides/porting.md compares its two versions.
#include <algorithm>
#include <cstdio>
#include <deque>
#include <holdfast/containers.hpp>
#include <limits>
#include <map>
#include <mutex>
#include <optional>
#include <queue>
#include <random>
#include <set>
#include <stdexcept>
#include <string>
#include <thread>
#include <unordered_map>
#include <vector>

constexpr int towns_in_a_row = 16, town_count = towns_in_a_row * towns_in_a_row;
constexpr int truck_count = 40, thread_count = 4, reviews_per_shipment = 2;
constexpr long unreachable = std::numeric_limits<long>::max() / 4;

// ---- The input ----

// A grid of towns with some highways, and the shortest distances between them.
class Roads {
 public:
  Roads() : roads_from_(town_count) {
    std::minstd_rand random(1);
    for (int town = 0; town < town_count; ++town) {
      if ((town + 1) % towns_in_a_row != 0) connect(town, town + 1, 10 + random() % 30);
      if (town + towns_in_a_row < town_count) connect(town, town + towns_in_a_row, 10 + random() % 30);
      if (town % 9 == 0) connect(town, random() % town_count, 90);
    }
    for (int town = 0; town < town_count; ++town) miles_.push_back(search_from(town));
  }

  long miles(int from, int to) const { return miles_[from][to]; }

 private:
  struct Road {
    int to;
    long miles;
  };

  void connect(int one, int other, long miles) {
    roads_from_[one].push_back({other, miles});
    roads_from_[other].push_back({one, miles});
  }

  std::vector<long> search_from(int start) const {
    using Visit = std::pair<long, int>;
    std::vector<long> best(town_count, unreachable);
    std::priority_queue<Visit, std::vector<Visit>, std::greater<>> open;
    for (open.push({0, start}); !open.empty();) {
      const auto [miles, town] = open.top();
      open.pop();
      if (best[town] != unreachable) continue;
      best[town] = miles;
      for (const Road &road : roads_from_[town]) open.push({miles + road.miles, road.to});
    }
    return best;
  }

  std::vector<std::vector<Road>> roads_from_;
  std::vector<std::vector<long>> miles_;
};

const Roads roads;

struct Shipment {
  int id;
  holdfast::string customer;
  int from, to, kilos, due;
  int truck = -1;
  int reviews = 0;
};

Shipment read_order(int id) {
  static const char *const customers[] = {"Acme", "Hudson Valley Orchards", "Larchmont Timber and Tile", "Rye Mills"};
  std::mt19937 random(id);
  const auto below = [&](int limit) { return static_cast<int>(random() % limit); };
  return {id, customers[below(1 + below(4))], below(town_count), below(town_count), 100 + below(9000), below(1000)};
}

// ---- Routes ----

struct Stop {
  int shipment, town;
  int kilos;  // Loaded, or unloaded if negative.
};
using Route = holdfast::vector<Stop>;

struct Truck {
  holdfast::string name;
  int depot, capacity;
  Route route = {};
  long miles = 0;
  // Counts the changes to the route.
  long version = 0;
};
using Fleet = holdfast::vector<Truck>;

constexpr std::size_t longest_route = 24;

long miles_of(const Route &route, int depot) {
  long miles = 0;
  int town = depot;
  for (const Stop &stop : route) {
    miles += roads.miles(town, stop.town);
    town = stop.town;
  }
  return miles + roads.miles(town, depot);
}

bool fits(const Route &route, int capacity) {
  int load = 0;
  for (const Stop &stop : route) {
    load += stop.kilos;
    if (load < 0 || load > capacity) return false;
  }
  return route.size() <= longest_route;
}

Route without(Route route, int shipment) {
  const auto is_its = [=](const Stop &stop) { return stop.shipment == shipment; };
  route.erase(std::remove_if(route.begin(), route.end(), is_its), route.end());
  return route;
}

// A truck's route with one more shipment. It holds while the truck has this version.
struct Offer {
  int truck;
  long version, extra_miles;
  Route route;
};

std::optional<Offer> best_offer(const Fleet &fleet, const Shipment &shipment) {
  std::optional<Offer> best;
  for (int number = 0; number < truck_count; ++number) {
    const Truck &truck = fleet[number];
    const Route others = without(truck.route, shipment.id);
    const long miles = miles_of(others, truck.depot);
    Route route;
    for (std::size_t pickup = 0; pickup <= others.size(); ++pickup) {
      for (std::size_t delivery = pickup; delivery <= others.size(); ++delivery) {
        route = others;
        route.insert(route.begin() + delivery, {shipment.id, shipment.to, -shipment.kilos});
        route.insert(route.begin() + pickup, {shipment.id, shipment.from, shipment.kilos});
        if (!fits(route, truck.capacity)) continue;
        const long extra_miles = miles_of(route, truck.depot) - miles;
        if (!best || extra_miles < best->extra_miles) best = Offer{number, truck.version, extra_miles, route};
      }
    }
  }
  return best;
}

// ---- What the threads share ----

struct Account {
  long kilos = 0;
  holdfast::set<int> shipments;
};

struct Plan {
  using Deadline = std::pair<int, int>;  // When a shipment is due, and its id.

  Fleet fleet;
  holdfast::unordered_map<int, Shipment> shipments;
  holdfast::map<holdfast::string, Account> accounts;
  holdfast::priority_queue<Deadline, holdfast::vector<Deadline>, std::greater<>> waiting;
  holdfast::deque<int> to_review;
  // Threads are searching for these. One that has nothing else to do helps, so a slow thread holds nobody up.
  holdfast::set<int> in_hand;
  holdfast::vector<int> declined;
  long miles = 0;
};

// What a thread needs in order to search by itself.
struct Task {
  Shipment shipment;
  Fleet fleet;
};

class Dispatcher {
 public:
  explicit Dispatcher(int order_count) {
    for (int number = 0; number < truck_count; ++number) {
      plan_.fleet.push_back({"tractor and trailer " + std::to_string(number), number * 37 % town_count, 6000 + number % 4 * 1000});
    }
    for (int id = 0; id < order_count; ++id) book(read_order(id));
  }

  // Does nothing if the order is known.
  void book(const Shipment &order) {
    if (!plan_.shipments.try_emplace(order.id, order).second) return;
    plan_.waiting.push({order.due, order.id});
    Account &account = plan_.accounts[order.customer];
    account.kilos += order.kilos;
    account.shipments.insert(order.id);
  }

  std::optional<Task> take_task() {
    std::unique_lock lock(mutex_);
    auto task = holdfast::plain::atomically([&]() -> std::optional<Task> {
      const std::optional<int> id = next_shipment();
      if (!id) return std::nullopt;
      plan_.in_hand.insert(*id);
      return Task{plan_.shipments.at(*id), {}};
    });
    lock.unlock();
    if (task) task->fleet = holdfast::plain::atomically([&] { return plan_.fleet; }, holdfast::Mode::read_only);
    return task;
  }

  void finish_task(const Shipment &seen, std::optional<Offer> offer) {
    const std::lock_guard lock(mutex_);
    holdfast::plain::atomically([&] {
      Shipment &shipment = plan_.shipments.at(seen.id);
      if (shipment.reviews != seen.reviews || !plan_.in_hand.erase(seen.id)) return;
      if (offer && offer->version != plan_.fleet[offer->truck].version) return plan_.waiting.push({seen.due, seen.id});
      if (offer) assign(shipment, std::move(*offer));
      if (shipment.truck < 0) plan_.declined.push_back(seen.id);
      else if (shipment.reviews++ < reviews_per_shipment) plan_.to_review.push_back(seen.id);
    });
  }

  Plan copy_of_plan() const {
    return holdfast::plain::atomically([&] { return plan_; }, holdfast::Mode::read_only);
  }

 private:
  std::optional<int> next_shipment() {
    std::optional<int> id;
    if (!plan_.waiting.empty()) {
      id = plan_.waiting.top().second;
      plan_.waiting.pop();
    } else if (!plan_.to_review.empty()) {
      id = plan_.to_review.front();
      plan_.to_review.pop_front();
    } else if (!plan_.in_hand.empty()) {
      id = *plan_.in_hand.begin();
    }
    return id;
  }

  void assign(Shipment &shipment, Offer offer) {
    if (shipment.truck >= 0) reroute(shipment.truck, without(plan_.fleet[shipment.truck].route, shipment.id));
    reroute(offer.truck, std::move(offer.route));
    shipment.truck = offer.truck;
  }

  void reroute(int number, Route route) {
    Truck &truck = plan_.fleet[number];
    const long miles = miles_of(route, truck.depot);
    plan_.miles += miles - truck.miles;
    truck.miles = miles;
    truck.route = std::move(route);
    ++truck.version;
  }

  static inline std::mutex mutex_;
  Plan plan_;
  HOLDFAST_FIELDS(Dispatcher, plan_);
};

// ---- Solving, and checking the result ----

template <class Work>
void in_threads(Work work) {
  std::vector<std::thread> threads;
  for (int nth = 0; nth < thread_count; ++nth) threads.emplace_back(work, nth);
  for (std::thread &thread : threads) thread.join();
}

void solve(Dispatcher &dispatcher) {
  in_threads([&](int nth) {
    for (int done = 1; const std::optional<Task> task = dispatcher.take_task(); ++done) {
      dispatcher.finish_task(task->shipment, best_offer(task->fleet, task->shipment));
      if (done % 25 == 0) std::fprintf(stderr, "thread %d has done %d searches\n", nth, done);
    }
  });
}

void require(bool is_so, const std::string &what) {
  if (!is_so) throw std::logic_error("the plan is wrong about " + what);
}

void audit(const Plan &plan, int order_count) {
  long miles = 0;
  std::map<int, std::vector<int>> towns_of;
  for (int number = 0; number < truck_count; ++number) {
    const Truck &truck = plan.fleet[number];
    require(fits(truck.route, truck.capacity), "the load of " + truck.name);
    miles += miles_of(truck.route, truck.depot);
    for (const Stop &stop : truck.route) {
      require(plan.shipments.at(stop.shipment).truck == number, "a stop of " + truck.name);
      towns_of[stop.shipment].push_back(stop.town);
    }
  }
  require(miles == plan.miles, "its miles");
  require(towns_of.size() + plan.declined.size() == plan.shipments.size(), "what was declined");

  std::map<std::string, long> kilos_of;
  for (int id = 0; id < order_count; ++id) {
    const Shipment order = read_order(id), &shipment = plan.shipments.at(id);
    kilos_of[order.customer] += order.kilos;
    require(shipment.customer == order.customer && plan.accounts.at(order.customer).shipments.count(id), "a customer");
    if (std::count(plan.declined.begin(), plan.declined.end(), id) == 1) continue;
    require(towns_of[id] == std::vector{order.from, order.to}, "the stops of order " + std::to_string(id));
    require(shipment.reviews == 1 + reviews_per_shipment, "the reviews of order " + std::to_string(id));
  }
  for (const auto &[customer, account] : plan.accounts) require(account.kilos == kilos_of[customer], customer);
}

int main(int argc, char **argv) try {
  const int order_count = argc > 1 ? std::stoi(argv[1]) : 400;
  const char *const given = argc > 2 ? argv[2] : std::getenv("HOLDFAST_CLUSTER");  // `holdfast run` sets it.
  const holdfast::Space space(given ? given : "holdfast-local/program.toml");
  holdfast::plain::use(space);
  Dispatcher &dispatcher = *holdfast::plain::root_or_load<Dispatcher>("dispatcher", order_count);
  solve(dispatcher);

  const Plan plan = dispatcher.copy_of_plan();
  audit(plan, order_count);
  for (const auto &[customer, account] : plan.accounts) {
    std::printf("%s: %zu shipments, %ld kg\n", customer.c_str(), account.shipments.size(), account.kilos);
  }
  std::printf("%zu declined\n%ld miles\n", plan.declined.size(), plan.miles);
} catch (const std::exception &error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
