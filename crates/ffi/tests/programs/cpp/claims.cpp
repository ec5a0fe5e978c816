// Claims, a lock and a barrier against local models, on seeded random operations with kills. Each operation is one function of the C interface.
#include <holdfast/collections.hpp>
#include <holdfast/plain.hpp>
#include <holdfast/sync.hpp>
#include <random>
#include <set>

#include "victim.hpp"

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
    if (step == 150) {
      // A program dies with a job, while it claims and releases another. They come back, and this one's claims stay.
      plain::atomically([=] { jobs.push(0, 0); });
      waiting.insert(0);
      auto *left = static_cast<holdfast::Claim<std::uint64_t> *>(shared_with_victim(sizeof claims[0]));
      kill_after(2 + random() % 10, [=](long nth) {
        const auto claim = plain::atomically([=] { return jobs.claim(); });
        if (nth == 0) *left = claim.value();
        if (nth > 0 && claim) plain::atomically([=] { jobs.release(*claim); });
      });
      const auto is_back = [=, count = held.size()] { return jobs.claimed().size() == count; };
      for (int waits = 0; !plain::atomically(is_back); usleep(50'000)) CHECK(++waits < 1200);
      CHECK(lapses([=, claim = *left] { jobs.complete(claim); }));
      claims.push_back(*left);
    }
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
  std::array members{join(), join(), join()};
  std::mt19937 random(1);
  std::set<unsigned> arrived;
  std::uint64_t round = 0;
  bool is_held = true;
  for (int step = 0; step < 150; ++step) {
    if (step == 75) {
      // A program dies with the lock, as the third member.
      CHECK(round > 5);
      if (is_held) plain::atomically([=, token = tokens.back()] { lock.release(token); });
      plain::atomically([=] { barrier.leave(members[2]); });
      const std::array survivors{join(), join()};
      auto *left = static_cast<holdfast::Lock::Token *>(shared_with_victim(sizeof tokens[0]));
      kill_after(2 + random() % 10, [=](long nth) {
        if (nth == 0) *left = acquire().value(), join();
        plain::atomically([=, token = *left] { lock.validate(token); });
      });
      CHECK(lapses([=] { barrier.wait(survivors[0], 0, 1min); }));
      tokens.push_back(*left);
      tokens.push_back(plain::atomically([=] { return lock.acquire(1min); }).value());
      CHECK(lapses([=, token = *left] { lock.validate(token); }));
      members = {join(), join(), join()};
      is_held = true, round = 0, arrived.clear();
    }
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
  CHECK(round > 5 && tokens.size() > 10);
}

MAIN(CASE(claims_agree_with_a_model), CASE(a_lock_and_a_barrier_agree_with_a_model))
