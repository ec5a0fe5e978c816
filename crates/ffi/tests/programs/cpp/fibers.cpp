// Sections that take turns on one thread.
#include <malloc.h>
#include <ucontext.h>

#include <coroutine>
#include <functional>
#include <random>
#include <thread>

#include "check.hpp"

using holdfast::Ptr;
using holdfast::Section;

static void add(Section &section, Ptr<long> account, long amount) { section.store(account, section.load(account) + amount); }

// The thread's own stack is the first.
constexpr int fiber_count = 3;
static ucontext_t fibers[fiber_count];
static bool is_done[fiber_count];
static int running;
static std::minstd_rand turns;
static std::function<void()> work;

static void yield() {
  const int from = running;
  do running = turns() % fiber_count;
  while (is_done[running]);
  swapcontext(&fibers[from], &fibers[running]);
}

// They begin at a `yield`.
static void start_fibers(char *stacks) {
  for (int nth = 1; nth < fiber_count; ++nth) {
    CHECK(getcontext(&fibers[nth]) == 0);
    fibers[nth].uc_stack = {stacks + (nth - 1) * MIB, 0, MIB};
    is_done[nth] = false;
    makecontext(&fibers[nth], [] { work(), is_done[running] = true, yield(); }, 0);
  }
}

static void finish_fibers() {
  while (std::count(is_done, is_done + fiber_count, false) > 1) yield();
}

static void transfer() {
  const Ptr<long> from(fresh(HF_PAGE_SIZE)), to = from + 100;
  bool loses = turns() % 2;
  const auto body = [&](Section &section) {
    add(section, from, -10);
    yield();
    CHECK(ours().run_read_only([=](Section &reader) { return yield(), reader.load(from); }) == 0);
    if (std::exchange(loses, false)) poke((from + 1).addr(), 1);
    add(section, to, 10);
  };
  yield();
  if (loses || turns() % 2) {
    ours().run(body);
  } else {
    Section section(ours());
    body(section), section.commit();
  }
  CHECK(peek(from.addr()) == -10 && peek(to.addr()) == 10);
}

static char stacks_apart[(fiber_count - 1) * MIB];

static void fibers_keep_their_sections_apart() {
  char within_threads[sizeof stacks_apart];
  work = transfer;
  for (int round = 0; round < 60; ++round) start_fibers(round % 2 ? within_threads : stacks_apart), transfer(), finish_fibers();
}

// As a generator does.
static void a_fiber_may_use_its_threads_section() {
  const Ptr<long> account(fresh(8));
  ours().run([=](Section &section) {
    work = [&] { add(section, account, 1); };
    start_fibers(stacks_apart), finish_fibers();
  });
  CHECK(peek(account.addr()) == fiber_count - 1);
}

static Ptr<long> roaming;

static void deposit_on_two_threads() {
  Section section(ours());
  add(section, roaming, 10);
  swapcontext(&fibers[1], &fibers[0]);
  add(section, roaming, 10);
  section.commit();
  swapcontext(&fibers[1], &fibers[0]);
}

static void a_fiber_may_change_threads_within_its_section() {
  roaming = Ptr<long>(fresh(HF_PAGE_SIZE));
  start_fibers(stacks_apart);
  makecontext(&fibers[1], deposit_on_two_threads, 0);
  const auto resume = [] { swapcontext(&fibers[0], &fibers[1]); };
  resume();
  const Section dropped(ours());
  std::thread(resume).join();
  CHECK(peek(roaming.addr()) == 20);
}

// As from a JIT, or from C that was compiled with -fno-asynchronous-unwind-tables.
extern "C" void call_without_table(void (*)(const void *), const void *);
asm(R"(.pushsection .text
.globl call_without_table
call_without_table:
  push %rax
  xchg %rdi, %rsi
  call *%rsi
  pop %rax
  ret
.popsection)");

static void beyond_the_walk(const std::function<void()> &callback) {
  call_without_table([](const void *it) { (*static_cast<const std::function<void()> *>(it))(); }, &callback);
}

static void keep_two_sections() {
  const Ptr<long> account(fresh(HF_PAGE_SIZE));
  Section outer(ours());
  std::unique_ptr<Section> inner;
  beyond_the_walk([&] { inner = std::make_unique<Section>(ours()); });
  yield(), add(outer, account, 1);
  yield(), add(*inner, account, 10);
  yield();
  CHECK(outer.load(account) == 1 && inner->load(account) == 10);
}

