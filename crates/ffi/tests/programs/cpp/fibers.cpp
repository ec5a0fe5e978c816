// Sections that take turns on one thread.
#include <malloc.h>
#include <time.h>
#include <ucontext.h>

#include <coroutine>
#include <functional>
#include <random>
#include <thread>

#include "check.hpp"

using holdfast::Ptr;
using holdfast::Section;

struct Account {
  long balance;
};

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
  const Ptr<Account> from(fresh(HF_PAGE_SIZE)), to = from + 100;
  bool loses = turns() % 2;
  const auto body = [&](Section &) {
    from->balance -= 10;
    yield();
    CHECK(ours().run_read_only([=](Section &) { return yield(), from->balance; }) == 0);
    if (std::exchange(loses, false)) poke((from + 1).addr(), 1);
    *to.field(&Account::balance) += 10;
  };
  yield();
  if (loses || turns() % 2) {
    ours().run(body);
  } else {
    Section section(ours());
    const holdfast::Using scope(section);
    body(section), section.commit();
  }
  CHECK(peek(from.addr()) == -10 && peek(to.addr()) == 10);
}

static char stacks_apart[(fiber_count - 1) * MIB];

static void fibers_keep_their_sections_apart() {
  char within_threads[sizeof stacks_apart];
  work = transfer;
  for (int round = 0; round < 60; ++round) start_fibers(round % 2 ? within_threads : stacks_apart), transfer(), finish_fibers();
  THROWS(holdfast::Invalid, Ptr<Account>(HF_SPACE_BASE)->balance = 1);
}

// As a generator does.
static void a_fiber_with_no_section_uses_its_threads() {
  const Ptr<Account> account(fresh(8));
  ours().run([=](Section &) {
    work = [=] { ++account->balance; };
    start_fibers(stacks_apart), finish_fibers();
    work = [=] { CHECK(account->balance == 0); };
    ours().run_read_only([](Section &) { start_fibers(stacks_apart), finish_fibers(); });
  });
  CHECK(peek(account.addr()) == fiber_count - 1);
}

static Ptr<Account> roaming;
static long deposited;

__attribute__((always_inline)) inline void deposit_and_leave() {
  {
    Section section(ours());
    const holdfast::Using scope(section);
    roaming->balance += 10;
    if (hf_commit(section.handle()) == HF_OK) deposited += 10;
  }
  swapcontext(&fibers[1], &fibers[0]);
}

static void a_fiber_may_change_threads_between_its_sections() {
  roaming = Ptr<Account>(fresh(HF_PAGE_SIZE));
  const auto deposit_twice = [] { deposit_and_leave(), deposit_and_leave(); };
  start_fibers(stacks_apart);
  makecontext(&fibers[1], deposit_twice, 0);
  const auto resume = [] { swapcontext(&fibers[0], &fibers[1]); };
  resume();
  Section dropped(ours());
  const holdfast::Using scope(dropped);
  std::thread(resume).join();
  CHECK(peek(roaming.addr()) == deposited);
}

struct Kept {
  Section section{ours()};
  const holdfast::Using scope{section};
};

__attribute__((noinline)) static std::unique_ptr<Kept> begin_far_down(int levels = 4) {
  volatile char frame[8192];
  frame[0] = 0;
  auto kept = levels ? begin_far_down(levels - 1) : std::make_unique<Kept>();
  return (void)+frame[0], std::move(kept);
}

static void a_kept_scope_is_its_fibers() {
  work = [] {
    const Ptr<Account> account(fresh(8));
    const auto kept = begin_far_down();
    yield();
    account->balance = 10;
    CHECK(kept->section.load(account).balance == 10);
  };
  for (int round = 0; round < 10; ++round) start_fibers(stacks_apart), yield(), finish_fibers();
}

// They lie on the heap, and their maker has returned, just as with a suspended coroutine.
static void the_newer_of_two_kept_scopes_wins() {
  const Ptr<Account> account(fresh(8));
  std::unique_ptr<Kept> both[2];
  for (auto &kept : both) kept = begin_far_down();
  account->balance = 10;
  both[1].reset();
  CHECK(account->balance == 0);
}

