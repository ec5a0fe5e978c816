/* usage: CLUSTER_FILE HAS_LOAD */
#include <holdfast.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>

static hf_status take(hf_section *section, void *mibs) { return hf_alloc(section, (size_t)mibs << 20, 0, &(hf_addr){0}); }

int main(int argc, char **argv) {
  hf_space *space, *loader;
  hf_section *load;
  if (hf_attach(argv[1], &space) || hf_attach(argv[1], &loader) || hf_run(space, 0, take, (void *)600)) return 2;
  if (hf_begin(loader, HF_LOAD, &load)) return 2;
  while (atoi(argv[2]) && take(load, (void *)1)) hf_retry(load);
  const time_t began = time(0);
  for (int nth = 0; nth < 3; nth++)
    if (hf_run(space, 0, take, (void *)600) != HF_NO_SPACE) return 2;
  printf("%ld\n", time(0) - began);
}
