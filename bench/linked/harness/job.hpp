// A stage's tasks, shared out among whichever processes turn up.
//
// Each part does its own share, and then waits for the rest. If nothing gets done for a while, it does the missing
// tasks itself. A task is marked as done in the section that adds its findings, so each counts exactly once.
#pragma once

#include "clock.hpp"
#include "workload.hpp"

namespace bench {

// The harness allocates whole pages only, so that every smaller block in the space is the workload's.
hf_addr allocate_pages(Section &section, u64 bytes);

class Job {
 public:
  // `record` is where the job's block is entered, by the first process that comes.
  Job(const Space &space, Ptr<hf_addr> record, Stage stage, holdfast::Mode mode);

  // Returns when every task is done, with the sum of their findings. It takes over the others' tasks once none
  // has been done for `timeout`.
  Findings share(Part part, Seconds timeout = SILENCE_LIMIT) const;

 private:
  struct Totals;

  Ptr<Totals> totals() const;
  Ptr<u64> done_mark(u64 task) const;
  u64 tasks_done() const;
  void do_missing(Part part) const;
  void perform(u64 task) const;
  void record(Section &section, u64 task, const Findings &findings) const;

  const Space &space_;
  Stage stage_;
  holdfast::Mode mode_;
  hf_addr block_;
};

}  // namespace bench
