/* A program that links to the library and makes no use of it finds the C library as it always was.
 * With -DPLUGIN this is a library for that program to load. */
#include <dlfcn.h>
#include <holdfast.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

static void say_goodbye(void) { puts("goodbye"); }

#ifdef PLUGIN
static void *start_work(void *unused) {
  atexit(say_goodbye);
  return unused;
}

/* The loader holds its lock meanwhile. */
__attribute__((constructor)) static void start(void) {
  pthread_t thread;
  if (pthread_create(&thread, NULL, start_work, NULL) != 0 || pthread_join(thread, NULL) != 0) abort();
}
#else
/* Each case is a process of its own, so that its atexit is the first. */
int main(int argc, char **argv) {
  if (argc > 1 && strcmp(argv[1], "plugin") == 0) {
    if (!dlopen("./libplugin.so", RTLD_NOW)) abort();
  } else {
    if (dlopen("./missing.so", RTLD_NOW)) abort();
    atexit(say_goodbye);
    if (!dlerror()) abort();
  }
  printf("%d, ", hf_hears_of_exit());
  exit(7);
}
#endif
