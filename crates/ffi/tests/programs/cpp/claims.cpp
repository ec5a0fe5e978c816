// Claims, a lock and a barrier against local models, on seeded random operations. Each operation is one function of the C interface.
#include <holdfast/collections.hpp>
#include <holdfast/plain.hpp>
#include <holdfast/sync.hpp>
#include <random>
#include <set>

#include "check.hpp"

namespace plain = holdfast::plain;
using namespace std::chrono_literals;

template <class Body>
static bool lapses(Body body) {
  try {
    plain::atomically(body);
    return false;
  } catch (const holdfast::Lapsed &) {
    return true;
  }
}

static void claims_agree_with_a_model() {
  plain::use(ours());
  const auto jobs = plain::atomically([] { return holdfast::Queue<std::uint64_t>::create(); });
  std::mt19937 random(1);
  std::multiset<std::uint64_t> waiting;
  std::vector<holdfast::Claim<std::uint64_t>> claims;
  std::set<std::size_t> held;
  for (int step = 0; step < 300; ++step) {
    const unsigned kind = random() % 6;
    if (kind == 0) {
      const std::uint64_t job = random() % 100;
      plain::atomically([=] { jobs.push(job, job); });
      waiting.insert(job);
    } else if (kind < 3 || claims.empty()) {
      const auto claim = plain::atomically([=] { return jobs.claim(); });
      CHECK(claim.has_value() == !waiting.empty());
      if (!claim) continue;
      CHECK(claim->value == *waiting.begin());
      waiting.erase(waiting.begin());
      held.insert(claims.size());
      claims.push_back(*claim);
    } else {
      const std::size_t nth = claims.size() - 1 - random() % std::min<std::size_t>(claims.size(), 5);
      const auto claim = claims[nth];
      CHECK(lapses([=] { kind == 3 ? jobs.validate(claim) : kind == 4 ? jobs.complete(claim) : jobs.release(claim); }) == !held.count(nth));
      if (kind > 3 && held.erase(nth) && kind == 5) waiting.insert(claim.value);
    }
    CHECK(plain::atomically([=] { return jobs.entries().size(); }) == waiting.size());
    CHECK(plain::atomically([=] { return jobs.claimed().size(); }) == held.size());
  }
  CHECK(claims.size() > 30);
}

static void a_lock_and_a_barrier_agree_with_a_model() {
  plain::use(ours());
  const auto lock = plain::atomically([] { return holdfast::Lock::create(); });
  const auto barrier = plain::atomically([] { return holdfast::Barrier::create(3); });
  const auto acquire = [=] { return plain::atomically([=] { return lock.acquire(); }); };
  const auto join = [=] { return plain::atomically([=] { return barrier.join(); }).value(); };
  std::vector tokens{acquire().value()};
  const std::array members{join(), join(), join()};
  std::mt19937 random(1);
  std::set<unsigned> arrived;
  std::uint64_t round = 0;
  bool is_held = true;
  for (int step = 0; step < 150; ++step) {
    if (random() % 2) {
      const auto token = acquire();
      CHECK(token.has_value() == !is_held);
      if (token) tokens.push_back(*token);
      is_held = true;
    } else {
      const std::size_t age = random() % std::min<std::size_t>(tokens.size(), 2);
      const bool is_valid = is_held && age == 0;
      CHECK(lapses([=, token = tokens.rbegin()[age]] { lock.release(token); }) == !is_valid);
      is_held &= !is_valid;
    }
    const unsigned nth = random() % 3;
    const auto member = members[nth];
    if (arrived.insert(nth).second) plain::atomically([=] { barrier.arrive(member, round); });
    CHECK(plain::atomically([=] { return barrier.wait(member, round, 0s); }) == (arrived.size() == 3));
    if (arrived.size() == 3) arrived.clear(), ++round;
  }
  CHECK(round > 10 && tokens.size() > 10);
}

MAIN(CASE(claims_agree_with_a_model), CASE(a_lock_and_a_barrier_agree_with_a_model))
