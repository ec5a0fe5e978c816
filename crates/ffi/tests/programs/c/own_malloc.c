/* A program whose `malloc` is its own, and whose first calls come from several threads at once. */
#include <holdfast.h>
#include <malloc.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { THREADS = 4, HEADER = 16 };

static _Alignas(HEADER) char pool[16 << 20];
static atomic_size_t used;

void *malloc(size_t len) {
  size_t at = atomic_fetch_add(&used, HEADER + (len + HEADER - 1) / HEADER * HEADER);
  if (at + HEADER + len > sizeof pool) return NULL;
  memcpy(pool + at, &len, sizeof len);
  return pool + at + HEADER;
}

void *calloc(size_t count, size_t len) { return malloc(count * len); }

void free(void *block) { (void)block; }

void *realloc(void *old, size_t len) {
  size_t old_len = 0;
  if (old) memcpy(&old_len, (char *)old - HEADER, sizeof old_len);
  void *block = malloc(len);
  if (block && old) memcpy(block, old, old_len < len ? old_len : len);
  return block;
}

static pthread_barrier_t start;

static void *attach(void *cluster_file) {
  hf_space *space;
  pthread_barrier_wait(&start);
  if (hf_attach(cluster_file, &space) != HF_OK) abort();
  hf_detach(space);
  return NULL;
}

int main(int count, char **args) {
  if (count < 2) return 2;
  if (mallinfo2().arena == 0) {
    fputs("the C library's heap is not set up, so the threads would race to do that\n", stderr);
    return 1;
  }
  pthread_t threads[THREADS];
  pthread_barrier_init(&start, NULL, THREADS);
  for (int nth = 0; nth < THREADS; nth++) pthread_create(&threads[nth], NULL, attach, args[1]);
  for (int nth = 0; nth < THREADS; nth++) pthread_join(threads[nth], NULL);
  return 0;
}
