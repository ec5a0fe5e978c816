// One run by many processes, which meet in the space and have no other channel.
//
// A root leads to the data, and that to every run that was made on it. Each process takes a seat in its run, and
// publishes there what it has measured so far, so little is lost if it dies. One that restarts takes a new seat.
#pragma once

#include "clock.hpp"
#include "measurement.hpp"
#include "workload.hpp"

namespace bench {

struct Seat {
  u64 part, threads, beats, is_finished;
  // One for each thread, and a spare for planted faults.
  Ptr<Receipt> receipts;
  // Figures, then the timeline, then the tallies.
  hf_addr measurement;
  u64 rest_of_line[2];

  u64 token(u64 thread, u64 update) const { return mix(receipts.addr(), thread, update); }
};

struct Run {
  Ptr<Run> earlier;
  u64 name_hash;
  // The first are for each part's first process. Those that restart come after.
  Ptr<Seat> seats;
  u64 seat_count;
  double start_unix_time;
  hf_addr checking_job, counting_job;
};

struct Data {
  Layout layout;
  Ptr<Run> latest_run;
  std::array<hf_addr, 4> loading_jobs;
};

std::vector<Seat> taken_seats(Section &section, Ptr<Run> run);

class Team {
 public:
  // Finds or makes the data's root and the run.
  Team(const Space &space, const Options &options, const Workload &workload);

  Ptr<Data> data() const { return data_; }
  Ptr<Run> run() const { return run_; }
  const Layout &layout() const { return layout_; }

  Seat take_seat();
  // Waits until every part has a seat, or for --gather. Returns when the warm-up starts, which may be in the past.
  Clock::time_point agree_on_start() const;
  void publish(const Measurement &measurement, bool is_finished) const;
  Measurement published_by(Section &section, const Seat &seat) const;
  // Waits until every seat has finished, has been followed by a later one of its part, or is silent.
  void await_others() const;

 private:
  void open_data(Section &section, const Workload &workload);
  void open_run(Section &section);
  u64 timeline_length() const;

  const Space &space_;
  const Options &options_;
  Ptr<Data> data_;
  Layout layout_;
  Ptr<Run> run_;
  Ptr<Seat> seat_;
};

}  // namespace bench
