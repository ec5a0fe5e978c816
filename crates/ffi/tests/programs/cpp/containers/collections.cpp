// Map and Queue in sections with plain pointers.
#include <holdfast/collections.hpp>
#include <holdfast/sync.hpp>
#include <thread>

#include "common.hpp"

struct Shipment {
  holdfast::string name;
  std::uint64_t due;
};

struct Book {
  holdfast::Map<holdfast::string, Shipment *> by_name = by_name.create();
  holdfast::Queue<Shipment *> waiting = waiting.create();
  holdfast::ShardedQueue<int> done = done.create(4);
  long count = 0;

  void add(unsigned number) {
    Shipment *const shipment = new (plain::shared) Shipment{name_of(number), number};
    if (by_name.insert(shipment->name, shipment)) throw std::invalid_argument("booked twice");
    waiting.push(shipment->due, shipment);
    ++count;
  }

  ~Book() {
    for (const auto &[name, shipment] : by_name.entries()) delete shipment;
    by_name.destroy();
    waiting.destroy();
    done.destroy();
  }
};

static void they_commit_and_restart_with_the_section() {
  const Shared<Book> book;
  restarted([&] {
    for (unsigned number = 10; number < 200; ++number) book->add(number);
  });
  THROWS(std::invalid_argument, atomically([&] { book->add(5), book->add(10); }));
  CHECK(restarted([&] {
    Shipment *const cancelled = book->by_name.remove(name_of(10)).value(), *const rushed = book->by_name.get(name_of(99)).value();
    const bool were_there = book->waiting.remove(cancelled->due, cancelled) && book->waiting.reprioritize(rushed->due, rushed, 1);
    delete cancelled;
    return were_there && !book->waiting.remove(rushed->due, rushed) && !book->by_name.get("5");
  }));
  CHECK(restarted([&] { return book->waiting.pop()->second->name; }) == name_of(99));
  CHECK(atomically([&] { return book->waiting.peek()->first; }, holdfast::Mode::read_only) == 11);
  CHECK(restarted([&] { return book->waiting.entries(); }).size() == 188);
  CHECK(restarted([&] {
    const auto popped = book->waiting.pop_many(40);
    const bool are_right = popped.size() == 40 && popped.back().first == 50 && book->waiting.approximate_size() == 148;
    for (const auto &[due, shipment] : popped) book->waiting.push(due, shipment);
    return are_right;
  }));

  std::set<std::string> seen;
  int parts = 0;
  for (holdfast::Cursor cursor; !cursor.is_at_end(); ++parts) {
    CHECK(restarted([&] {
      const auto part = book->by_name.scan(cursor, 20);
      cursor = part.next;
      return std::all_of(part.entries.begin(), part.entries.end(), [&](const auto &entry) {
        return entry.first == entry.second->name && seen.insert(entry.first).second;
      });
    }));
  }
  CHECK(seen.size() == 189 && parts >= 7);
}

static void threads_wait_and_call() {
  const Shared<Book> shared;
  Book *const book = &*shared;
  std::vector<std::thread> threads;
  for (unsigned first = 0; first < 8; ++first) {
    threads.emplace_back([=] {
      for (unsigned number = first; number < 160; number += 8) plain::call(book, [=] { book->add(number); });
    });
  }
  for (int nth = 0; nth < 160; ++nth) {
    atomically([=] { book->done.push(0, book->waiting.pop(std::chrono::minutes(2)).value().second->due); });
  }
  for (std::thread &thread : threads) thread.join();
  auto done = atomically([=] { return book->done.entries(); });
  std::sort(done.begin(), done.end());
  for (int nth = 0; nth < 160; ++nth) CHECK(done.at(nth).second == nth);
  CHECK(done.size() == 160 && atomically([=] { return book->count == 160 && !book->waiting.pop(); }));
}

