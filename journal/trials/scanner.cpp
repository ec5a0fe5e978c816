// Transfers and scans, checked against each other through a file that all programs map.
// scanner CLUSTER ROLE THREADS SECONDS. The roles are transfer, scan, quiet, load and ballast.
#include <fcntl.h>
#include <holdfast.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <unistd.h>

#include <atomic>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <random>
#include <string>
#include <thread>
#include <vector>

using Clock = std::chrono::steady_clock;
constexpr hf_addr BASE = 0x200000000000;
constexpr int TABLES = 3, ROWS = 512, VERSIONS = 1 << 14;
constexpr uint64_t STRIDES[TABLES] = {64, 576, 20480};
constexpr hf_addr QUIET = BASE + (100 << 20), OWN = BASE + (120 << 20), BALLAST = BASE + (128 << 20);
constexpr uint64_t BALLAST_BYTES = 400 << 20;

struct Row { int64_t balance; uint64_t version; };
struct Board {
  std::atomic<uint64_t> returned[TABLES][ROWS];  // the newest version that a commit has written or seen
  std::atomic<uint8_t> written[TABLES][ROWS][VERSIONS];
  std::atomic<uint64_t> threads;
} *board;
hf_space *space;
std::atomic<long> wrong, sections, tries, longest_ms, late, failed;

hf_addr row_at(int table, int row) { return BASE + (table + 1) * (16 << 20) + row * STRIDES[table]; }
void blame(const char *what, long a, long b) { if (wrong++ < 10) printf("WRONG %s: %ld, %ld\n", what, a, b), fflush(stdout); }
void lift(std::atomic<uint64_t> &at, uint64_t to) { for (auto was = at.load(); was < to && !at.compare_exchange_weak(was, to);) {} }

// `before` runs before each try begins. Returns whether the section is known to have committed.
template <class Before, class Body> bool run(unsigned flags, Before before, Body body) {
  auto began = Clock::now();
  hf_section *section;
  before();
  hf_status status = hf_begin(space, flags, &section);
  if (status) return failed++, usleep(10000), false;
  for (int again = 1; again; tries++) {
    status = body(section);
    before();
    status = hf_finish(section, status, &again);
  }
  hf_end(section);
  long ms = std::chrono::duration_cast<std::chrono::milliseconds>(Clock::now() - began).count();
  late += ms > 2000;
  if (ms > longest_ms) longest_ms = ms;
  (status ? failed : sections)++;
  return !status;
}

void transfer(std::mt19937 &random) {
  int table = random() % TABLES, rows[2] = {int(random() % ROWS)};
  rows[1] = (rows[0] + 1 + random() % (ROWS - 1)) % ROWS;
  bool writes = random() % 4, prefetches = random() % 4;
  uint64_t least[2];
  Row got[2];
  auto before = [&] { for (int i : {0, 1}) least[i] = board->returned[table][rows[i]]; };
  bool committed = run(0, before, [&](hf_section *section) {
    hf_range both[] = {{row_at(table, rows[0]), 16}, {row_at(table, rows[1]), 16}};
    if (prefetches) if (auto status = hf_prefetch(section, both, 2)) return status;
    for (int i : {0, 1}) {
      if (auto status = hf_read(section, both[i].addr, &got[i], 16)) return status;
      if (got[i].version < least[i]) blame("a transfer read a stale version", got[i].version, least[i]);
      if (!writes) continue;
      got[i] = {got[i].balance + (i ? 7 : -7), got[i].version + 1};
      if (auto status = hf_write(section, both[i].addr, &got[i], 16)) return status;
    }
    return writes ? hf_add(section, QUIET + 64 + 128 * (random() % (3 * ROWS)), 1) : HF_OK;
  });
  for (int i = 0; committed && i < 2; i++) {
    lift(board->returned[table][rows[i]], got[i].version);
    if (writes && board->written[table][rows[i]][got[i].version % VERSIONS]++) blame("two commits wrote one version", rows[i], got[i].version);
  }
  usleep(20000);
}

