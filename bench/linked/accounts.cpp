// `accounts`: balances whose popularity follows Zipf's law. An update reads a few accounts, and moves money among some of them.
#include "harness/update.hpp"
#include "popularity.hpp"

namespace {

using namespace bench;

constexpr u64 MAX_PICKS = 16;
constexpr u64 ACCOUNTS_PER_TASK = 4096;

struct Account {
  u64 balance;
  // A hash of all the updates that it has had, so that one which acted on stale data shows.
  u64 history;
  u64 rest_of_line[6];
};

u64 digest_of(u64 index, const Account &account) { return mix(index, account.balance, account.history); }

struct Transfer {
  Ptr<Account> accounts;
  // The first `only_read` of these are not written.
  u64 picks[MAX_PICKS], count, only_read, news;
  bool prefetches;

  std::optional<u64> apply(Memory &memory) const {
    if (prefetches) {
      hf_range ranges[MAX_PICKS];
      for (u64 nth = 0; nth < count; ++nth) ranges[nth] = {(accounts + picks[nth]).addr(), sizeof(Account)};
      memory.prefetch(ranges, count);
    }
    u64 heard = news, effect = 0;
    for (u64 nth = 0; nth < count; ++nth) {
      Account account = memory.load(accounts + picks[nth]);
      heard = mix(heard, account.history);
      if (nth < only_read) continue;
      effect -= digest_of(picks[nth], account);
      // The first pays each of the others a unit.
      account.balance += nth == only_read ? only_read + 1 - count : 1;
      account.history = heard;
      effect += digest_of(picks[nth], account);
      memory.store(accounts + picks[nth], account);
    }
    return effect;
  }
};

class Accounts final : public Workload {
 public:
  explicit Accounts(Arguments &arguments)
      : updater_(arguments),
        count_(arguments.count("--accounts", "100000", "of 64 bytes each")),
        picks_(arguments.count("--picks", "2", "accounts that an update reads")),
        only_read_(arguments.number("--only-read", "0", "how many of those it does not write")),
        prefetches_(arguments.flag("--prefetch", "an update begins by fetching all of its accounts")),
        is_packed_(arguments.flag("--packed", "the popular accounts lie side by side")),
        popularity_(count_, arguments.number("--zipf", "1", "the exponent of their popularity")) {
    if (picks_ > MAX_PICKS || only_read_ >= picks_) throw std::invalid_argument("--picks is at most 16, and more than --only-read");
  }

  std::string data_name() const override { return "accounts of " + std::to_string(count_); }

  std::vector<u64> array_bytes() const override { return {count_ * sizeof(Account)}; }

  void attach(const Space &space, const Layout &layout) override {
    seed_ = layout.seed;
    accounts_ = Ptr<Account>(layout.arrays[0]);
    updater_.attach(space, "transfer");
  }

  // The array begins as zeros, so loading only has to add those up.
  std::vector<Stage> loading() override { return {checking()}; }

  std::optional<u64> update(Random &random, Ticket ticket) override {
    Transfer transfer{accounts_, {}, picks_, only_read_, ticket.token, prefetches_};
    for (u64 nth = 0; nth < picks_; ++nth) {
      const u64 rank = popularity_.draw(random);
      transfer.picks[nth] = is_packed_ ? rank : mix(seed_, rank) % count_;
    }
    return updater_.update((accounts_ + transfer.picks[only_read_]).addr(), transfer, ticket);
  }

  Stage checking() override {
    return {divide_up(count_, ACCOUNTS_PER_TASK), [this](Section &section, u64 task) {
              u64 index = task * ACCOUNTS_PER_TASK;
              const u64 count = std::min(ACCOUNTS_PER_TASK, count_ - index);
              Findings found;
              for (const Account &account : read_array<Account>(section, (accounts_ + index).addr(), count)) {
                found.digest += digest_of(index++, account);
              }
              return found;
            }};
  }

 private:
  Updater<Transfer> updater_;
  const u64 count_, picks_, only_read_;
  const bool prefetches_, is_packed_;
  const Popularity popularity_;
  u64 seed_ = 0;
  Ptr<Account> accounts_;
};

}  // namespace

int main(int argc, char **argv) {
  return run_benchmark(argc, argv, [](Arguments &arguments) { return std::make_unique<Accounts>(arguments); });
}
