/* usage: stolen-job-refused CLUSTER_FILE HELPS
 * A pool of two threads has two independent jobs, each a section on a line of its own. The first one's body waits for a computation
 * that the other thread has taken. As in rayon and TBB, a thread that waits so runs other jobs meanwhile, if HELPS is 1. */
#include <holdfast.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>

static hf_space *space;
static int helps, next_job;
static hf_status ended[2];

static void run_queued_jobs(void);

static void *compute(void *cost) { return *(int64_t *)cost = 10, NULL; }

static hf_status plan(hf_section *section, void *job) {
  int64_t cost;
  pthread_t thief;
  pthread_create(&thief, NULL, compute, &cost);
  if (helps) run_queued_jobs();
  pthread_join(thief, NULL);
  return hf_add(section, HF_SPACE_BASE + *(int *)job * HF_PAGE_SIZE, cost);
}

/* Each job leaves the queue once, however often any body runs. */
static void run_queued_jobs(void) {
  while (next_job < 2) {
    int job = next_job++;
    ended[job] = hf_run(space, 0, plan, &job);
  }
}

int main(int argc, char **argv) {
  if (hf_attach(argv[1], &space)) return puts(hf_last_error()), 1;
  helps = atoi(argv[2]);
  run_queued_jobs();
  printf("%s %s\n", hf_status_name(ended[0]), hf_status_name(ended[1]));
  hf_detach(space);
}
