// What plain::call sends to another process, and what it keeps. It is built with twin.cpp, and that twice more as a library.
#include <dlfcn.h>

#include <array>
#include <holdfast/plain.hpp>
#include <string_view>
#include <thread>

#include "../../c/crowd.h"
#include "../check.hpp"
#include "twin.hpp"

namespace plain = holdfast::plain;

static std::optional<holdfast::Space> attached;

static void unload_a_library();
static void begin_work() {
  space = attached.emplace(cluster_file).handle();
  plain::use(*attached);
  unload_a_library();
}
static void do_errand(int) {}

enum { DETACH, RETURN_FROM_MAIN, EXIT_IN_A_THREAD };
static std::int64_t &way_out() { return board->marks[1]; }

// Stands for a constant table that bodies use, and that is destroyed at exit. The exit then takes a while.
static std::atomic<int> build_in_table{BUILD};
struct Table {
  ~Table() {
    if (LOAD(way_out()) == DETACH) return;
    build_in_table = 0;
    usleep(200'000);
  }
};
static const Table global_table;

static void end_work() {
  if (LOAD(way_out()) == DETACH) return attached.reset();
  static const Table table_that_is_younger_than_the_executor;
  if (LOAD(way_out()) == EXIT_IN_A_THREAD) std::thread([] { std::exit(0); }).join();
}

static std::int64_t *word_at(hf_addr addr) { return reinterpret_cast<std::int64_t *>(addr); }
// The pass does not watch these, so nothing but the search for pointers keeps a call from an executor.
HOLDFAST_PURE static place pure_here() {
  place where = here();
  where.build = build_in_table;
  return where;
}
HOLDFAST_PURE static void note_run() {
  if (here().is_executor) BUMP(board->marks[0]);
}
HOLDFAST_PURE static int *own_errno() { return &errno; }

static ticket take_ticket(hf_addr seat) {
  std::int64_t *const counter = word_at(board->counter);
  return plain::call(counter, [counter, seat] { return ticket{(*counter)++, (*word_at(seat))++, pure_here()}; });
}

// Calls `body` at the busy line. No worker ever makes such a call.
template <class Body>
static auto call(const Body &body) {
  return plain::call(word_at(board->counter), [counter = board->counter, body] {
    if (*word_at(counter) >= 0) note_run();
    return body();
  });
}

// Does `work` a few times, and in a crowd until its call has begun in an executor that often.
template <class Work>
static void repeat(Work work) {
  const std::int64_t enough = LOAD(board->marks[0]) + (board->worker_count > 0 ? 3 : 0);
  AWAIT((work(), LOAD(board->marks[0]) >= enough));
}

struct Reporter {
  pid_t pid = getpid();
  pid_t report() const {
    return call([this] { return pid; });
  }
};

struct __attribute__((packed)) Packed {
  char letter;
  const char *text;
};

static void pointers_into_the_process_stay_in_it() {
  const auto on_the_heap = std::make_unique<pid_t>(getpid());
  const Packed packed{'a', "a literal"};
  for (int round = 0; round < 10; ++round) {
    pid_t on_the_stack = 0;
    CHECK(call([from = on_the_heap.get(), to = &on_the_stack] { return *to = *from; }) == getpid());
    CHECK(on_the_stack == getpid());
    CHECK(Reporter().report() == getpid());
    CHECK(call([=] { return std::strlen(packed.text) + pure_here().pid; }) == 9u + getpid());
  }
  repeat([] { CHECK(call([] { return &own_pid; }) == &own_pid); });
  repeat([] { CHECK(call([] { return std::optional(&own_pid); }) == &own_pid); });
}

static void so_do_pointers_in_arrays() {
  for (int round = 0; round < 10; ++round) {
    const std::string text = std::to_string(getpid());
    const std::array<std::string_view, 2> views{"", text};
    CHECK(call([views] { return views[0].size() + pure_here().pid; }) == 0u + getpid());
  }
  repeat([] { CHECK(call([] { return std::array{own_errno()}; })[0] == &errno); });
}

struct __attribute__((packed)) PackedArray {
  char letter;
  const pid_t *pids[1];
};

static void so_do_misaligned_pointers_near(std::uintptr_t address) {
  void *const low = mmap(reinterpret_cast<void *>(address), 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  for (const pid_t *pid : {&own_pid, new (low) pid_t(own_pid)}) {
    const PackedArray packed{'a', {pid}};
    for (int round = 0; round < 10; ++round) CHECK(call([packed] { return *packed.pids[0]; }) == own_pid);
  }
  CHECK(munmap(low, 4096) == 0);
  repeat([] { CHECK(call([] { return PackedArray{'a', {&own_pid}}; }).pids[0] == &own_pid); });
}

static void so_does_a_pointer_just_past_its_mapping() {
  const std::size_t page = getpagesize();
  void *const far_from_all = reinterpret_cast<void *>(HF_SPACE_BASE / 2);
  char *const start = static_cast<char *>(mmap(far_from_all, page, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  const char *const end = start + page;
  for (int round = 0; round < 10; ++round) CHECK(call([end] { return end[-1] + pure_here().pid; }) == own_pid);
  CHECK(munmap(start, page) == 0);
}

namespace proofs {
using holdfast::detail::is_pointer_free;
struct Numbers {
  char letter;
  double reals[3];
  std::array<place, 1000> places;
};
struct TakesAnything {
  TakesAnything() = default;
  template <class T>
  constexpr TakesAnything(T &&) noexcept : pointers{} {}
  void *pointers[1];
};
union Either {
  long number;
  void *pointer;
};
template <class T>
struct Ending {
  long number;
  T last[1];
};
template <class T>
struct Derived : Ending<T> {
  long more;
};
static_assert(is_pointer_free<ticket> && is_pointer_free<Numbers> && is_pointer_free<Derived<Numbers>>);
static_assert(!is_pointer_free<PackedArray> && !is_pointer_free<Ending<PackedArray>> && !is_pointer_free<Derived<void *>>);
static_assert(!is_pointer_free<Ending<TakesAnything>> && !is_pointer_free<Ending<Either>> && !is_pointer_free<Ending<void *[99]>>);
}  // namespace proofs

template <class T>
static bool is_found_in_an_array(const T &value) {
  return holdfast::detail::may_point_into_process([values = std::array<T, 1>{value}] { return values; });
}

template <class T>
struct Holding {
  T held;
};

// GCC 12 cannot look into a closure's arrays until it optimises. These are the kinds of field that hold an address.
static void only_numbers_are_spared_the_search() {
  using proofs::Ending;
  pid_t local = 0, row[3]{};
  CHECK(is_found_in_an_array(&local) && is_found_in_an_array(&row) && is_found_in_an_array<const volatile void *>(&local));
  CHECK(is_found_in_an_array(reinterpret_cast<struct Incomplete *>(&local)));
  CHECK(is_found_in_an_array(reinterpret_cast<void (*)()>(&local)) && is_found_in_an_array(&Reporter::report));
  CHECK(is_found_in_an_array(Holding<pid_t &>{local}) && is_found_in_an_array(Holding<pid_t *const>{&local}));
  CHECK(is_found_in_an_array([&local] { return local; }) && is_found_in_an_array([to = &local] { return *to; }));
  CHECK(is_found_in_an_array(PackedArray{'a', {&local}}) && is_found_in_an_array(proofs::Derived<pid_t *>{{0, {&local}}, 0}));
  CHECK(is_found_in_an_array(std::optional(&local)) && is_found_in_an_array(Ending<pid_t *[9][99]>{0, {{{&local}}}}));
#ifdef __OPTIMIZE__
  const holdfast::Ptr<std::int64_t> word(board->counter);
  const auto number = reinterpret_cast<std::int64_t>(&local);
  CHECK(!holdfast::detail::may_point_into_process([word, number, local] { return word.addr() + number + local; }));
#endif
}

struct alignas(64) Wide {
  explicit Wide(int number) : number(number) {}
  int number;
};

static void plain_values_travel() {
  const bool is_busy = board->worker_count > 0;
  std::array<std::int64_t, 4000> numbers{};
  numbers.back() = 3;
  // It is static and never copied, so its padding holds only what is put there.
  static auto body = [wide = Wide(7), maybe = std::optional(5), many = numbers, counter = board->counter] {
    return std::pair(Wide(wide.number + *maybe + many.back() + (*word_at(counter) < 0)), pure_here());
  };
#if __has_builtin(__builtin_clear_padding)
  // An old pointer in the padding of `wide` must not keep it here. Other compilers cannot tell that from a field.
  const void *const old_pointer = &own_pid;
  std::memcpy(reinterpret_cast<char *>(&body) + 8, &old_pointer, sizeof old_pointer);
#endif
  const auto travels = [&] {
    const auto [sum, where] = plain::call(word_at(board->counter), body);
    CHECK(sum.number == 15);
    return where.pid != own_pid;
  };
  AWAIT(travels() == is_busy);
  AWAIT((call([] { return std::optional(pure_here()); })->pid != own_pid) == is_busy);
  CHECK(!call([] { return std::optional<std::int64_t *>(); }));
  std::int64_t *const made = call([] { return new (plain::shared) std::int64_t(42); });
  CHECK(peek(reinterpret_cast<hf_addr>(made)) == 42);
  call([=] { plain::deallocate(made); });
  THROWS(holdfast::Invalid, call([=] { plain::deallocate(made); }));
}

// twin.cpp has a function of the same name, with a lambda that the compiler names the same.
static Answer answer(const std::int64_t *busy) {
  return plain::call(busy, [=] { return Answer{*busy < 0 ? 0 : 1, pure_pid()}; });
}

static void each_lambda_is_a_procedure_of_its_own() {
  const auto check_answer = [](Answer got, int number) {
    CHECK(got.number == number);
    return board->worker_count == 0 || got.pid != own_pid;
  };
  AWAIT(check_answer(answer(word_at(board->counter)), 1));
  AWAIT(check_answer(twins_answer(word_at(board->counter)), 2));

  // Only this process loads it, and only after it has attached.
  void *const library = dlopen("./libtwin.so", RTLD_NOW);
  CHECK(library);
  const auto late_answer = reinterpret_cast<decltype(&twins_answer)>(dlsym(library, "twins_answer"));
  const Answer got = late_answer(word_at(board->counter));
  CHECK(got.number == 3 && got.pid == own_pid);
  dlclose(library);
  const holdfast::Space another(cluster_file);
}

// Their lambdas lie at the same offset, too.
static void libraries_of_one_name_keep_their_own_lambdas() {
  int number = 3;
  for (const char *path : {"./libtwin.so", "./namesake/libtwin.so"}) {
    void *const library = dlopen(path, RTLD_NOW);
    CHECK(library);
    const auto its_answer = reinterpret_cast<decltype(&twins_answer)>(dlsym(library, "twins_answer"));
    CHECK(its_answer(word_at(board->counter)).number == number++);
  }
}

// Does what `dlclose` would. Every process does so as it begins, and must not take that for an exit.
extern "C" int __cxa_atexit(void (*destroy)(void *), void *object, void *module) noexcept;
extern "C" void __cxa_finalize(void *module);
static void unload_a_library() {
  static bool is_destroyed;
  __cxa_atexit([](void *flag) { *static_cast<bool *>(flag) = true; }, &is_destroyed, &is_destroyed);
  __cxa_finalize(&is_destroyed);
  CHECK(is_destroyed);
}

static void executors_exit_without_detaching() {
  start_crowd(4);
  for (const int way : {RETURN_FROM_MAIN, EXIT_IN_A_THREAD}) {
    STORE(way_out(), way);
    dismiss(find_worker(true));
    await_progress();
  }
  STORE(way_out(), DETACH);
}

// For a program that has the C library ahead of ours. Workers would wait in vain for an executor, so threads make the line busy.
static void lambdas_stay_where_an_exit_would_go_unheard() {
  CHECK(!hf_hears_of_exit());
  in_threads(THREADS, [](void *thread) -> void * {
    for (int round = 0; round < 100; ++round) CHECK(!take_and_note(reinterpret_cast<std::size_t>(thread)).where.is_executor);
    return nullptr;
  });
}

static void lambdas_in_the_caller_and_in_an_executor() {
  only_numbers_are_spared_the_search();
  for (const int workers : {0, 3}) {
    start_crowd(workers);
    plain_values_travel();
    pointers_into_the_process_stay_in_it();
    so_do_pointers_in_arrays();
    so_do_misaligned_pointers_near(1 << 22);
    so_do_misaligned_pointers_near(1 << 30);
    so_does_a_pointer_just_past_its_mapping();
    if (workers > 0) each_lambda_is_a_procedure_of_its_own();
  }
  await_progress();
}

CROWD_MAIN(CASE(lambdas_in_the_caller_and_in_an_executor), CASE(libraries_of_one_name_keep_their_own_lambdas),
           CASE(executors_exit_without_detaching), CASE(lambdas_stay_where_an_exit_would_go_unheard))
