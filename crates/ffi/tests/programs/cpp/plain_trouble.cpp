// Plain pointers when the cluster or the process is in trouble. The test runs one case at a time.
#include <sys/resource.h>

#include <atomic>
#include <holdfast/plain.hpp>
#include <map>
#include <random>
#include <thread>
#include <vector>

#include "check.hpp"

namespace plain = holdfast::plain;

HOLDFAST_PURE __attribute__((noinline)) static void ask(const char *fault) noexcept { request(fault); }

// Each home has one replica.
static void a_home_is_away() {
  plain::use(ours());
  hf_addr addr = fresh(MIB);
  while (hf_home_of(space, addr) != 1) addr += 64 * KIB;
  std::int64_t *const value = reinterpret_cast<std::int64_t *>(addr);
  long local = 0;
  std::optional<hf_section_id> in_doubt;
  ours().set_timeout(std::chrono::milliseconds(2000));
  try {
    plain::atomically([&] { local = ++*value, ask("pause home 1"); });
    CHECK(false);
  } catch (const holdfast::Unknown &unknown) {
    in_doubt = unknown.id;
  } catch (const holdfast::Unavailable &) {
  }
  ours().set_timeout(std::chrono::milliseconds(200));
  THROWS(holdfast::Unavailable, plain::atomically([&] { local = 1, local += value[8]; }));
  CHECK(local == 0);

  ours().set_timeout(std::chrono::milliseconds(10000));
  std::thread healer([] { usleep(700000), request("resume home 1"); });
  plain::atomically([=] { ++value[8]; });
  healer.join();
  CHECK(peek(addr + 64) == 1 && peek(addr) == (in_doubt && ours().outcome(*in_doubt)));
}

HOLDFAST_PURE static void begin_outage(std::thread &healer) {
  if (healer.joinable()) return;
  request("pause home 1");
  healer = std::thread([] { sleep(6), request("resume home 1"); });
}

// The outage begins just before the commit, and lasts far beyond the timeout.
static void a_receipt_waits_out_an_outage() {
  plain::use(ours());
  hf_addr addr = fresh(MIB);
  while (hf_home_of(space, addr) != 1) addr += 64 * KIB;
  std::int64_t *const value = reinterpret_cast<std::int64_t *>(addr);
  FILE *const receipts = tmpfile();
  std::thread healer;
  long local = 0;
  CHECK(plain::atomically([=] { return *value; }) == 0);
  ours().set_timeout(std::chrono::milliseconds(2000));
  try {
    plain::atomically([&] { fputc('0' + (local = ++*value), receipts), begin_outage(healer); });
  } catch (const holdfast::Unavailable &) {
  }
  begin_outage(healer);
  healer.join();
  ours().set_timeout(std::chrono::milliseconds(10000));
  rewind(receipts);
  CHECK(peek(addr) == local && fgetc(receipts) == (local ? '1' : EOF) && fgetc(receipts) == EOF);
}

// The test pauses this process until it is fenced, and lets it go on while the root has no majority.
static void fenced_with_no_root() {
  plain::use(ours());
  long *const counter = plain::atomically([] { return new (plain::shared) long{0}; });
  request("fence me, and pause the root");
  ours().set_timeout(std::chrono::milliseconds(300));
  long local = 0;
  for (int turn = 0; turn < 5; ++turn) THROWS(holdfast::Error, plain::atomically([&] { local += 1 + *counter; *counter = 0; }));
  request("resume the root");
  ours().set_timeout(std::chrono::milliseconds(60000));
  CHECK(local == 0 && plain::atomically([=] { return ++*counter; }) == 1);
}

struct Account {
  long balance, transfers;
};

static void transfer(Account *from, Account *to, long amount, bool checks_first) {
  plain::atomically([=] {
    if (from->balance < amount && checks_first) throw std::underflow_error("declined");
    to->balance += amount;
    from->balance -= amount;
    if (from->balance < 0) throw std::range_error("overdrawn");
    ++from->transfers;
  });
}

