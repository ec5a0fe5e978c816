/* What rewrite.c shares with rewrite.cpp, which makes the same sections through the C++ interface. */
#ifndef BENCH_REWRITE_H
#define BENCH_REWRITE_H

#include <holdfast.h>

#ifdef __cplusplus
extern "C" {
#endif

enum { MAX_PICKS = 20 };

typedef struct { uint64_t balance, writes, filler[29], checksum; } record;
typedef struct { uint64_t random, tries, moved; size_t count; hf_range picks[MAX_PICKS]; int prefetches; } worker;

/* Checks the record of the worker's nth pick, and changes it. A try calls this for each pick in turn. */
void credit(worker *w, size_t nth, record *r);

/* Each language has its own of these. */
hf_space *attach(const char *cluster_file);
void commit_picks(worker *w);
void detach(void);

#ifdef __cplusplus
}
#endif
#endif
