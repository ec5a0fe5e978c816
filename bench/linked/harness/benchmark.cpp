// A run from start to end: load, meet, measure, verify, report.
#include <cstdio>

#include "job.hpp"
#include "report.hpp"
#include "runner.hpp"

namespace bench {
namespace {

// Far beyond any fault of a faulty run, so that a freeze shows as a slow section and not as an error.
constexpr std::chrono::minutes TIMEOUT{5};

void say_time(const char *what, Clock::time_point began) {
  std::fprintf(stderr, "%s in %.1f s\n", what, Seconds(Clock::now() - began).count());
}

// Returns the digest of the data as it was loaded, perhaps by an earlier run.
u64 load(const Space &space, Part part, Workload &workload, Ptr<Data> data) {
  const Clock::time_point began = Clock::now();
  Ptr<hf_addr> record(data.field(&Data::loading_jobs).addr());
  u64 digest = 0;
  for (const Stage &stage : workload.loading()) {
    digest += Job(space, record, stage, holdfast::Mode::writing).share(part).digest;
    record = record + 1;
  }
  say_time("loaded", began);
  return digest;
}

bool run(const Space &space, const Options &options, Workload &workload) {
  Team team(space, options, workload);
  workload.attach(space, team.layout());
  const u64 loaded_digest = load(space, options.part, workload, team.data());
  workload.get_ready();

  const Seat seat = team.take_seat();
  run_threads(space, options, workload, team, seat, team.agree_on_start());
  team.await_others();

  const Clock::time_point began = Clock::now();
  const Verdict verdict = verify(space, options, workload, team, loaded_digest);
  say_time("checked", began);
  return print_report(options, verdict);
}

}  // namespace

int run_benchmark(int argc, char **argv, const std::function<std::unique_ptr<Workload>(Arguments &)> &make) {
  try {
    Arguments arguments(argc, argv);
    const std::unique_ptr<Workload> workload = make(arguments);
    const Options options(arguments);
    arguments.finish();
    Space space(options.cluster);
    space.set_timeout(TIMEOUT);
    return run(space, options, *workload) ? 0 : 1;
  } catch (const std::exception &failure) {
    std::fprintf(stderr, "%s: %s\n", argv[0], failure.what());
    return 2;
  }
}

}  // namespace bench
