// plain::snapshot_read.
#include <random>
#include <thread>

#include "common.hpp"

using namespace std::chrono_literals;
using plain::snapshot_read;

struct Roads {
  long weight;
  char apart[120];
  long assigned;
};

static int tries;
HOLDFAST_PURE static void feed(long *weight, long value) {
  if (++tries == 1) std::thread(poke, reinterpret_cast<hf_addr>(weight), value).join();
}

static void what_it_reads_restarts_nothing() {
  const Shared<Roads> roads;
  const auto dispatch = [&](auto read) {
    tries = 0;
    return atomically([&] {
      const long seen = read([&] { return roads->weight; });
      feed(&roads->weight, seen + 1);
      return roads->assigned = seen;
    });
  };
  CHECK(dispatch([](auto body) { return snapshot_read(body); }) == 0 && tries == 1);
  CHECK(dispatch([](auto body) { return atomically(body, holdfast::Mode::read_only); }) == 2 && tries == 2);
}

static void it_reads_the_state_that_it_asks_for() {
  const Shared<Roads> roads;
  const auto read = [&] { return roads->weight; };
  const holdfast::Snapshot early = ours().snapshot(200s);
  atomically([&] { roads->weight = 1; });
  restarted([&] {
    roads->weight = 2;
    CHECK(snapshot_read(read) == 1 && snapshot_read(read, early) == 0 && read() == 2);
    CHECK(snapshot_read([&] { return 10 * snapshot_read(read, early) + atomically(read); }) == 1);
  });
  atomically([&] { CHECK(read() == 0 && read() == 0 && snapshot_read(read) == 2 && read() == 0); }, early);
  CHECK(snapshot_read(read) == 2);
}

static void its_failures_undo_the_whole_section() {
  const Shared<Roads> roads;
  long local = 0;
  const auto write = [&] { ++roads->weight; };
  const auto read = [&] { return roads->weight; };
  CHECK(is_refused("read-only", [&] { local = ++roads->assigned, snapshot_read(write); }));
  THROWS(holdfast::Invalid, snapshot_read(write, holdfast::Mode::writing));
  const holdfast::Snapshot brief = ours().snapshot(50ms);
  std::this_thread::sleep_for(100ms);
  THROWS(holdfast::Expired, atomically([&] { local = ++roads->assigned, snapshot_read(read, brief); }));
  THROWS(holdfast::Invalid, plain::call(&*roads, [at = &*roads] { at->assigned = 1 + snapshot_read([=] { return at->weight; }); }));
  CHECK(local == 0 && roads.copy().assigned == 0 && roads.copy().weight == 0);
}

// Only a section that keeps its history gets the help that lets a slow reader commit.
static void one_that_loses_is_retried_and_not_begun_anew() {
  const Shared<Roads> roads;
  const auto sections_begun_by = [&](bool restarts) {
    const auto body = [&] { roads->assigned = snapshot_read([&] { return roads->weight + snapshot_read([&] { return roads->apart[70]; }); }); };
    const std::uint64_t before = ours().stats().sections;
    if (restarts) ::restarts.lost_reads = 6;
    atomically(body);
    return ours().stats().sections - before;
  };
  CHECK(sections_begun_by(true) == sections_begun_by(false));
}

// No change to what it has read could end the wait.
static void a_section_cannot_wait_for_what_it_has_read() {
  const Shared<Roads> roads;
  const auto wait = [&] { if (roads->weight == 0) plain::restart_on_change(); };
  alarm(120);
  CHECK(is_refused("restart_on_change", [&] { if (roads->assigned + snapshot_read([&] { return roads->weight; }) == 0) plain::restart_on_change(); }));
  CHECK(is_refused("restart_on_change", [&] { if (roads->assigned == 0) snapshot_read(wait); }));
  tries = 0;
  CHECK(atomically([&] {
    if (roads->weight == 0) feed(&roads->weight, 5), plain::restart_on_change();
    return snapshot_read([&] { return roads->weight; });
  }) == 5);
  alarm(0);
}

// The variable looks local, but its elements are the outer section's, in the space.
static void it_does_not_misread_a_container_that_was_moved_out() {
  const Shared<holdfast::vector<long>> stops;
  atomically([&] { *stops = {1, 2, 3}; });
  CHECK(is_refused("moved out of the space", [&] {
    auto taken = std::move(*stops);
    taken.push_back(4);
    CHECK(snapshot_read([&] { return taken[3]; }) == 4);
  }));
  restarted([&] {
    CHECK(holdfast::vector<long>(std::move(*stops)).size() == 3);
    CHECK(snapshot_read([&] { return stops->size(); }) == 3);
  });
}

// A snapshot read sees the last commit, and the rest of the section its own writes.
static void random_sections_agree_with_a_model() {
  using Words = std::array<long, 24>;
  const Shared<Words> shared;
  Words committed{};
  std::mt19937 dice(1);
  for (int turn = 0; turn < 200; ++turn) {
    const auto play = [seed = dice()](Words &words, std::vector<long> &seen, auto read_apart) {
      std::mt19937 lots(seed);
      for (int step = 0; step < 8; ++step) {
        const unsigned nth = lots() % words.size(), lot = lots() % 20;
        if (lot < 6) words[nth] = lots() % 1000;
        else if (lot < 10) seen.push_back(words[nth]);
        else if (lot < 16) read_apart([&](const Words &apart) { seen.push_back(apart[nth]); });
        else if (lot == 16) read_apart([&](const Words &apart) { throw apart[nth]; });
        else try {
          read_apart([&](const Words &apart) { throw apart[nth]; });
        } catch (long word) {
          seen.push_back(word);
        }
      }
    };
    Words next = committed;
    std::vector<long> wanted, got;
    try {
      play(next, wanted, [&](auto body) { body(committed); });
      committed = next;
    } catch (long word) {
      wanted = {word};
    }
    try {
      restarted([&] { plain::undo_on_throw(), play(*shared, got, [&](auto body) { snapshot_read([&] { body(*shared); }); }); });
    } catch (long word) {
      got = {word};
    }
    CHECK(got == wanted && shared.copy() == committed);
  }
}

MAIN(CASE(what_it_reads_restarts_nothing), CASE(it_reads_the_state_that_it_asks_for), CASE(its_failures_undo_the_whole_section),
     CASE(a_section_cannot_wait_for_what_it_has_read), CASE(it_does_not_misread_a_container_that_was_moved_out),
     CASE(one_that_loses_is_retried_and_not_begun_anew), CASE(random_sections_agree_with_a_model))