void scan(std::mt19937 &random, hf_addr own) {
  int table = random() % TABLES, manner = getenv("ONLY_READERS") ? 0 : random() % 3;  // read-only, writing, or writing with nothing to write
  bool backward = random() % 2;
  std::vector<uint64_t> least(ROWS), seen(ROWS);
  auto before = [&] { for (int row = 0; row < ROWS; row++) least[row] = board->returned[table][row]; };
  bool committed = run(manner == 0, before, [&](hf_section *section) {
    int64_t sum = 0;
    for (int nth = 0; nth < ROWS; nth++) {
      int row = backward ? ROWS - 1 - nth : nth;
      Row got;
      if (auto status = hf_read(section, row_at(table, row), &got, 16)) return status;
      if (got.version < least[row]) blame("a scan read a stale version", got.version, least[row]);
      sum += got.balance, seen[row] = got.version;
    }
    if (sum) blame("a scan saw a state that never was", sum, manner);
    return manner == 1 ? hf_write(section, own, &sum, 8) : HF_OK;
  });
  for (int row = 0; committed && row < ROWS; row++) lift(board->returned[table][row], seen[row]);
  usleep(100000);
}

// Nobody writes these lines, but transfers add to those between them and beyond them.
void scan_quiet_lines(std::mt19937 &random, hf_addr own) {
  int rows = 4 + random() % ROWS;
  run(0, [] {}, [&](hf_section *section) {
    for (int row = 0; row < rows; row++) {
      uint64_t word;
      if (auto status = hf_read(section, QUIET + 128 * row, &word, 8)) return status;
      if (word) blame("a quiet line is not zero", row, word);
    }
    return hf_write(section, own, &rows, 4);
  });
  usleep(20000);
}

// Each word of the ballast holds its own address. It is more than the nodes' memory, so these scans meet cold pages.
void scan_ballast(std::mt19937 &random, hf_addr own) {
  uint64_t stride = 8 << random() % 13, first = BALLAST + random() % (BALLAST_BYTES / 16) * 8, count = std::min(2000ul, BALLAST_BYTES / 2 / stride);
  bool writes = random() % 2, backward = random() % 2;
  run(!writes, [] {}, [&](hf_section *section) {
    for (uint64_t nth = 0, word; nth < count; nth++) {
      hf_addr at = first + stride * (backward ? count - 1 - nth : nth);
      if (auto status = hf_read(section, at, &word, 8)) return status;
      if (word != at) blame("the ballast has changed", at, word);
    }
    return writes ? hf_write(section, own, &count, 8) : HF_OK;
  });
  usleep(50000);
}

void load_ballast() {
  std::vector<uint64_t> words(1 << 17);
  for (hf_addr at = BALLAST; at < BALLAST + BALLAST_BYTES; at += 1 << 20) {
    for (size_t nth = 0; nth < words.size(); nth++) words[nth] = at + 8 * nth;
    while (!run(0, [] {}, [&](hf_section *section) { return hf_write(section, at, words.data(), 1 << 20); })) usleep(100000);
  }
}

int main(int, char **argv) {
  int file = open("board", O_RDWR | O_CREAT, 0600);
  if (ftruncate(file, sizeof(Board))) return 2;
  board = (Board *)mmap(nullptr, sizeof(Board), PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  if (hf_attach(argv[1], &space)) return puts(hf_last_error()), 2;
  std::string role = argv[2];
  if (role == "load") load_ballast();
  auto end = Clock::now() + std::chrono::seconds(atoi(argv[4]));
  std::vector<std::thread> threads;
  for (int nth = atoi(argv[3]); nth--;)
    threads.emplace_back([&] {
      uint64_t number = board->threads++;
      std::mt19937 random(number);
      while (Clock::now() < end)
        role == "transfer" ? transfer(random) : role == "scan" ? scan(random, OWN + 64 * number) : role == "ballast" ? scan_ballast(random, OWN + 64 * number) : scan_quiet_lines(random, OWN + 64 * number);
    });
  for (auto &thread : threads) thread.join();
  hf_statistics stats;
  hf_stats(space, &stats, sizeof stats);
  rusage usage;
  getrusage(RUSAGE_SELF, &usage);
  printf("%s: %ld wrong, %ld sections, %ld tries, %ld failed, %.2f round trips a try, longest %ld ms, %ld over 2 s, %lu fences, %ld MiB\n",
         role.c_str(), +wrong, +sections, +tries, +failed, double(stats.round_trips) / tries, +longest_ms, +late, stats.fences, usage.ru_maxrss >> 10);
  hf_detach(space);
  return wrong != 0;
}