static void frames_with_no_unwind_table_mix_up_no_sections() {
  char within_threads[sizeof stacks_apart];
  work = [] { beyond_the_walk(keep_two_sections); };
  for (int round = 0; round < 30; ++round) start_fibers(round % 2 ? within_threads : stacks_apart), finish_fibers();
}

// Each saves the stack when it yields, as those of libco do, so their sections lie at the same address.
static void fibers_may_share_a_stack() {
  static Ptr<long> accounts;
  accounts = Ptr<long>(fresh(HF_PAGE_SIZE));
  const auto deposit = [] {
    const int own = running;
    Section section(ours());
    add(section, accounts + 8 * own, own);
    swapcontext(&fibers[own], &fibers[0]);
    add(section, accounts + 8 * own, 10);
    section.commit();
    swapcontext(&fibers[own], &fibers[0]);
  };
  std::vector<char> saved[fiber_count];
  for (running = 1; running < fiber_count; ++running) {
    CHECK(getcontext(&fibers[running]) == 0);
    fibers[running].uc_stack = {stacks_apart, 0, MIB};
    makecontext(&fibers[running], deposit, 0);
    swapcontext(&fibers[0], &fibers[running]);
    saved[running].assign(stacks_apart, stacks_apart + MIB);
  }
  for (int nth = 1; nth < fiber_count; ++nth) {
    std::copy(saved[nth].begin(), saved[nth].end(), stacks_apart);
    swapcontext(&fibers[0], &fibers[nth]);
    CHECK(peek((accounts + 8 * nth).addr()) == 10 + nth);
  }
}

static std::size_t heap_in_use_below(int levels) {
  return levels == 0 ? mallinfo2().uordblks : ours().run_read_only([=](Section &) { return heap_in_use_below(levels - 1); });
}

static void nested_sections_take_memory_in_proportion() {
  // Each takes 2 KiB. A ratio to a few levels would magnify what the library's own threads free meanwhile.
  const std::size_t at_top = heap_in_use_below(1);
  CHECK(heap_in_use_below(1500) < at_top + 1500 * 2560);
}

// Boost throws these in a suspended fiber that is being destroyed.
namespace boost::context::detail {
struct forced_unwind {};
}
namespace boost::coroutines::detail {
struct forced_unwind {};
}

template <class Thrown>
static void check_tries_after_a_stale_read(bool runs_again) {
  const Ptr<long> account(fresh(HF_PAGE_SIZE));
  int tries = 0;
  // The pointer keeps the call in this thread.
  const auto body = [account, count = &tries](Section &section) {
    const long balance = section.load(account);
    section.store(account, balance + 1);
    if (++*count == 1) std::thread([=] { poke(account.addr(), balance + 100); }).join();
    throw Thrown();
  };
  THROWS(Thrown, ours().run(body));
  CHECK((tries > 1) == runs_again);
  tries = 0;
  THROWS(Thrown, ours().call(account, body));
  CHECK((tries > 1) == runs_again);
  CHECK(peek(account.addr()) == 200);
}

static void a_fiber_that_is_being_destroyed_runs_no_further_try() {
  struct forced_unwind {};
  check_tries_after_a_stale_read<forced_unwind>(true);
  check_tries_after_a_stale_read<boost::context::detail::forced_unwind>(false);
  check_tries_after_a_stale_read<boost::coroutines::detail::forced_unwind>(false);
}

struct Task {
  struct promise_type {
    Task get_return_object() { return {std::coroutine_handle<promise_type>::from_promise(*this)}; }
    std::suspend_never initial_suspend() { return {}; }
    std::suspend_never final_suspend() noexcept { return {}; }
    void return_void() {}
    void unhandled_exception() {}
  };
  std::coroutine_handle<> resume;
};

static Task deposit(Ptr<long> account) {
  Section section(ours());
  co_await std::suspend_always();
  section.store(account, 10);
  section.commit();
  const bool is_in_own_section = peek(account.addr()) == 10;
  CHECK(is_in_own_section);
}

static void coroutines_keep_their_sections_apart() {
  for (const Task &task : {deposit(Ptr<long>(fresh(64))), deposit(Ptr<long>(fresh(64)))}) task.resume();
}

MAIN(CASE(fibers_keep_their_sections_apart), CASE(a_fiber_may_use_its_threads_section), CASE(a_fiber_may_change_threads_within_its_section),
     CASE(frames_with_no_unwind_table_mix_up_no_sections), CASE(fibers_may_share_a_stack), CASE(nested_sections_take_memory_in_proportion),
     CASE(a_fiber_that_is_being_destroyed_runs_no_further_try), CASE(coroutines_keep_their_sections_apart))