static void a_body_may_copy_a_fibers_stack_back_into_its_callers_frame() {
  char within_threads[sizeof stacks_apart];
  work = [] {
    Section section(ours());
    const holdfast::Using scope(section);
    swapcontext(&fibers[1], &fibers[0]);
  };
  start_fibers(within_threads);
  is_done[2] = true, running = 1;
  swapcontext(&fibers[0], &fibers[1]);
  std::memcpy(stacks_apart, within_threads, MIB);
  std::memset(within_threads, 0, MIB);
  const Ptr<Account> account(fresh(8));
  ours().run([&](Section &) { std::memcpy(within_threads, stacks_apart, MIB), account->balance = 10; });
  CHECK(peek(account.addr()) == 10);
  swapcontext(&fibers[0], &fibers[1]);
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

static void check_scope_is(Section &section) {
  const Ptr<Account> account(fresh(8));
  account->balance = 10;
  CHECK(section.load(account).balance == 10);
}

// Makes every order of frames with no table, scopes in frames, and scopes on the heap.
static void nest(int levels, Section *newest) {
  if (newest) check_scope_is(*newest);
  if (levels == 0) return;
  beyond_the_walk([=] { nest(levels - 1, newest); });
  {
    Kept in_frame;
    nest(levels - 1, &in_frame.section);
  }
  std::unique_ptr<Kept> kept = begin_far_down();
  nest(levels - 1, &kept->section);
  kept.reset();
  beyond_the_walk([&] { kept = begin_far_down(); });
  nest(levels - 1, &kept->section);
}

static void a_frame_with_no_unwind_table_hides_no_scope() { nest(4, nullptr); }

// Their walks stop short, and their stacks lie in the thread's.
static void nor_does_it_join_two_fibers() {
  char within_threads[sizeof stacks_apart];
  const auto nest_two = [] {
    Kept outer;
    yield(), check_scope_is(outer.section);
    {
      Kept inner;
      yield(), check_scope_is(inner.section);
    }
    yield(), check_scope_is(outer.section);
  };
  work = [=] { beyond_the_walk(nest_two); };
  for (int round = 0; round < 30; ++round) start_fibers(within_threads), work(), finish_fibers();
}

static void nor_does_it_hide_one_on_a_fiber() {
  work = [] {
    Kept outer;
    std::unique_ptr<Kept> inner;
    beyond_the_walk([&] { inner = begin_far_down(); });
    check_scope_is(inner->section);
  };
  start_fibers(stacks_apart), is_done[2] = true, finish_fibers();
}

// The function's frame looks like a Boost fiber's first, so it must not return.
extern "C" void start_as_boost_does(void (*)());
asm(R"(.pushsection .text
.globl start_as_boost_does
start_as_boost_does:
  push %rax
  lea 1f(%rip), %rax
  push %rax
  jmp *%rdi
1:
  xor %rdi, %rdi
  call _exit@PLT
  hlt
.popsection)");

static void keep_one_on_the_heap() {
  const auto kept = begin_far_down();
  yield(), check_scope_is(kept->section);
}

static void keep_them_on_stacks_within_the_threads() {
  char within_threads[sizeof stacks_apart];
  for (int round = 0; round < 30; ++round) start_fibers(within_threads), finish_fibers();
}

static void boosts_fibers_may_lie_within_their_thread() {
  work = [] { start_as_boost_does([] { keep_one_on_the_heap(), is_done[running] = true, yield(); }); };
  keep_them_on_stacks_within_the_threads();
}

static void so_may_others_whose_start_is_unknown() {
  work = [] { beyond_the_walk(keep_one_on_the_heap); };
  keep_them_on_stacks_within_the_threads();
}

// Calls `at_bottom` below so many frames, with a scope in every `step`th.
__attribute__((noinline)) static void descend(Section &section, int levels, int step, const std::function<void()> &at_bottom) {
  if (levels == 0) return at_bottom();
  if (levels % step == 0) {
    const holdfast::Using scope(section);
    descend(section, levels - 1, step, at_bottom);
  } else {
    descend(section, levels - 1, step, at_bottom);
  }
  asm volatile("");
}

// The least of many, in this thread's CPU time.
static double seconds_for_a_scope(int levels, int step) {
  const auto now = [] {
    timespec time;
    CHECK(clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time) == 0);
    return time.tv_sec + time.tv_nsec / 1e9;
  };
  Section section(ours());
  double least = 1e9;
  descend(section, levels, step, [&] {
    for (int round = 0; round < 100; ++round) {
      const double start = now();
      for (int nth = 0; nth < 5; ++nth) const holdfast::Using scope(section);
      least = std::min(least, now() - start);
    }
  });
  return least;
}

static void a_scope_searches_its_stack_once() {
  const double within_one = seconds_for_a_scope(4000, 4000), within_many = seconds_for_a_scope(4000, 1);
  CHECK(within_many < 4 * within_one);
}

static void nested_scopes_take_memory_in_proportion() {
  Section section(ours());
  const std::size_t before = mallinfo2().uordblks;
  descend(section, 1500, 1, [=] {
    const bool is_in_proportion = mallinfo2().uordblks < before + 1500 * 4096;
    CHECK(is_in_proportion);
  });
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
  const Ptr<Account> account(fresh(HF_PAGE_SIZE));
  int tries = 0;
  // The pointer keeps the call in this thread.
  const auto body = [account, count = &tries](Section &) {
    const long balance = account->balance++;
    if (++*count == 1) std::thread([=] { poke(account.addr(), balance + 100); }).join();
    throw Thrown();
  };
  THROWS(Thrown, ours().run(body));
  CHECK((tries > 1) == runs_again);
  tries = 0;
  THROWS(Thrown, ours().call(account, body));
  CHECK((tries > 1) == runs_again);
  ours().run([=](Section &) { CHECK(account->balance == 200); });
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

static Task deposit(Ptr<Account> account) {
  Section section(ours());
  const holdfast::Using scope(section);
  co_await std::suspend_always();
  account->balance = 10;
  section.commit();
  const bool is_in_own_section = peek(account.addr()) == 10;
  CHECK(is_in_own_section);
}

static void so_do_coroutines() {
  for (const Task &task : {deposit(Ptr<Account>(fresh(64))), deposit(Ptr<Account>(fresh(64)))}) task.resume();
}

MAIN(CASE(fibers_keep_their_sections_apart), CASE(a_fiber_with_no_section_uses_its_threads), CASE(so_do_coroutines),
     CASE(a_fiber_that_is_being_destroyed_runs_no_further_try), CASE(a_scope_searches_its_stack_once),
     CASE(a_body_may_copy_a_fibers_stack_back_into_its_callers_frame),
     CASE(nor_does_it_hide_one_on_a_fiber), CASE(boosts_fibers_may_lie_within_their_thread), CASE(so_may_others_whose_start_is_unknown),
     CASE(nested_scopes_take_memory_in_proportion), CASE(a_frame_with_no_unwind_table_hides_no_scope), CASE(nor_does_it_join_two_fibers),
     CASE(a_fiber_may_change_threads_between_its_sections), CASE(the_newer_of_two_kept_scopes_wins), CASE(a_kept_scope_is_its_fibers))
