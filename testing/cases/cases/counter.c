// Counts up a word in each of six stripes until it is terminated, and prints each count that is confirmed.
#include <holdfast.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

static volatile sig_atomic_t is_stopped;
static void stop(int number) { is_stopped = number; }

static hf_status count(hf_section *section, void *word) {
  hf_status status = HF_OK;
  for (uint64_t stripe = 0; stripe < 6 && status == HF_OK; stripe++) {
    uint64_t at = 0x200000000000 + (stripe << 16);
    if ((status = hf_read(section, at, word, 8)) != HF_OK) break;
    ++*(uint64_t *)word;
    status = hf_write(section, at, word, 8);
  }
  return status;
}

int main(int argc, char **argv) {
  hf_space *space;
  signal(SIGTERM, stop);
  hf_status status = hf_attach(argv[argc - 1], &space);
  if (status == HF_OK) hf_set_timeout_ms(space, 120000);
  for (uint64_t word; status == HF_OK && !is_stopped; usleep(1000)) {
    if ((status = hf_run(space, 0, count, &word)) == HF_OK) dprintf(1, "%lu\n", word);
  }
  if (status != HF_OK) return fprintf(stderr, "%s\n", hf_last_error()), 1;
  hf_detach(space);
}
