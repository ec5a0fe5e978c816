/* usage: FILE apart|among. A load builds a queue of 520 MiB, with or without a block of its own after each leaf. A section destroys the queue,
 * and the program prints that one's status. */
#include <holdfast/collections.h>
#include <stdio.h>
#include <string.h>

enum { LEAVES = 520 * 128, LEAF_BYTES = 8192, PER_LEAF = 4 };
static hf_collection queue;
static char value[1024];

static hf_status build(hf_section *section, void *way) {
  hf_addr other;
  hf_status status = hf_queue_create(section, sizeof value, 1, &queue);
  for (uint64_t nth = 0; nth < LEAVES * PER_LEAF && !status; ++nth) {
    status = hf_queue_push(section, &queue, nth, value, sizeof value);
    if (!status && nth % PER_LEAF == 0 && !strcmp(way, "among")) status = hf_alloc(section, LEAF_BYTES, 0, &other);
  }
  return status;
}

static hf_status destroy(hf_section *section, void *unused) { return hf_queue_destroy(section, &queue); }

int main(int argc, char **argv) {
  hf_space *space;
  if (hf_attach(argv[1], &space)) return puts(hf_last_error()), 2;
  hf_set_timeout_ms(space, 120000);
  if (hf_run(space, HF_LOAD, build, argv[2])) return puts(hf_last_error()), 2;
  const hf_status status = hf_run(space, 0, destroy, NULL);
  printf("%s %s\n", hf_status_name(status), status ? hf_last_error() : "");
  hf_detach(space);
}
