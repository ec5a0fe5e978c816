#include "job.hpp"

#include <atomic>
#include <future>
#include <random>
#include <thread>

namespace bench {
namespace {

// Enough to keep a machine busy while each waits for the network.
constexpr unsigned THREADS_PER_CORE = 4, MAX_THREADS = 24;

void add(Section &section, Ptr<std::int64_t> to, u64 amount) { section.add(to, static_cast<std::int64_t>(amount)); }

}  // namespace

hf_addr allocate_pages(Section &section, u64 bytes) {
  return section.alloc<char>(std::max<u64>(bytes, HF_PAGE_SIZE)).addr();
}

// The job's block starts with this. A line for each task follows.
struct Job::Totals {
  std::int64_t done, digest, blocks, block_hashes, imbalance;
  std::int64_t rest_of_line[3];
  std::array<char, 3 * LINE> problem;
};

Job::Job(const Space &space, Ptr<hf_addr> record, Stage stage, holdfast::Mode mode)
    : space_(space), stage_(std::move(stage)), mode_(mode) {
  block_ = space.run([&](Section &section) {
    if (!section.load(record)) section.store(record, allocate_pages(section, sizeof(Totals) + stage_.tasks * LINE));
    return section.load(record);
  });
}

Ptr<Job::Totals> Job::totals() const { return Ptr<Totals>(block_); }

Ptr<u64> Job::done_mark(u64 task) const { return Ptr<u64>(block_ + sizeof(Totals) + task * LINE); }

u64 Job::tasks_done() const {
  return space_.run_read_only([&](Section &section) { return section.load(totals().field(&Totals::done)); });
}

Findings Job::share(Part part, Seconds timeout) const {
  if (tasks_done() < stage_.tasks) do_missing(part);
  u64 seen = 0;
  Clock::time_point seen_at = Clock::now();
  for (u64 done; (done = tasks_done()) < stage_.tasks;) {
    if (done != seen) {
      seen = done;
      seen_at = Clock::now();
    }
    if (Clock::now() - seen_at < timeout) std::this_thread::sleep_for(poll_period(part));
    else do_missing(Part{0, 1});
  }
  const Totals sums = space_.run_read_only([&](Section &section) { return section.load(totals()); });
  return {u64(sums.digest), u64(sums.blocks), u64(sums.block_hashes), u64(sums.imbalance), sums.problem.data()};
}

void Job::do_missing(Part part) const {
  std::vector<u64> tasks;
  for (u64 task = part.index; task < stage_.tasks; task += part.count) tasks.push_back(task);
  // So that parts which take over the same tasks seldom meet.
  std::shuffle(tasks.begin(), tasks.end(), Random(std::random_device()()));

  std::atomic<u64> next{0};
  const auto take_turns = [&] {
    for (u64 nth; (nth = next++) < tasks.size();) perform(tasks[nth]);
  };
  const u64 threads = std::clamp(THREADS_PER_CORE * std::thread::hardware_concurrency(), 1u, MAX_THREADS);
  std::vector<std::future<void>> workers;
  while (workers.size() < std::min<u64>(threads, tasks.size())) workers.push_back(std::async(std::launch::async, take_turns));
  for (auto &worker : workers) worker.get();
}

void Job::perform(u64 task) const {
  const auto is_done = [&](Section &section) { return section.load(done_mark(task)) != 0; };
  if (mode_ == holdfast::Mode::writing) {
    return space_.run([&](Section &section) {
      if (!is_done(section)) record(section, task, stage_.perform(section, task));
    });
  }
  const Findings findings =
      space_.run_read_only([&](Section &section) { return is_done(section) ? Findings{} : stage_.perform(section, task); });
  space_.run([&](Section &section) {
    if (!is_done(section)) record(section, task, findings);
  });
}

void Job::record(Section &section, u64 task, const Findings &findings) const {
  section.store(done_mark(task), 1);
  add(section, totals().field(&Totals::done), 1);
  add(section, totals().field(&Totals::digest), findings.digest);
  add(section, totals().field(&Totals::blocks), findings.blocks);
  add(section, totals().field(&Totals::block_hashes), findings.block_hashes);
  add(section, totals().field(&Totals::imbalance), findings.imbalance);
  if (findings.problem.empty()) return;
  decltype(Totals::problem) text{};
  findings.problem.copy(text.data(), text.size() - 1);
  section.store(totals().field(&Totals::problem), text);
}

}  // namespace bench
