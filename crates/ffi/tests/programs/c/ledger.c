/* Threads move money between accounts on every home, and each keeps a list of receipts on the heap. The test
 * kills things meanwhile, and then another process checks the space against what the workers recorded. */
#include <fcntl.h>
#include <stdatomic.h>
#include <sys/mman.h>

#include "check.h"

enum { THREADS = 16, ACCOUNTS = 512, ACCOUNT_STEP = 2048, RECEIPTS_KEPT = 3 };
typedef struct { int64_t count; hf_addr receipts[RECEIPTS_KEPT]; char padding[32]; } book;

/* In a mapped file, so that it outlives kill -9. A try's id is written whole before `latest` points to it. */
typedef struct { hf_section_id id; int64_t count; } attempt;
typedef struct { _Atomic int64_t acknowledged; atomic_int latest; attempt attempts[2]; } record;

static record *records;
static hf_addr accounts, books;
static atomic_int stopping;

static hf_status find_or_make(hf_section *section, void *unused) {
  (void)unused;
  TRY(hf_root_get(section, "ledger", &accounts));
  if (!accounts) TRY(hf_alloc(section, ACCOUNTS * ACCOUNT_STEP + THREADS * sizeof(book), 0, &accounts));
  books = accounts + ACCOUNTS * ACCOUNT_STEP;
  return hf_root_set(section, "ledger", accounts);
}

static void open_ledger(void) {
  const int file = open("records", O_RDWR | O_CREAT, 0600);
  CHECK(ftruncate(file, THREADS * sizeof(record)) == 0);
  records = mmap(NULL, THREADS * sizeof(record), PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  OK(hf_run(space, 0, find_or_make, NULL));
}

static hf_status transfer(hf_section *section, void *number) {
  const hf_addr my_book = books + (size_t)number * sizeof(book);
  book mine;
  TRY(hf_read(section, my_book, &mine, sizeof mine));
  for (int64_t nth = 0, balance; nth < 4; ++nth) {
    const hf_addr account = accounts + random() % ACCOUNTS * ACCOUNT_STEP;
    TRY(hf_read(section, account, &balance, sizeof balance));
    balance += nth == 0 ? -6 : nth;
    TRY(hf_write(section, account, &balance, sizeof balance));
  }
  hf_addr *receipt = &mine.receipts[++mine.count % RECEIPTS_KEPT];
  if (*receipt) TRY(hf_free(section, *receipt));
  TRY(hf_alloc(section, 8 + random() % 5000, 0, receipt));
  TRY(hf_write(section, *receipt, &mine.count, sizeof mine.count));
  TRY(hf_write(section, my_book, &mine, sizeof mine));
  record *noted = &records[(size_t)number];
  noted->attempts[!noted->latest] = (attempt){hf_id(section), mine.count};
  noted->latest = !noted->latest;
  return HF_OK;
}

static void *worker(void *number) {
  if ((size_t)number == THREADS) {
    /* Each line from the test lets every thread commit some more, and the end of its input stops them. */
    do {
      for (int thread = 0; thread < THREADS; ++thread) {
        for (const int64_t goal = records[thread].acknowledged + 5; records[thread].acknowledged < goal;) usleep(1000);
      }
      puts("working");
      fflush(stdout);
    } while (getchar() != EOF);
    stopping = 1;
  }
  for (; !stopping; ++records[(size_t)number].acknowledged) OK(hf_run(space, 0, transfer, number));
  return NULL;
}

static void work(void) {
  open_ledger();
  srandom(getpid());
  in_threads(THREADS + 1, worker);
}

static void verify(void) {
  open_ledger();
  for (int thread = 0; thread < THREADS; ++thread) {
    record *noted = &records[thread];
    const attempt *last = &noted->attempts[noted->latest];
    const hf_status outcome = hf_outcome(space, last->id);
    CHECK(outcome == HF_OK || outcome == HF_CONFLICT);
    CHECK(last->count == noted->acknowledged + 1 || (last->count == noted->acknowledged && outcome == HF_OK));
    noted->acknowledged = last->count - (outcome != HF_OK);
  }
  hf_section *section = begin(HF_READ_ONLY);
  int64_t sum = 0;
  for (int account = 0; account < ACCOUNTS; ++account) sum += get(section, accounts + account * ACCOUNT_STEP);
  CHECK(sum == 0);
  for (int thread = 0; thread < THREADS; ++thread) {
    book its;
    OK(hf_read(section, books + thread * sizeof(book), &its, sizeof its));
    CHECK(its.count == records[thread].acknowledged);
    for (int64_t count = its.count; count > its.count - RECEIPTS_KEPT; --count) {
      CHECK(get(section, its.receipts[count % RECEIPTS_KEPT]) == count);
    }
  }
  hf_end(section);
  CHECK(live_blocks() == 1 + THREADS * RECEIPTS_KEPT);
}

MAIN(CASE(work), CASE(verify))
