/* usage: CLUSTER_FILE SETS_VARIABLES. It has one thread. */
#include <holdfast.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>

static hf_status next(hf_section *section, const void *input, size_t len, void *output, void *arg) {
  hf_status status = hf_read(section, HF_SPACE_BASE, output, 8);
  ++*(long *)output;
  return status ? status : hf_write(section, HF_SPACE_BASE, output, 8);
}

int main(int argc, char **argv) {
  hf_space *space;
  if (hf_attach(argv[1], &space) || hf_define_shared(space, "next", next, 8, 0, 0, 0)) return 2;
  const int count = atoi(argv[2]) ? 200 : 0;
  for (time_t end = time(0) + 15; time(0) < end;) {
    long number;
    char name[32];
    if (hf_call(space, "next", HF_SPACE_BASE, 0, 0, &number)) return 2;
    /* As before it starts a job. */
    if (count) clearenv();
    for (int nth = 0; nth < count; nth++) sprintf(name, "JOB_%d", nth), setenv(name, "1", 1);
  }
  hf_statistics stats;
  hf_stats(space, &stats, sizeof stats);
  printf("sent %ld\n", (long)stats.calls_sent);
}
