// Plain sections among what else a solver's process has: locks, shared pointers and MPI. Build with -g.
#include <malloc.h>
#include <strings.h>
#include <sys/mman.h>

#include <atomic>
#include <fstream>
#include <functional>
#include <holdfast/ordered_map.hpp>
#include <iostream>
#include <mutex>
#include <random>
#include <thread>

#include "common.hpp"

// What the command at the end of a message prints.
static std::string lines_named_by(const std::string &message) {
  FILE *const pipe = popen(message.substr(message.find("addr2line")).c_str(), "r");
  std::string lines;
  for (int letter; (letter = fgetc(pipe)) != EOF;) lines += letter;
  CHECK(pclose(pipe) == 0);
  return lines;
}

static void what_cannot_be_undone_throws_with_its_place() {
  const Shared<long> count;
  std::vector<long> local;
  // The compiler cannot see through a std::function, and so does not warn.
  const auto refuses = [&](const char *cause, int line, const std::function<void()> &deed) {
    std::string message;
    try {
      restarted([&] { local.push_back(++*count), deed(); });
    } catch (const holdfast::Invalid &error) {
      message = error.what();
    }
    CHECK(message.find(cause) != message.npos && local.empty() && count.copy() == 0);
    CHECK(lines_named_by(message).find("surroundings.cpp:" + std::to_string(line)) != message.npos);
  };
  std::mutex mutex;
  const auto older = std::make_shared<long>(1);
  std::vector<std::shared_ptr<long>> copies;
  refuses("pthread_mutex_lock", __LINE__, [&] { const std::lock_guard held(mutex); local.push_back(0); });
  refuses("an atomic write", __LINE__, [&] { copies.push_back(older), local.push_back(0); });
  refuses("current_exception", __LINE__, [&] { local.push_back(!std::current_exception()); });
  refuses("fopen", __LINE__, [&] { atomically([&] { local.push_back(0); }), local.push_back(!fopen("missing", "r")); });
  refuses("an atomic read", __LINE__, [&] { local.push_back(__atomic_load_n(&*count, __ATOMIC_ACQUIRE)); });
  refuses("read the space by a function", __LINE__, [&] { local.push_back(strcasecmp(reinterpret_cast<char *>(&*count), "Rye")); });
  CHECK(mutex.try_lock() && older.use_count() == 1 && copies.empty());
  mutex.unlock();

  const std::function<void()> lock = [&] { const std::lock_guard held(mutex); };
  THROWS(holdfast::Invalid, plain::call(&*count, [at = &*count, deed = &lock] { ++*at, (*deed)(); }));
  CHECK(atomically([&] { return ++*count; }) == 1);
}

static void *map_at(hf_addr wanted) {
  void *const segment = mmap(reinterpret_cast<void *>(wanted), MIB, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS | MAP_FIXED_NOREPLACE, -1, 0);
  CHECK(segment == reinterpret_cast<void *>(wanted));
  return segment;
}

// Open MPI's `mpirun` has each rank map a segment near 0x2b0000000000. This case must come before the first `plain::use`.
static void memory_beyond_the_spaces_end_is_local() {
  const hf_addr end = HF_SPACE_BASE + hf_space_bytes(space);
  void *const before = map_at(0x2b0ef0000000);
  CHECK((new (before) holdfast::vector<long>(3))->size() == 3);
  const Shared<void *> pointer;
  const Shared<holdfast::vector<long>> ranks;
  for (void *const segment : {before, map_at(0x2b0ff0000000), map_at(end)}) {
    auto *const local = new (static_cast<char *>(segment) + 64) holdfast::vector<long>{5};
    restarted([&] { *ranks = *local, local->push_back(6); });
    CHECK(ranks.copy().size() == 1 && local->size() == 2 && local->back() == 6);
    THROWS(int, atomically([&] { *ranks = std::move(*local), plain::undo_on_throw(), throw 1; }));
    CHECK(local->size() == 2 && is_refused("own memory", [&] { *pointer = local; }));
    std::destroy_at(local);
  }
}

struct Rules {
  char depot[16];
  std::optional<double> max_kilos;
};

