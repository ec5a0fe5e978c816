#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>
// usage: d MBPS SECONDS variants...; letters: p written before, c end flushed via clean file, C frame too, o one slot
// file, s slots in the segment, t touch ahead, n no end, k no checkpoint, y DSYNC, j checkpoint by the log's thread, S
// small checkpoint writes
static double now() {
  struct timespec t;
  clock_gettime(CLOCK_MONOTONIC, &t);
  return t.tv_sec * 1e6 + t.tv_nsec / 1e3;
}
char **V;
int NV;
double rate, secs, t0;
pthread_barrier_t bar;
double st[6][32][8];
char *buf;
int cur() { return (long)((now() - t0) / 60000) % NV; }
int mk(int n, char *s, long falloc, long pre) {
  char p[99];
  sprintf(p, "dd/%d", n);
  mkdir(p, 0700);
  sprintf(p, "dd/%d/%s", n, s);
  int f = open(p, O_RDWR | O_CREAT | O_DIRECT, 0600);
  if (falloc)
    fallocate(f, 0, 0, falloc);
  for (long o = 0; o < pre; o += 1 << 20)
    pwrite(f, buf, pre < 1 << 20 ? pre : 1 << 20, o);
  fsync(f);
  return f;
}
#define H(c) strchr(V[v], c)
void *ck(void *a) {
  int n = (long)a;
  int f = mk(n, "ck", 0, 0);
  pthread_barrier_wait(&bar);
  pthread_barrier_wait(&bar);
  long o = 0;
  double due = t0;
  while (now() < t0 + secs) {
    int v = cur();
    long len = H('S') ? 65536 : H('L') ? 1 << 20 : 262144;
    due += len / (rate * .3);
    if (due > now())
      usleep(due - now());
    if (!H('k')) {
      pwrite(f, buf, len, o);
      o += len;
    }
  }
  return 0;
}
void *lg(void *a) {
  int n = (long)a;
  long P = 64 << 20;
  int fr = mk(n, "fresh", rate * secs * 1.1, 16384), pre = mk(n, "pre", P, P),
      e[2] = {mk(n, "e0", 0, 16384), mk(n, "e1", 0, 16384)}, cl = mk(n, "clean", 0, 4096);
  pthread_barrier_wait(&bar);
  pthread_barrier_wait(&bar);
  long o[2] = {16384, 16384};
  double last = now();
  for (int i = 0; now() < t0 + secs; i++) {
    int v = cur(), p = !!H('p'), f = p ? pre : fr;
    double t[5];
    t[0] = now();
    long len = (long)((t[0] - last) * rate + 4096) & ~4095;
    if (len > 4 << 20)
      len = 4 << 20;
    last = t[0];
    if (p && o[p] + len > P)
      o[p] = 16384;
    int ef = H('s') ? f : e[H('o') ? 0 : i & 1];
    int y = H('y') ? RWF_DSYNC : 0;
    pwritev2(f, &(struct iovec){buf, len}, 1, o[p], y);
    o[p] += len;
    t[1] = now();
    if (H('t'))
      futimens(ef, 0);
    if (!y)
      fdatasync(H('C') ? cl : f);
    t[2] = now();
    if (!H('n'))
      pwritev2(ef, &(struct iovec){buf, 8192}, 1, (i & 1) * 8192, y);
    t[3] = now();
    if (!H('n') && !y)
      fdatasync(H('c') ? cl : ef);
    t[4] = now();
    double *s = st[n][v];
    for (int k = 0; k < 4; k++)
      s[k] += t[k + 1] - t[k];
    s[4]++;
    s[5] += (t[4] - t[0]) * (t[4] - t[0]);
  }
  return 0;
}
int main(int c, char **v) {
  rate = atof(v[1]) / 6;
  secs = atof(v[2]) * 1e6;
  V = v + 3;
  NV = c - 3;
  buf = aligned_alloc(2 << 20, 4 << 20);
  madvise(buf, 4 << 20, MADV_HUGEPAGE);
  for (int i = 0; i < 4 << 20; i++)
    buf[i] = rand();
  mkdir("dd", 0700);
  pthread_barrier_init(&bar, 0, 13);
  pthread_t t[12];
  for (long i = 0; i < 12; i++)
    pthread_create(t + i, 0, i < 6 ? lg : ck, (void *)(i % 6));
  pthread_barrier_wait(&bar);
  t0 = now();
  pthread_barrier_wait(&bar);
  for (int i = 0; i < 12; i++)
    pthread_join(t[i], 0);
  struct timespec r;
  clock_getres(CLOCK_REALTIME_COARSE, &r);
  printf("tick %ld us\n", r.tv_nsec / 1000);
  for (int i = 0; i < NV; i++) {
    double s[8] = {0};
    for (int n = 0; n < 6; n++)
      for (int k = 0; k < 8; k++)
        s[k] += st[n][i][k];
    double a = s[0] + s[1] + s[2] + s[3];
    printf("%s: %.0f met %.0f = %.0f %.0f %.0f %.0f\n", V[i], a / s[4], s[5] / a, s[0] / s[4], s[1] / s[4], s[2] / s[4],
           s[3] / s[4]);
  }
  system("rm -r dd");
}
