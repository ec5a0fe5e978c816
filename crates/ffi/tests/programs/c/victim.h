/* A second program, which is killed in the middle of its work. */
#ifndef VICTIM_H
#define VICTIM_H
#include <signal.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include "check.h"

/* Zeroed memory that a victim shares with its parent. */
static inline void *shared_with_victim(size_t len) {
  void *memory = mmap(NULL, len, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  CHECK(memory != MAP_FAILED);
  return memory;
}

/* A child attaches as `space`, and repeats `step` until it is killed, soon after `count` of them.
 * Returns how many steps returned. One more may have taken effect. */
static inline long kill_after(long count, void (*step)(long nth, void *arg), void *arg) {
  long *made = (long *)shared_with_victim(sizeof *made);
  int status;
  const pid_t child = fork();
  CHECK(child >= 0);
  if (child == 0) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    OK(hf_attach(cluster_file, &space));
    hf_set_timeout_ms(space, 60000);
    for (long nth = 0;; __atomic_store_n(made, ++nth, __ATOMIC_SEQ_CST)) step(nth, arg);
  }
  for (; __atomic_load_n(made, __ATOMIC_SEQ_CST) < count; usleep(1000)) CHECK(waitpid(child, &status, WNOHANG) == 0);
  CHECK(kill(child, SIGKILL) == 0 && waitpid(child, &status, 0) == child);
  CHECK(WIFSIGNALED(status) && WTERMSIG(status) == SIGKILL);
  return *made;
}
#endif
