// Space::call, among separate processes. It is built with twin.cpp, and that twice more as a library.
#include <dlfcn.h>

#include <array>
#include <string_view>
#include <thread>

#include "../../c/crowd.h"
#include "../check.hpp"
#include "twin.hpp"

using holdfast::Ptr;
using holdfast::Section;
using Word = Ptr<std::int64_t>;

static std::optional<holdfast::Space> attached;

static void unload_a_library();
static void begin_work() {
  space = attached.emplace(cluster_file, holdfast::depends_on()).handle();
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

static ticket next(Word counter, Word seat) {
  ticket got{*counter, *seat, here()};
  got.where.build = build_in_table;
  *counter = got.number + 1;
  *seat = got.earlier_calls + 1;
  return got;
}

static ticket take_ticket(hf_addr seat) {
  const Word counter(board->counter);
  return attached->call(counter, [=](Section &) { return next(counter, Word(seat)); });
}

// Calls `body` at the busy line. No worker ever makes such a call.
template <class Body>
static auto call(const Body &body) {
  return attached->call(board->counter, [body](Section &section) {
    section.load(Word(board->counter));
    if (here().is_executor) BUMP(board->marks[0]);
    return body(section);
  });
}

// Does `work` a few times, and in a crowd until its call has begun in an executor that often.
template <class Work>
static void repeat(Work work) {
  const std::int64_t enough = LOAD(board->marks[0]) + (board->worker_count > 0 ? 3 : 0);
  AWAIT((work(), LOAD(board->marks[0]) >= enough));
}

struct FlatTyre {
  std::string where;
};

static void exceptions_reach_the_caller_as_they_are() {
  const Word counter(board->counter), seat(seat_at(OWN_SEAT));
  repeat([&] {
    try {
      call([=](Section &) { next(counter, seat), throw FlatTyre{std::string(100, 'x')}; });
      CHECK(false);
    } catch (const FlatTyre &tyre) {
      CHECK(tyre.where == std::string(100, 'x'));
    }
  });
  repeat([&] { THROWS(holdfast::Invalid, call([=](Section &section) { next(counter, seat), section.load(Word(8)); })); });
  repeat([&] { THROWS(holdfast::Invalid, call([=](Section &section) { next(counter, seat), section.commit(); })); });
  repeat([&] { THROWS(holdfast::Invalid, call([=](Section &) { take_ticket(seat.addr()); })); });
  repeat([&] { THROWS(holdfast::Invalid, call([=](Section &) { attached->run([](Section &) {}); })); });
}

struct Reporter {
  pid_t pid = getpid();
  pid_t report() const {
    return call([this](Section &) { return pid; });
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
    CHECK(call([from = on_the_heap.get(), to = &on_the_stack](Section &) { return *to = *from; }) == getpid());
    CHECK(on_the_stack == getpid());
    CHECK(Reporter().report() == getpid());
    CHECK(call([=](Section &) { return std::strlen(packed.text) + here().pid; }) == 9u + getpid());
  }
  repeat([] { CHECK(call([](Section &) { return &own_pid; }) == &own_pid); });
  repeat([] { CHECK(call([](Section &) { return std::optional(&own_pid); }) == &own_pid); });
}

static void so_do_pointers_in_arrays() {
  for (int round = 0; round < 10; ++round) {
    const std::string text = std::to_string(getpid());
    const std::array<std::string_view, 2> views{"", text};
    CHECK(call([views](Section &) { return views[0].size() + here().pid; }) == 0u + getpid());
  }
  repeat([] { CHECK(call([](Section &) { return std::array{&errno}; })[0] == &errno); });
}

struct __attribute__((packed)) PackedArray {
  char letter;
  const pid_t *pids[1];
};

static void so_do_misaligned_pointers_near(std::uintptr_t address) {
  void *const low = mmap(reinterpret_cast<void *>(address), 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  for (const pid_t *pid : {&own_pid, new (low) pid_t(own_pid)}) {
    const PackedArray packed{'a', {pid}};
    for (int round = 0; round < 10; ++round) CHECK(call([packed](Section &) { return *packed.pids[0]; }) == own_pid);
  }
  CHECK(munmap(low, 4096) == 0);
  repeat([] { CHECK(call([](Section &) { return PackedArray{'a', {&own_pid}}; }).pids[0] == &own_pid); });
}

static void so_does_a_pointer_just_past_its_mapping() {
  const std::size_t page = getpagesize();
  void *const far_from_all = reinterpret_cast<void *>(HF_SPACE_BASE / 2);
  char *const start = static_cast<char *>(mmap(far_from_all, page, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  const char *const end = start + page;
  for (int round = 0; round < 10; ++round) CHECK(call([end](Section &) { return end[-1] + here().pid; }) == own_pid);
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
  const Word word(board->counter);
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
  static auto body = [wide = Wide(7), maybe = std::optional(5), many = numbers](Section &section) {
    section.load(Word(board->counter));
    return std::pair(Wide(wide.number + *maybe + many.back()), here());
  };
#if __has_builtin(__builtin_clear_padding)
  // An old pointer in the padding of `wide` must not keep it here. Other compilers cannot tell that from a field.
  const void *const old_pointer = &own_pid;
  std::memcpy(reinterpret_cast<char *>(&body) + 8, &old_pointer, sizeof old_pointer);
#endif
  const auto travels = [&] {
    const auto [sum, where] = attached->call(board->counter, body);
    CHECK(sum.number == 15);
    return where.pid != own_pid;
  };
  AWAIT(travels() == is_busy);
  AWAIT((call([](Section &) { return std::optional(here()); })->pid != own_pid) == is_busy);
  CHECK(!call([](Section &) { return std::optional<Word>(); }));
  const Word made = call([](Section &section) { return section.make<std::int64_t>(42); });
  CHECK(peek(made.addr()) == 42);
  call([=](Section &section) { section.free(made); });
  THROWS(holdfast::Invalid, call([=](Section &section) { section.free(made); }));
}

// twin.cpp has a function of the same name, with a lambda that the compiler names the same.
static Answer answer(const holdfast::Space &space, hf_addr busy) {
  return space.call(busy, [=](Section &section) { return section.load(Word(busy)), Answer{1, getpid()}; });
}

static void each_lambda_is_a_procedure_of_its_own() {
  const auto check_answer = [](Answer got, int number) {
    CHECK(got.number == number);
    return board->worker_count == 0 || got.pid != own_pid;
  };
  AWAIT(check_answer(answer(*attached, board->counter), 1));
  AWAIT(check_answer(twins_answer(*attached, board->counter), 2));

  // Only this process loads it, and only after it has attached.
  void *const library = dlopen("./libtwin.so", RTLD_NOW);
  CHECK(library);
  const auto late_answer = reinterpret_cast<decltype(&twins_answer)>(dlsym(library, "twins_answer"));
  const Answer got = late_answer(*attached, board->counter);
  CHECK(got.number == 3 && got.pid == own_pid);
  dlclose(library);
  const holdfast::Space another(cluster_file, holdfast::depends_on());
}

// Their lambdas lie at the same offset, too.
static void libraries_of_one_name_keep_their_own_lambdas() {
  int number = 3;
  for (const char *path : {"./libtwin.so", "./namesake/libtwin.so"}) {
    void *const library = dlopen(path, RTLD_NOW);
    CHECK(library);
    const auto its_answer = reinterpret_cast<decltype(&twins_answer)>(dlsym(library, "twins_answer"));
    CHECK(its_answer(*attached, board->counter).number == number++);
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
    exceptions_reach_the_caller_as_they_are();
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
