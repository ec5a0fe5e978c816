// What a body runs by itself must not commit once for each of its tries. Code that merely shares a thread with a body may.
#include <sys/wait.h>
#include <ucontext.h>

#include <csetjmp>

#include "check.hpp"

using holdfast::Section;

static const hf_addr account = HF_SPACE_BASE;

static hf_status deposit(hf_section *section, void *) { return hf_add(section, account, 1); }
static hf_status deposit_by_call(hf_section *section, const void *, size_t, void *, void *) { return deposit(section, nullptr); }
static const auto typed_deposit = [](Section &section) { holdfast::check(deposit(section.handle(), nullptr)); };

template <class Work>
static hf_status status_of(Work work) try {
  return work(), HF_OK;
} catch (const holdfast::Error &error) {
  return error.status();
}

static void each_deposit_gives(hf_status status) {
  const std::int64_t before = peek(account);
  OK(hf_define(space, "deposit", deposit_by_call, 0, nullptr));
  IS(status, hf_run(space, 0, deposit, nullptr));
  IS(status, hf_run(space, HF_LOAD, deposit, nullptr));
  IS(status, hf_call(space, "deposit", account, nullptr, 0, nullptr));
  IS(status, status_of([] { ours().run(typed_deposit); }));
  IS(status, status_of([] { ours().load(typed_deposit); }));
  IS(status, status_of([] { ours().call(account, typed_deposit); }));
  CHECK(ours().run_read_only([](Section &section) { return get(section.handle(), account); }) == before + (status == HF_OK ? 6 : 0));
}

static void in_c_body(unsigned flags, void (*work)()) {
  OK(hf_run(space, flags, [](hf_section *, void *its) { return (*static_cast<void (**)()>(its))(), HF_OK; }, &work));
}

static void every_body_refuses_every_writer() {
  for (const unsigned flags : {0u, HF_READ_ONLY, HF_LOAD}) {
    in_c_body(flags, [] { each_deposit_gives(HF_INVALID); });
    ours().run([](Section &) { each_deposit_gives(HF_INVALID); }, static_cast<holdfast::Mode>(flags));
  }
  ours().snapshot(std::chrono::minutes(10)).run([](Section &) { each_deposit_gives(HF_INVALID); });
  each_deposit_gives(HF_OK);
}

static ucontext_t home, fiber;

static void make_fiber(char *stack, void (*work)()) {
  CHECK(getcontext(&fiber) == 0);
  fiber.uc_stack.ss_sp = stack;
  fiber.uc_stack.ss_size = MIB;
  fiber.uc_link = &home;
  makecontext(&fiber, work, 0);
}

static void another_fiber_is_outside_the_body() {
  static char apart[MIB];
  char within_threads[MIB];
  for (char *stack : {apart, within_threads}) {
    make_fiber(stack, [] { each_deposit_gives(HF_OK); });
    in_c_body(0, [] { swapcontext(&home, &fiber), each_deposit_gives(HF_INVALID); });
    make_fiber(stack, [] { in_c_body(0, [] { swapcontext(&fiber, &home), each_deposit_gives(HF_INVALID); }); });
    swapcontext(&home, &fiber);
    each_deposit_gives(HF_OK);
    swapcontext(&home, &fiber);
  }
}

static void so_are_a_forked_child_and_an_exit_handler() {
  in_c_body(0, [] {
    const pid_t child = fork();
    if (child == 0) {
      OK(hf_attach(cluster_file, &space));
      atexit([] { _exit(hf_run(space, 0, deposit, nullptr)); });
      in_c_body(0, [] { exit(1); });
    }
    int status;
    CHECK(waitpid(child, &status, 0) == child && status == 0);
  });
}

static void so_is_the_place_that_a_body_has_jumped_to() {
  static std::jmp_buf outside;
  if (setjmp(outside) == 0) in_c_body(0, [] { std::longjmp(outside, 1); });
  every_body_refuses_every_writer();
}

MAIN(CASE(every_body_refuses_every_writer), CASE(another_fiber_is_outside_the_body), CASE(so_are_a_forked_child_and_an_exit_handler),
     CASE(so_is_the_place_that_a_body_has_jumped_to))
