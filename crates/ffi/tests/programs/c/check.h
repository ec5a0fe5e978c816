/* What the test programs share. Each takes a cluster file, and then the name of one case, or none for all. */
#ifndef CHECK_H
#define CHECK_H
#include <holdfast.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#define KIB ((size_t)1 << 10)
#define MIB ((size_t)1 << 20)
#define COUNT(array) (sizeof(array) / sizeof *(array))

#define CHECK(condition)                                                                             \
  do {                                                                                               \
    if (!(condition)) {                                                                              \
      fprintf(stderr, "%s:%d: %s (last error: %s)\n", __FILE__, __LINE__, #condition, hf_last_error()); \
      _exit(1);                                                                                      \
    }                                                                                                \
  } while (0)
#define IS(wanted, call)                                                                             \
  do {                                                                                               \
    const hf_status got_ = (call);                                                                   \
    if (got_ != (wanted)) {                                                                          \
      fprintf(stderr, "%s:%d: %s gave %s: %s\n", __FILE__, __LINE__, #call, hf_status_name(got_), hf_last_error()); \
      _exit(1);                                                                                      \
    }                                                                                                \
  } while (0)
#define OK(call) IS(HF_OK, call)
/* For a body: passes on the first failure. */
#define TRY(call)                   \
  do {                              \
    const hf_status got_ = (call);  \
    if (got_ != HF_OK) return got_; \
  } while (0)

static const char *cluster_file;
static hf_space *space;

static inline hf_section *begin(unsigned flags) {
  hf_section *section;
  OK(hf_begin(space, flags, &section));
  return section;
}

static inline void commit_and_end(hf_section *section) {
  OK(hf_commit(section));
  hf_end(section);
}

static inline int64_t get(hf_section *section, hf_addr addr) {
  int64_t value;
  OK(hf_read(section, addr, &value, sizeof value));
  return value;
}

static inline void put(hf_section *section, hf_addr addr, int64_t value) { OK(hf_write(section, addr, &value, sizeof value)); }

/* As hf_run, but it commits by itself inside a body too, where tests use it to stage a conflict. */
static inline hf_status run_apart(hf_status (*body)(hf_section *, void *), void *arg) {
  hf_section *section;
  hf_status status = hf_begin(space, 0, &section);
  for (int again = status == HF_OK; again;) status = hf_finish(section, body(section, arg), &again);
  hf_end(section);
  return status;
}

/* These three are sections of their own. */
static inline int64_t peek(hf_addr addr) {
  hf_section *section = begin(HF_READ_ONLY);
  const int64_t value = get(section, addr);
  commit_and_end(section);
  return value;
}

typedef struct { hf_addr addr; int64_t value; } word;
static inline hf_status poke_body(hf_section *section, void *arg) {
  return hf_write(section, ((word *)arg)->addr, &((word *)arg)->value, 8);
}
static inline void poke(hf_addr addr, int64_t value) {
  word change = {addr, value};
  OK(run_apart(poke_body, &change));
}

static inline hf_status fresh_body(hf_section *section, void *arg) {
  return hf_alloc(section, ((hf_range *)arg)->len, 0, &((hf_range *)arg)->addr);
}
static inline hf_addr fresh(size_t len) {
  hf_range block = {0, len};
  OK(run_apart(fresh_body, &block));
  return block.addr;
}

static inline void count_one(hf_addr addr, size_t len, void *count) { (void)addr, (void)len, ++*(size_t *)count; }
static inline size_t live_blocks(void) {
  size_t count = 0;
  hf_section *section = begin(HF_READ_ONLY);
  OK(hf_each_allocation(section, count_one, &count));
  hf_end(section);
  return count;
}

/* Each thread gets its number. */
static inline void in_threads(size_t count, void *(*work)(void *)) {
  pthread_t *threads = (pthread_t *)calloc(count, sizeof *threads);
  for (size_t nth = 0; nth < count; ++nth) CHECK(pthread_create(&threads[nth], NULL, work, (void *)nth) == 0);
  for (size_t nth = 0; nth < count; ++nth) pthread_join(threads[nth], NULL);
  free(threads);
}

/* Tells the test what to do to the cluster, and waits until it has. */
static inline void request(const char *fault) {
  printf("%s\n", fault);
  fflush(stdout);
  CHECK(getchar() == '\n');
}

typedef struct { const char *name; void (*run)(void); } test_case;
#define CASE(function) {#function, function}

static inline int run_cases(int argc, char **argv, const test_case *cases, size_t count) {
  size_t ran = 0;
  OK(hf_attach(cluster_file = argv[1], &space));
  for (size_t nth = 0; nth < count; ++nth) {
    if (argc > 2 && strcmp(argv[2], cases[nth].name) != 0) continue;
    fprintf(stderr, "%s\n", cases[nth].name);
    cases[nth].run();
    ++ran;
  }
  hf_detach(space);
  return ran == 0;
}
#define MAIN(...)                                       \
  int main(int argc, char **argv) {                     \
    static const test_case cases[] = {__VA_ARGS__};     \
    return run_cases(argc, argv, cases, COUNT(cases));  \
  }
#endif
