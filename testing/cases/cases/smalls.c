/* smalls FILE BLOCKS BYTES: allocates and fills so many blocks. With BYTES 0, sets so many roots. */
#include <holdfast.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
static size_t bytes; static long at;
static hf_status some(hf_section *section, void *unused) {
  char content[4096]; memset(content, 7, sizeof content);
  for (int nth = 0; nth < 2000; nth++) {
    hf_addr block; char name[40]; sprintf(name, "shipment-%ld", at + nth);
    hf_status status = hf_alloc(section, bytes ? bytes : 16, 0, &block);
    if (status || (status = bytes ? hf_write(section, block, content, bytes) : hf_root_set(section, name, block))) return status;
  }
  return HF_OK;
}
int main(int count, char **words) {
  hf_space *space; bytes = atol(words[3]);
  if (hf_attach(words[1], &space)) return 1;
  for (; at < atol(words[2]); at += 2000) if (hf_run(space, 0, some, NULL)) return puts(hf_last_error()), 1;
  hf_detach(space);
}
