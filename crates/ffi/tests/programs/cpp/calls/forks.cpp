// A fork while another thread has the loader's list of libraries locked on Holdfast's behalf.
#include <sys/wait.h>

#include <atomic>
#include <holdfast/plain.hpp>
#include <thread>

#include "../check.hpp"

static std::atomic<bool> must_linger, is_lingering;

// Takes the place of the C library's, and once stays long in it.
extern "C" HOLDFAST_PURE int dl_iterate_phdr(int (*visit)(dl_phdr_info *, std::size_t, void *), void *argument) {
  const auto real = reinterpret_cast<decltype(&dl_iterate_phdr)>(dlsym(RTLD_NEXT, "dl_iterate_phdr"));
  const auto linger = [](dl_phdr_info *, std::size_t, void *) {
    is_lingering = true;
    usleep(500'000);
    return 1;
  };
  if (must_linger.exchange(false)) real(linger, nullptr);
  return real(visit, argument);
}

static hf_status do_nothing(hf_section *, const void *, std::size_t, void *, void *) { return HF_OK; }

template <class Work>
static void a_child_can_define_after_a_fork_during(Work work) {
  is_lingering = false;
  must_linger = true;
  std::thread other(work);
  alarm(120);
  while (!is_lingering) usleep(1000);
  const pid_t child = fork();
  if (child == 0) {
    alarm(60);
    const holdfast::Space own(cluster_file);
    _exit(hf_define_shared(own.handle(), "the child's", do_nothing, 0, nullptr, nullptr, 0));
  }
  int status;
  CHECK(waitpid(child, &status, 0) == child && status == 0);
  other.join();
}

__attribute__((noipa)) static void read_letter(void *text) { CHECK(*static_cast<const char *>(text) == 'A'); }

// As an executor's thread does it.
static void a_run_that_reads_a_constant() {
  a_child_can_define_after_a_fork_during([] {
    char call = 0;
    const auto body = [](void *) { read_letter(const_cast<char *>("Albany")); };
    OK(holdfast::plain::detail::holdfast_plain_execute(nullptr, body, &call, sizeof call, nullptr, 0, [](void *) { return HF_OK; }));
  });
}

static void a_definition() {
  a_child_can_define_after_a_fork_during([] { OK(hf_define_shared(space, "the parent's", do_nothing, 0, nullptr, nullptr, 0)); });
}

MAIN(CASE(a_run_that_reads_a_constant), CASE(a_definition))
