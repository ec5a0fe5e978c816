// Puts load on a cluster through the C interface alone, and records all that it sends and gets back.
// It judges nothing: check.py does. README.md describes the load and the record.
#include <holdfast.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <iostream>
#include <mutex>
#include <random>
#include <set>
#include <sstream>
#include <string>
#include <thread>
#include <unistd.h>
#include <vector>

namespace {

constexpr int SHARED = 64;       // registers that every process fights over
constexpr int HOT = 8;           // of those, the ones that get a quarter of the accesses
constexpr int COUNTERS = 8;      // counter c is the sum of `added` over the shared registers k with k % 8 == c
constexpr int PRIVATE = 128;     // registers set aside for each process
constexpr int PROCESSES = 32;
constexpr int REGISTERS = SHARED + PRIVATE * PROCESSES;
constexpr int WORKERS = 8;
constexpr int HOLDERS = 3;
// No process has the number 0, so its registers serve the wide load.
constexpr int BUSY = SHARED; // the first of two groups that calls fight over; each group's balances cancel
constexpr int GROUP = 4;
constexpr int QUIET = BUSY + 2 * GROUP; // the first of those that are read often and seldom written, so get cached
constexpr int QUIET_COUNT = 32;
constexpr int CALLERS = 6;
constexpr int LOOKERS = 3;
constexpr uint64_t STRIDE = 17 * HF_PAGE_SIZE; // longer than a stripe, so neighbours have different homes
constexpr int64_t TAGS_PER_PROCESS = 100'000'000;

// Every write names its try, so each read tells whose write it saw.
struct Register {
  int64_t writer, version, balance, added;
};

hf_space *space;
hf_addr base;
std::atomic<int64_t> next_tag;
std::atomic<bool> stopping;

// The last try to reach its commit, for another thread to ask about while it may still be open.
std::mutex latest_lock;
int64_t latest_tag;
hf_section_id latest_id;

int64_t now_us() {
  auto since = std::chrono::system_clock::now().time_since_epoch();
  return std::chrono::duration_cast<std::chrono::microseconds>(since).count();
}

void sleep_ms(int ms) { std::this_thread::sleep_for(std::chrono::milliseconds(ms)); }

int draw(int below) {
  thread_local std::mt19937 random{std::random_device{}()};
  return random() % below;
}

// One unbuffered write for each line, so that a kill loses nothing that has been acted on.
template <class... Fields> void record(const Fields &...fields) {
  static std::mutex lock;
  std::ostringstream line;
  ((line << fields << ' '), ...);
  std::string text = line.str();
  text.back() = '\n';
  std::lock_guard guard(lock);
  if (write(STDOUT_FILENO, text.data(), text.size()) != ssize_t(text.size())) std::abort();
}

// Shared registers are unaligned and cross a page boundary, so a torn write would show.
hf_addr address_of(int key) { return base + key * STRIDE + (key < SHARED ? HF_PAGE_SIZE - 13 : 0); }
hf_addr counter_address(int counter) { return base + counter * STRIDE + 8 * HF_PAGE_SIZE; }

std::string show(int key, const Register &value) {
  std::string text = std::to_string(key);
  for (int64_t field : {value.writer, value.version, value.balance, value.added}) text += ':' + std::to_string(field);
  return text + ',';
}

std::string show(const hf_section_id &id) {
  char text[2 * sizeof id.bytes + 1];
  for (size_t i = 0; i < sizeof id.bytes; i++) std::snprintf(text + 2 * i, 3, "%02x", id.bytes[i]);
  return text;
}

hf_status ask(int64_t tag, hf_section_id id) {
  int64_t begin = now_us();
  hf_status status = hf_outcome(space, id);
  record("outcome", tag, begin, now_us(), status);
  return status;
}

void ask_until_answered(int64_t tag, hf_section_id id) {
  while (ask(tag, id) == HF_UNAVAILABLE && !stopping) sleep_ms(100);
}

struct Plan {
  std::string kind; // transfer, run, cancel, probe, lookup and hold write; read and snapshot do not
  std::vector<int> keys;
  bool read_only() const { return kind == "read" || kind == "snapshot"; }
};

struct Try {
  int64_t tag = next_tag++;
  int64_t begin = 0;
  hf_section_id id{};
  bool committing = false;
  std::string reads = ",", writes = ",", counters = ",";
};

#define PASS_ON(call)                                                                              \
  if (hf_status failure = (call); failure != HF_OK) return failure

hf_status read_counters(hf_section *section, Try &attempt) {
  for (int counter = 0; counter < COUNTERS; counter++) {
    int64_t sum;
    PASS_ON(hf_read(section, counter_address(counter), &sum, sizeof sum));
    attempt.counters += std::to_string(sum) + ',';
  }
  return HF_OK;
}

// The first register pays each of the others, and one add goes with it.
hf_status transfer(hf_section *section, const std::vector<int> &keys, std::vector<Register> values, Try &attempt) {
  int64_t amount = 1 + draw(99);
  for (size_t i = 1; i < values.size(); i++) {
    values[0].balance -= amount;
    values[i].balance += amount;
  }
  if (keys[0] < SHARED) {
    values[0].added += amount;
    PASS_ON(hf_add(section, counter_address(keys[0] % COUNTERS), amount));
  }
  for (size_t i = 0; i < values.size(); i++) {
    // With four registers the last but one is only read, which gives write skew a chance.
    if (values.size() == 4 && i == 2) {
      values[3].balance += amount;
      continue;
    }
    values[i].writer = attempt.tag;
    values[i].version++;
    PASS_ON(hf_write(section, address_of(keys[i]), &values[i], sizeof(Register)));
    attempt.writes += show(keys[i], values[i]);
  }
  Register back;
  PASS_ON(hf_read(section, address_of(keys[0]), &back, sizeof back));
  if (show(keys[0], back) != show(keys[0], values[0])) record("own-write-differs", attempt.tag);
  return HF_OK;
}

hf_status read_registers(hf_section *section, const std::vector<int> &keys, std::vector<Register> &values, Try &attempt) {
  values.resize(keys.size());
  for (size_t i = 0; i < values.size(); i++) {
    PASS_ON(hf_read(section, address_of(keys[i]), &values[i], sizeof(Register)));
    attempt.reads += show(keys[i], values[i]);
  }
  return HF_OK;
}

hf_status work(hf_section *section, const Plan &plan, Try &attempt) {
  if (plan.kind == "snapshot") {
    std::vector<hf_range> ranges;
    for (int key : plan.keys) ranges.push_back({address_of(key), sizeof(Register)});
    PASS_ON(hf_prefetch(section, ranges.data(), ranges.size()));
  }
  std::vector<Register> values;
  PASS_ON(read_registers(section, plan.keys, values, attempt));
  if (plan.kind == "snapshot") return read_counters(section, attempt);
  if (plan.read_only()) return HF_OK;
  if (plan.kind == "lookup") values.resize(1); // It writes only its own register.
  PASS_ON(transfer(section, plan.keys, values, attempt));
  attempt.id = hf_id(section);
  return plan.kind == "cancel" ? HF_CANCELLED : HF_OK;
}

// Records the try before its commit is sent, so that one whose process dies is still known.
hf_status body(hf_section *section, const Plan &plan, Try &attempt) {
  hf_status status = work(section, plan, attempt);
  int64_t worked = now_us();
  if (status == HF_OK && plan.kind == "hold") sleep_ms(3000);
  attempt.committing = status == HF_OK && !plan.read_only();
  record("try", attempt.tag, plan.kind, attempt.begin, worked, now_us(), status,
         attempt.committing ? show(attempt.id) : "-", attempt.reads, attempt.writes, attempt.counters);
  if (attempt.committing && plan.keys[0] < SHARED) {
    std::lock_guard guard(latest_lock);
    latest_tag = attempt.tag;
    latest_id = attempt.id;
  }
  return status;
}

hf_status by_hand(const Plan &plan) {
  int64_t begin = now_us();
  hf_section *section;
  PASS_ON(hf_begin(space, plan.read_only() ? HF_READ_ONLY : 0, &section));
  hf_status status;
  do {
    Try attempt;
    attempt.begin = begin;
    status = body(section, plan, attempt);
    if (status == HF_OK) status = hf_commit(section);
    record("end", attempt.tag, now_us(), status);
    if (status == HF_UNKNOWN) ask_until_answered(attempt.tag, attempt.id);
    if (status != HF_CONFLICT && status != HF_FENCED) break;
    begin = now_us();
    status = hf_retry(section);
  } while (status == HF_OK);
  hf_end(section);
  return status;
}

hf_status by_hf_run(const Plan &plan) {
  struct Run {
    const Plan &plan;
    int64_t begin;
    std::vector<Try> tries;
  } run{plan, now_us(), {}};
  auto each_try = [](hf_section *section, void *arg) {
    Run &run = *static_cast<Run *>(arg);
    // To run the body again is to claim that the try before did not commit.
    if (!run.tries.empty()) record("end", run.tries.back().tag, now_us(), HF_CONFLICT);
    run.tries.emplace_back().begin = run.begin;
    return body(section, run.plan, run.tries.back());
  };
  hf_status status = hf_run(space, 0, each_try, &run);
  if (run.tries.empty()) return status;
  record("end", run.tries.back().tag, now_us(), status);
  if (status == HF_UNKNOWN) ask_until_answered(run.tries.back().tag, run.tries.back().id);
  return status;
}

hf_status section(const Plan &plan) {
  int64_t begin = now_us();
  hf_status status = plan.kind == "run" ? by_hf_run(plan) : by_hand(plan);
  record("section", plan.kind, begin, now_us(), status, hf_home_of(space, address_of(plan.keys[0])));
  return status;
}

Plan snapshot_of(int registers) {
  Plan plan{"snapshot", {}};
  for (int key = 0; key < registers; key++) plan.keys.push_back(key);
  return plan;
}

Plan draw_plan() {
  int percent = draw(100);
  if (percent < 2) return snapshot_of(SHARED);
  Plan plan{percent < 35 ? "read" : percent < 38 ? "cancel" : percent < 65 ? "run" : "transfer", {}};
  std::set<int> taken;
  for (size_t count = 2 + draw(3); plan.keys.size() < count;) {
    int key = draw(draw(4) == 0 ? HOT : SHARED);
    if (taken.insert(key).second) plan.keys.push_back(key);
  }
  return plan;
}

std::vector<int> draw_keys(int first, int among, size_t count) {
  std::vector<int> keys;
  while (keys.size() < count) {
    int key = first + draw(among);
    if (std::find(keys.begin(), keys.end(), key) == keys.end()) keys.push_back(key);
  }
  return keys;
}

std::vector<int> draw_group() { return draw_keys(BUSY + GROUP * draw(2), GROUP, GROUP); }

struct Order {
  int64_t call;
  int keys[GROUP];
  int cancel;
};

// Each run has a tag of its own, which is in its writes and its output. It is recorded wherever it runs.
hf_status procedure(hf_section *section, const void *input, size_t, void *output, void *) {
  Order order;
  std::memcpy(&order, input, sizeof order);
  std::vector<int> keys(order.keys, order.keys + GROUP);
  Try attempt;
  std::vector<Register> values;
  hf_status status = read_registers(section, keys, values, attempt);
  if (status == HF_OK) status = transfer(section, keys, values, attempt);
  if (status == HF_OK && order.cancel) status = HF_CANCELLED;
  std::memcpy(output, &attempt.tag, sizeof attempt.tag);
  record("run", attempt.tag, order.call, now_us(), status, attempt.reads, attempt.writes);
  return status;
}

void call(const std::vector<int> &keys) {
  Order order{next_tag++, {}, draw(100) < 2};
  std::copy(keys.begin(), keys.end(), order.keys);
  int64_t begin = now_us();
  int64_t output = 0;
  record("call", order.call, begin);
  hf_status status = hf_call(space, "transfer", address_of(keys[0]), &order, sizeof order, &output);
  int64_t end = now_us();
  record("returned", order.call, end, status, output);
  record("section", "call", begin, end, status, hf_home_of(space, address_of(keys[0])));
}

void look_up(int own_key) {
  Plan plan{"lookup", draw_keys(QUIET, QUIET_COUNT, 8)};
  plan.keys.insert(plan.keys.begin(), own_key);
  section(plan);
}

void record_statistics() {
  hf_statistics now;
  if (hf_stats(space, &now, sizeof now) == HF_OK) record("statistics", now.cache_hits, now.cache_misses, now.calls_sent);
}

void ask_about_latest() {
  std::unique_lock guard(latest_lock);
  int64_t tag = latest_tag;
  hf_section_id id = latest_id;
  guard.unlock();
  if (tag != 0) ask(tag, id);
}

void load(int process, int seconds, bool wide) {
  std::vector<std::thread> threads;
  auto repeat = [&](int pause_ms, auto step) {
    threads.emplace_back([=] {
      while (!stopping) {
        step();
        sleep_ms(draw(2 * pause_ms));
      }
    });
  };
  for (int i = 0; i < WORKERS; i++) repeat(12, [] { section(draw_plan()); });
  repeat(50, ask_about_latest);
  // Nobody else touches a holder's register, so only a fence can fail its try.
  int first = SHARED + process * PRIVATE;
  for (int key = first; key < first + HOLDERS; key++) repeat(300, [key] { section({"hold", {key}}); });
  // A probe needs one home alone, so it shows which homes go on while others are lost.
  std::set<uint32_t> probed;
  for (int key = first + HOLDERS; key < first + PRIVATE; key++)
    if (probed.insert(hf_home_of(space, address_of(key))).second) repeat(100, [key] { section({"probe", {key}}); });
  repeat(500, record_statistics);
  if (wide) {
    for (int i = 0; i < CALLERS; i++) repeat(4, [] { call(draw_group()); });
    repeat(25, [] { call(draw_keys(0, SHARED, GROUP)); });
    repeat(200, [] { section({draw(2) ? "transfer" : "read", draw_group()}); });
    for (int key = first + PRIVATE - LOOKERS; key < first + PRIVATE; key++) repeat(2, [key] { look_up(key); });
    repeat(150, [] { section({"transfer", draw_keys(QUIET, QUIET_COUNT, 2)}); });
  }
  // The watchdog tells a stall of this machine from one of the cluster.
  for (int64_t end = now_us() + seconds * 1'000'000LL; now_us() < end;) {
    int64_t before = now_us();
    sleep_ms(10);
    if (now_us() - before > 100'000) record("stall", before, now_us());
  }
  stopping = true;
  for (std::thread &thread : threads) thread.join();
}

void finish() {
  int64_t tag;
  for (std::string hex; std::cin >> tag >> hex;) {
    hf_section_id id;
    for (size_t i = 0; i < sizeof id.bytes; i++) id.bytes[i] = std::stoi(hex.substr(2 * i, 2), nullptr, 16);
    ask_until_answered(tag, id);
  }
  section(snapshot_of(REGISTERS));
}

hf_status find_registers(hf_section *section, void *) {
  PASS_ON(hf_root_get(section, "outside-check", &base));
  if (base != 0) return HF_OK;
  PASS_ON(hf_alloc(section, REGISTERS * STRIDE, 0, &base));
  return hf_root_set(section, "outside-check", base);
}

} // namespace

int main(int argc, char **argv) {
  bool wide = argc == 6 && std::string(argv[5]) == "wide";
  int process = argc == 5 || wide ? std::atoi(argv[3]) : 0;
  if (process < 1 || process >= PROCESSES) {
    std::cerr << "usage: recorder CLUSTER_FILE MACHINE PROCESS(1-31) SECONDS|finish [wide] > RECORD\n";
    return 2;
  }
  if (hf_attach(argv[1], &space) != HF_OK || hf_run(space, 0, find_registers, nullptr) != HF_OK) {
    std::cerr << "recorder: " << hf_last_error() << '\n';
    return 1;
  }
  next_tag = process * TAGS_PER_PROCESS;
  record("process", process, argv[2], now_us());
  if (wide && hf_define_shared(space, "transfer", procedure, sizeof(int64_t), nullptr, nullptr, 0) != HF_OK) {
    std::cerr << "recorder: " << hf_last_error() << '\n';
    return 1;
  }
  if (std::string(argv[4]) == "finish") finish();
  else load(process, std::atoi(argv[4]), wide);
  hf_detach(space);
}