// As a stack does, this leaves an address in the bytes that mean nothing.
static const void *stale;
HOLDFAST_PURE static void leave_behind(const void *block) { stale = block; }
HOLDFAST_PURE static void read_rules(Rules *rules) {
  std::memcpy(rules->depot + 8, &stale, sizeof stale);
  std::memcpy(static_cast<void *>(&rules->max_kilos), &stale, sizeof stale);
}
__attribute__((noinline)) static const Rules &rules() {
  static Rules kept;
  [[maybe_unused]] static const bool is_read = [] {
    Rules read{"Rye", {}};
    read_rules(&read);
    kept = read;
    return true;
  }();
  return kept;
}

static void a_statics_unused_bytes_keep_no_block() {
  CHECK(atomically([] {
    const std::vector<long> order(3);
    leave_behind(order.data());
    return rules().depot[0] == 'R' && !rules().max_kilos;
  }));
}

__attribute__((noinline)) static int first_year() {
  static const std::time_t epoch = 0;
  static const int year = std::gmtime(&epoch)->tm_year;
  static std::random_device device;
  return device(), year;
}

static void a_static_may_use_the_library_as_its_section_has() {
  // These leave their addresses in the heap, where the section's own then come to lie.
  const auto names = [](int count) { return std::vector<std::string>(count, name_of(4)); };
  names(1000);
  CHECK(atomically([&] {
    const std::time_t later = 400 * 86400;
    const auto kept = names(10);
    const int year = std::gmtime(&later)->tm_year;
    return year - first_year();
  }) == 1);
}

// The text has no end before a page that faults.
static void strchr_reads_no_further_than_its_letter() {
  char *const text = static_cast<char *>(mmap(nullptr, 2 * HF_PAGE_SIZE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  CHECK(mprotect(text + HF_PAGE_SIZE, HF_PAGE_SIZE, PROT_NONE) == 0);
  std::memset(text, 'x', HF_PAGE_SIZE);
  text[7] = '\n';
  CHECK(atomically([=] { return std::strchr(text, '\n') == text + 7 && strchrnul(text, '\n') == text + 7; }));
}

// The other thread does what any does that prints to `clog`. Nothing fails unless it meets the few instructions between two reads.
static void threads_may_share_the_width_of_a_standard_stream() {
  std::ofstream nowhere("/dev/null");
  std::streambuf *const before = std::clog.rdbuf(nowhere.rdbuf());
  std::atomic<bool> is_done{false};
  std::thread other([&] {
    for (long turn = 0; !is_done; ++turn) std::clog.width(turn % 2 * 8);
  });
  for (int nth = 0; nth < 100; ++nth) {
    atomically([] {
      for (int row = 0; row < 2000; ++row) std::clog << "stop";
    });
  }
  is_done = true;
  other.join();
  std::clog.rdbuf(before);
}

HOLDFAST_PURE static long heap_in_use() { return mallinfo2().uordblks + mallinfo2().hblkhd; }

static void a_sections_memory_goes_with_what_it_keeps() {
  const auto growth_by = [](auto work) {
    const long before = heap_in_use();
    return atomically([&] { return work(), heap_in_use(); }, holdfast::Mode::read_only) - before;
  };
  std::list<std::array<long, 12>> blocks;
  CHECK(growth_by([&] { blocks.resize(50'000); }) < 50'000 * 1000);

  plain::use(ours());
  const auto due = atomically([] { return holdfast::OrderedMap<long, long>::create(); });
  atomically([&] {
    for (long key = 0; key < 100; ++key) due.insert(key, key);
  });
  CHECK(growth_by([&] {
    for (int nth = 0; nth < 5000; ++nth) CHECK(due.entries().size() == 100);
  }) < 20 << 20);
}

MAIN(CASE(memory_beyond_the_spaces_end_is_local), CASE(a_statics_unused_bytes_keep_no_block), CASE(a_sections_memory_goes_with_what_it_keeps),
     CASE(threads_may_share_the_width_of_a_standard_stream), CASE(a_static_may_use_the_library_as_its_section_has),
     CASE(strchr_reads_no_further_than_its_letter), CASE(what_cannot_be_undone_throws_with_its_place))