static void a_claimed_job_is_completed_once() {
  using namespace std::chrono_literals;
  const Shared<Book> shared;
  Book *const book = &*shared;
  atomically([=] { book->add(1), book->add(2); });
  const auto late = restarted([=] { return book->waiting.claim(0s, 50ms); }).value();
  const auto kept = plain::call(book, [=] { return book->waiting.claim(1min).value(); });
  const auto again = atomically([=] { return book->waiting.claim(1min); }).value();
  CHECK(kept.priority + again.priority == 3 && atomically([=] { return book->waiting.claimed().size(); }) == 2);
  THROWS(holdfast::Lapsed, atomically([=] { book->count = 9, book->waiting.complete(late); }));
  THROWS(holdfast::Lapsed, plain::call(book, [=] { book->count = 9, book->waiting.release(late); }));
  restarted([=] { book->waiting.complete(kept), book->waiting.release(again); });
  CHECK(atomically([=] { return book->count == 2 && book->waiting.claimed().empty() && book->waiting.pop()->second == again.value; }));
}

static void a_time_limit_that_is_past_is_still_a_limit() {
  using namespace std::chrono_literals;
  const Shared<Book> shared;
  Book *const book = &*shared;
  atomically([=] { book->add(1); });
  CHECK(atomically([=] { return book->waiting.claim(0s, -5ms); }).has_value());
  CHECK(atomically([=] { return book->waiting.pop(1min); }).has_value());
}

static void what_could_go_wrong_silently_is_refused() {
  struct Leg {
    int miles;
    Shipment *loads[3];
  };
  const Shared<Book> book;
  Shipment local{};
  const Leg leg{1, {nullptr, nullptr, &local}};
  CHECK(is_refused("own memory", [&] { book->by_name.insert("local", &local); }));
  CHECK(is_refused("own memory", [&] { book->waiting.push(1, new Shipment); }));
  CHECK(is_refused("own memory", [&] { holdfast::Queue<Leg>::create().push(1, leg); }));
  CHECK(is_refused("own memory", [&] { holdfast::Map<Shipment *, int>::create().insert(&local, 1); }));
  CHECK(is_refused("names no Queue", [&] { holdfast::Queue<int>().pop(); }));
  CHECK(is_refused("1024 at most", [&] { book->by_name.get(std::string(1025, 'x')); }));
  CHECK(is_refused("cannot be undone alone", [&] { THROWS(int, atomically([&] { book->done.push(1, 1), throw 1; })); }));
  atomically([&] { THROWS(int, atomically([&] { book->done.peek(), throw 1; })); });
  CHECK(atomically([&] { return book->by_name.entries().empty() && !book->waiting.peek() && !book->done.peek() && book->count == 0; }));
}

struct Depot {
  holdfast::Queue<long> jobs = jobs.create();
  long trucks = 0;
};

static void a_lookup_runs_no_default_value_of_a_field() {
  plain::use(ours());
  const auto depots = atomically([] { return holdfast::Map<long, Depot>::create(); });
  const auto idle = atomically([] { return holdfast::Queue<Depot>::create(); });
  const Depot depot{holdfast::Queue<long>(), 7};
  const auto row = ours().run([](holdfast::Section &section) { return holdfast::Array<Depot>::create(section, 1); });
  atomically([&] {
    depots.insert(1, depot);
    for (int nth = 0; nth < 5; ++nth) idle.push(1, depot);
  });
  // Here a default value could create nothing, and would throw or end the program.
  CHECK(atomically([&] { return depots.get(1)->trucks + depots.entries()[0].second.trucks + idle.peek()->second.trucks; }, holdfast::Mode::read_only) == 21);
  CHECK(idle.call_pop(ours())->second.trucks + idle.call_claim(ours())->value.trucks == 14);
  CHECK(ours().run([&](holdfast::Section &in) { return idle.pop(in)->second.trucks + idle.claim(in)->value.trucks + row.get(in, 0).trucks; }) == 14);
}

struct Desk {
  holdfast::Claim<std::uint64_t> job;
  holdfast::Lock::Token token;
  holdfast::Barrier::Member member;
  HOLDFAST_FIELDS(Desk, job, token, member);
};

// In C++17 too.
static void a_root_may_hold_a_claim_a_token_and_a_member() {
  plain::use(ours());
  CHECK(plain::root_or_create<Desk>("desk") == plain::root_or_create<Desk>("desk"));
}

MAIN(CASE(they_commit_and_restart_with_the_section), CASE(threads_wait_and_call), CASE(a_claimed_job_is_completed_once),
     CASE(a_time_limit_that_is_past_is_still_a_limit), CASE(what_could_go_wrong_silently_is_refused), CASE(a_lookup_runs_no_default_value_of_a_field),
     CASE(a_root_may_hold_a_claim_a_token_and_a_member))
