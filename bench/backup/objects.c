/* Fills a space with objects of 256 bytes, or checks them: objects CLUSTER_FILE fill|check MEBIBYTES */
#include <holdfast.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { WORDS = 32, PER_MEBIBYTE = 4096, THREADS = 24 };

static hf_space *space;
static int is_filling;
static atomic_long mebibytes_left;

#define TRY(call) \
  for (hf_status status = (call); status != HF_OK;) return status

/* An object's words follow from its address. */
static void make(hf_addr addr, uint64_t words[WORDS]) {
  for (int nth = 0; nth < WORDS; nth++) words[nth] = addr = (addr ^ addr >> 29) * 0x9e3779b97f4a7c15u + 1;
}

/* Each mebibyte has a root, which leads to a list of its objects. */
static hf_status fill(hf_section *section, void *name) {
  hf_addr list, addrs[PER_MEBIBYTE];
  uint64_t words[WORDS];
  for (int nth = 0; nth < PER_MEBIBYTE; nth++) {
    TRY(hf_alloc(section, sizeof words, 0, &addrs[nth]));
    make(addrs[nth], words);
    TRY(hf_write(section, addrs[nth], words, sizeof words));
  }
  TRY(hf_alloc(section, sizeof addrs, 0, &list));
  TRY(hf_write(section, list, addrs, sizeof addrs));
  return hf_root_set(section, name, list);
}

static hf_status check(hf_section *section, void *name) {
  hf_addr list, addrs[PER_MEBIBYTE];
  hf_range ranges[PER_MEBIBYTE];
  uint64_t words[WORDS], found[WORDS];
  TRY(hf_root_get(section, name, &list));
  TRY(hf_read(section, list, addrs, sizeof addrs));
  for (int nth = 0; nth < PER_MEBIBYTE; nth++) ranges[nth] = (hf_range){addrs[nth], sizeof words};
  TRY(hf_prefetch(section, ranges, PER_MEBIBYTE));
  for (int nth = 0; nth < PER_MEBIBYTE; nth++) {
    make(addrs[nth], words);
    TRY(hf_read(section, addrs[nth], found, sizeof found));
    if (memcmp(words, found, sizeof words) != 0) return HF_INVALID;
  }
  return HF_OK;
}

static void *work(void *unused) {
  for (long left; (left = mebibytes_left--) > 0;) {
    char name[32];
    snprintf(name, sizeof name, "mebibyte %ld", left);
    hf_status status = is_filling ? hf_run(space, 0, fill, name) : hf_run(space, HF_READ_ONLY, check, name);
    if (status != HF_OK) {
      fprintf(stderr, "%s has failed, or is wrong: status %d\n", name, status);
      _Exit(1);
    }
  }
  return unused;
}

int main(int count, char **words) {
  if (count != 4 || hf_attach(words[1], &space) != HF_OK) return 2;
  is_filling = strcmp(words[2], "fill") == 0;
  mebibytes_left = atol(words[3]);
  pthread_t threads[THREADS];
  for (int nth = 0; nth < THREADS; nth++) {
    if (pthread_create(&threads[nth], NULL, work, NULL) != 0) return 2;
  }
  for (int nth = 0; nth < THREADS; nth++) pthread_join(threads[nth], NULL);
  hf_detach(space);
}
