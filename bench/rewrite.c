/* The main job through the C interface, to see what a C program pays: its allocator is glibc's, and it calls across
 * the library's edge. `holdfast bench rewrite` is the one that survives faults and audits every record.
 *
 *     cc -O2 -Iinclude bench/rewrite.c -Ltarget/release -lholdfast -lpthread -o rewrite
 *     LD_LIBRARY_PATH=target/release ./rewrite CLUSTER_FILE THREADS SECONDS [one-by-one]
 *
 * `bench/box --language c` does both, on a fresh cluster.
 *
 * With `one-by-one` it does not prefetch, so each record costs a round trip.
 */
#define _GNU_SOURCE
#include "rewrite.h"

#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

#ifndef PAGES
#define PAGES (1 << 18)
#endif

enum { RECORDS_PER_PAGE = 16, MAX_HOMES = 1024, HOT_ONE_IN = 20 };
enum { BATCH_PAGES = 64, BATCH_RECORDS = BATCH_PAGES * RECORDS_PER_PAGE };
enum { BIN_US = 10, BINS = 100000 };
#ifndef WARMUP_S
#define WARMUP_S 1
#endif

typedef struct { uint64_t balance, writes; hf_addr at; } totals;

static hf_space *space;
static hf_addr data;
static int prefetches;
static struct { uint32_t *pages, count; } homes[MAX_HOMES];
static uint32_t home_count;
static double start, end;
static atomic_uint_fast64_t acknowledged_writes, measured_tries, slowest_us, latencies[BINS];

static void check(hf_status status) {
  if (status == HF_OK) return;
  fprintf(stderr, "%s\n", hf_last_error());
  exit(1);
}

static double seconds_on(clockid_t clock) {
  struct timespec time;
  clock_gettime(clock, &time);
  return time.tv_sec + time.tv_nsec * 1e-9;
}

static double now(void) { return seconds_on(CLOCK_REALTIME); }

static double cpu_seconds_at(double moment) {
  while (now() < moment) usleep(1000);
  return seconds_on(CLOCK_PROCESS_CPUTIME_ID);
}

static uint64_t mix(uint64_t a, uint64_t b) {
  __uint128_t product = (__uint128_t)a * b;
  return (uint64_t)product ^ (uint64_t)(product >> 64);
}

static uint64_t draw(uint64_t *state) {
  *state += 0x9e3779b97f4a7c15;
  return mix(*state, *state ^ 0xd1342543de82ef95);
}

static uint64_t checksum(const record *r, hf_addr at) {
  uint64_t sum = at + mix(r->balance ^ 0x9e3779b97f4a7c15, r->writes ^ 0xd1342543de82ef95);
  for (int i = 0; i < 29; i++) sum += mix(r->filler[i] ^ at, 0x9e3779b97f4a7c15 + 2 * i);
  return sum;
}

static void seal(record *r, hf_addr at, uint64_t *random) {
  for (int i = 0; i < 29; i++) r->filler[i] = draw(random);
  r->checksum = checksum(r, at);
}

static void require_whole(const record *r, hf_addr at) {
  if (r->checksum == checksum(r, at)) return;
  fprintf(stderr, "the record at %#lx has a wrong checksum\n", at);
  exit(1);
}

static hf_status find_data(hf_section *section, void *unused) {
  (void)unused;
  hf_status status = hf_root_get(section, "bench/rewrite.c", &data);
  if (status || data || (status = hf_alloc(section, (size_t)PAGES * HF_PAGE_SIZE, 0, &data))) return status;
  return hf_root_set(section, "bench/rewrite.c", data);
}

/* Sums one batch of records, and loads it if it is missing. */
static hf_status survey_batch(hf_section *section, void *arg) {
  static record batch[BATCH_RECORDS];
  totals *sums = arg;
  hf_status status = hf_read(section, sums->at, batch, sizeof batch);
  if (status) return status;
  int is_missing = batch[0].checksum == 0 && batch[0].filler[0] == 0;
  uint64_t random = sums->at ^ (uint64_t)(now() * 1e6);
  sums->balance = sums->writes = 0;
  for (size_t i = 0; i < BATCH_RECORDS; i++) {
    if (is_missing) seal(&batch[i], sums->at + i * sizeof(record), &random);
    require_whole(&batch[i], sums->at + i * sizeof(record));
    sums->balance += batch[i].balance;
    sums->writes += batch[i].writes;
  }
  return is_missing ? hf_write(section, sums->at, batch, sizeof batch) : HF_OK;
}

static totals survey(void) {
  totals all = {0};
  for (size_t page = 0; page < PAGES; page += BATCH_PAGES) {
    totals batch = {.at = data + page * HF_PAGE_SIZE};
    check(hf_run(space, 0, survey_batch, &batch));
    all.balance += batch.balance;
    all.writes += batch.writes;
  }
  return all;
}

static void sort_pages_by_home(void) {
  for (uint32_t page = 0; page < PAGES; page++) {
    uint32_t home = hf_home_of(space, data + (hf_addr)page * HF_PAGE_SIZE);
    if (home >= MAX_HOMES) continue;
    if (!homes[home].pages) homes[home].pages = malloc(PAGES * sizeof(uint32_t));
    homes[home].pages[homes[home].count++] = page;
    if (home >= home_count) home_count = home + 1;
  }
}

static hf_addr draw_page(uint32_t home, uint64_t *random) {
  uint32_t past_hot = draw(random) % 10 < 6 ? 0 : 1 + draw(random) % (HOT_ONE_IN - 1);
  uint32_t place = draw(random) % (homes[home].count / HOT_ONE_IN) * HOT_ONE_IN + past_hot;
  return data + (hf_addr)homes[home].pages[place] * HF_PAGE_SIZE;
}

