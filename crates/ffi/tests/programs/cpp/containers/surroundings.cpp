// Plain sections among what else a solver's process has: locks, shared pointers and MPI. Build with -g.
#include <sys/mman.h>

#include <functional>
#include <mutex>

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
  const Shared<void *> pointer;
  const Shared<holdfast::vector<long>> ranks;
  for (void *const segment : {before, map_at(0x2b0ff0000000), map_at(end)}) {
    auto *const local = new (static_cast<char *>(segment) + 64) holdfast::vector<long>{5};
    restarted([&] { *ranks = *local, local->push_back(6); });
    CHECK(ranks.copy().size() == 1 && local->size() == 2 && local->back() == 6);
    THROWS(int, atomically([&] { *ranks = std::move(*local), throw 1; }));
    CHECK(local->size() == 2 && is_refused("own memory", [&] { *pointer = local; }));
    std::destroy_at(local);
  }
}

MAIN(CASE(memory_beyond_the_spaces_end_is_local), CASE(what_cannot_be_undone_throws_with_its_place))