// Each teller keeps books in its own memory, inside its sections. They must agree with the space in the end.
static void transfers_through_failovers() {
  plain::use(ours());
  ours().set_timeout(std::chrono::milliseconds(120000));
  constexpr long first_balance = 100;
  std::vector<Account *> accounts;
  // Far enough apart to lie on every home.
  for (hf_addr start = fresh(MIB), nth = 0; nth < 12; ++nth) accounts.push_back(reinterpret_cast<Account *>(start + nth * 64 * KIB));
  plain::atomically([&] {
    for (Account *account : accounts) account->balance = first_balance;
  });

  std::atomic<bool> is_closing{false};
  std::atomic<long> sections{0};
  std::vector<std::map<Account *, Account>> books(8);
  std::vector<std::thread> tellers;
  for (auto &book : books) {
    tellers.emplace_back([&, dice = std::minstd_rand(tellers.size() + 1)]() mutable {
      // A declined transfer is skipped. An overdraft undoes the one before it too, in the books as well.
      while (!is_closing) try {
        plain::atomically([&, seed = dice() / 2] {
          plain::undo_on_throw();
          std::minstd_rand lots(seed);
          for (int turn = 0; turn < 2; ++turn) try {
            Account *const from = accounts[lots() % accounts.size()], *const to = accounts[lots() % accounts.size()];
            const long amount = lots() % first_balance;
            transfer(from, to, amount, lots() % 2);
            book[from].balance -= amount;
            book[to].balance += amount;
            ++book[from].transfers;
          } catch (const std::underflow_error &) {
          }
        });
        ++sections;
      } catch (const std::range_error &) {
      }
    });
  }
  for (const char *fault : {"kill a leader", "start it again", "kill a leader", "start it again"}) {
    for (const long goal = sections + 100; sections < goal;) usleep(1000);
    request(fault);
  }
  is_closing = true;
  for (std::thread &teller : tellers) teller.join();

  for (Account *account : accounts) {
    Account wanted{first_balance, 0};
    for (auto &book : books) {
      wanted.balance += book[account].balance;
      wanted.transfers += book[account].transfers;
    }
    const Account saved = plain::atomically([=] { return *account; });
    CHECK(saved.balance == wanted.balance && saved.balance >= 0 && saved.transfers == wanted.transfers && saved.transfers > 0);
  }
}

// What the process has of the memory that RLIMIT_DATA counts.
static size_t data_bytes() {
  FILE *const status = fopen("/proc/self/status", "r");
  size_t kib = 0;
  for (char line[200]; fgets(line, sizeof line, status) && sscanf(line, "VmData: %zu", &kib) != 1;) {}
  fclose(status);
  return kib * KIB;
}

static void out_of_memory() {
  plain::use(ours());
  constexpr size_t len = 512 * MIB;
  char *const shared = reinterpret_cast<char *>(fresh(64 * MIB)), *const local = static_cast<char *>(calloc(len, 1));
  long *const counter = reinterpret_cast<long *>(fresh(8));
  THROWS(holdfast::Invalid, plain::atomically([=] { ++*counter, memset(shared, 1, 64 * MIB); }));

  const rlimit limit{data_bytes() + len * 3 / 4, RLIM_INFINITY};
  CHECK(setrlimit(RLIMIT_DATA, &limit) == 0);
  // There is no room to remember what this overwrites.
  THROWS(std::bad_alloc, plain::atomically([=] { ++*counter, ++local[0], memset(local + 1, 1, len - 1); }));
  CHECK(local[0] == 0 && local[1] == 0);
  for (long step = 1; step <= 3; ++step) {
    CHECK(plain::atomically([=] { return ++*counter; }) == step && peek(reinterpret_cast<hf_addr>(counter)) == step);
  }
}

struct Record {
  long words[64];
};

// Copies a record within the space, when it is made and twice when it is destroyed.
struct Saver {
  Saver() : original(plain::atomically([] { return new (plain::shared) Record; })) { save(); }
  ~Saver() {
    save();
    save();
    puts("saved");
  }

  void save() {
    const long number = ++saves;
    const Record *const copy = plain::atomically([=] {
      for (long &word : original->words) word = number;
      return new (plain::shared) Record(*original);
    });
    const holdfast::Ptr<Record> saved(reinterpret_cast<hf_addr>(copy));
    for (const long word : ours().run([=](holdfast::Section &section) { return section.load(saved); }).words) CHECK(word == number);
  }

  Record *original;
  long saves = 0;
};

// Made before the thread's first section, and so destroyed after whatever that section made.
struct Late {
  std::optional<Saver> saver;
};

static void sections_at_exit() {
  plain::use(ours());
  std::thread([] {
    thread_local Late of_thread;
    of_thread.saver.emplace();
  }).join();
  static Late of_process;
  of_process.saver.emplace();
}

MAIN(CASE(a_home_is_away), CASE(fenced_with_no_root), CASE(transfers_through_failovers), CASE(out_of_memory),
     CASE(sections_at_exit), CASE(a_receipt_waits_out_an_outage))