static void draw_picks(worker *w) {
  uint32_t chosen[12];
  size_t count = 3 + draw(&w->random) % 18, spread = 4 + draw(&w->random) % 9;
  if (spread > count) spread = count;
  if (spread > home_count) spread = home_count;
  for (size_t n = 0; n < spread;) {
    size_t same = 0;
    chosen[n] = draw(&w->random) % home_count;
    while (chosen[same] != chosen[n]) same++;
    n += same == n;
  }
  for (w->count = 0; w->count < count;) {
    hf_addr page = draw_page(chosen[w->count < spread ? w->count : draw(&w->random) % spread], &w->random);
    size_t same = 0;
    while (same < w->count && w->picks[same].addr / HF_PAGE_SIZE != page / HF_PAGE_SIZE) same++;
    if (same == w->count)
      w->picks[w->count++] = (hf_range){page + draw(&w->random) % RECORDS_PER_PAGE * sizeof(record), sizeof(record)};
  }
}

void credit(worker *w, size_t nth, record *r) {
  require_whole(r, w->picks[nth].addr);
  if (nth == 0) w->moved = 0;
  uint64_t amount = nth + 1 < w->count ? draw(&w->random) : -w->moved;
  w->moved += amount;
  r->balance += amount;
  r->writes++;
  seal(r, w->picks[nth].addr, &w->random);
}

#ifndef SECTIONS_IN_CPP
static hf_status rewrite(hf_section *section, void *arg) {
  worker *w = arg;
  w->tries++;
  hf_status status = w->prefetches ? hf_prefetch(section, w->picks, w->count) : HF_OK;
  for (size_t i = 0; i < w->count && !status; i++) {
    record r;
    if ((status = hf_read(section, w->picks[i].addr, &r, sizeof r))) break;
    credit(w, i, &r);
    status = hf_write(section, w->picks[i].addr, &r, sizeof r);
  }
  return status;
}

hf_space *attach(const char *cluster_file) {
  hf_space *attached;
  check(hf_attach(cluster_file, &attached));
  return attached;
}

void commit_picks(worker *w) { check(hf_run(space, 0, rewrite, w)); }

void detach(void) { hf_detach(space); }
#endif

static void *work(void *number) {
  worker w = {.random = mix((uintptr_t)number + 1, (uint64_t)(now() * 1e9) * 0x9e3779b97f4a7c15), .prefetches = prefetches};
  uint64_t writes = 0, tries = 0;
  for (double began = now(); began < end;) {
    draw_picks(&w);
    w.tries = 0;
    commit_picks(&w);
    writes += w.count;
    double ended = now(), bin = (ended - began) * 1e6 / BIN_US;
    uint_fast64_t took_us = (ended - began) * 1e6, most_us = slowest_us;
    while (ended >= start && took_us > most_us && !atomic_compare_exchange_weak(&slowest_us, &most_us, took_us)) continue;
    if (ended >= start && ended < end) {
      atomic_fetch_add_explicit(&latencies[bin < BINS ? (size_t)bin : BINS - 1], 1, memory_order_relaxed);
      tries += w.tries;
    }
    began = ended;
  }
  acknowledged_writes += writes;
  measured_tries += tries;
  return NULL;
}

static double quantile_ms(uint64_t sections, double quantile) {
  size_t bin = 0;
  for (uint64_t seen = latencies[0]; seen < sections * quantile;) seen += latencies[++bin];
  return bin * BIN_US / 1e3;
}

int main(int argc, char **argv) {
  if (argc < 4 || atoi(argv[2]) < 1 || atof(argv[3]) <= 0) {
    fprintf(stderr, "usage: %s CLUSTER_FILE THREADS SECONDS [one-by-one]\n", argv[0]);
    return 2;
  }
  size_t thread_count = atoi(argv[2]);
  prefetches = argc < 5 || strcmp(argv[4], "one-by-one") != 0;
  space = attach(argv[1]);
  check(hf_run(space, 0, find_data, NULL));
  sort_pages_by_home();
  totals before = survey();

  start = now() + WARMUP_S;
  end = start + atof(argv[3]);
  fprintf(stderr, "measuring for %s s from unix time %.3f\n", argv[3], start);
  pthread_t *threads = calloc(thread_count, sizeof *threads);
  for (size_t i = 0; i < thread_count; i++)
    if (pthread_create(&threads[i], NULL, work, (void *)i)) return perror("cannot start a thread"), 1;
  double cpu_before = cpu_seconds_at(start), cpu = cpu_seconds_at(end) - cpu_before;
  for (size_t i = 0; i < thread_count; i++) pthread_join(threads[i], NULL);

  totals after = survey();
  int verified = after.balance == 0 && after.writes - before.writes == acknowledged_writes;
  uint64_t sections = 0;
  for (size_t bin = 0; bin < BINS; bin++) sections += latencies[bin];
  double counted = sections ? sections : 1;
  printf("{\"sections_per_s\": %.0f, \"sections\": %lu, \"p50_ms\": %.2f, \"p99_ms\": %.2f, \"max_ms\": %.2f, ",
         sections / (end - start), sections, quantile_ms(sections, 0.5), quantile_ms(sections, 0.99), slowest_us / 1e3);
  printf("\"tries_per_section\": %.3f, \"bench_cpu_us_per_section\": %.1f, \"verified\": %s, \"problems\": [%s]}\n",
         measured_tries / counted, cpu * 1e6 / counted, verified ? "true" : "false",
         verified ? "" : "\"the sum of the balances or of the writes is wrong\"");
  detach();
  return !verified;
}
