#include "team.hpp"

#include <map>
#include <random>
#include <set>
#include <thread>

#include "job.hpp"

namespace bench {
namespace {

constexpr u64 MAX_SEATS = 8192;

}  // namespace

std::vector<Seat> taken_seats(Section &section, Ptr<Run> run) {
  const Run record = section.load(run);
  std::vector<Seat> seats = read_array<Seat>(section, record.seats.addr(), record.seat_count);
  seats.erase(std::remove_if(seats.begin(), seats.end(), [](const Seat &seat) { return !seat.receipts; }), seats.end());
  return seats;
}

Team::Team(const Space &space, const Options &options, const Workload &workload) : space_(space), options_(options) {
  space.run([&](Section &section) {
    open_data(section, workload);
    open_run(section);
  });
}

void Team::open_data(Section &section, const Workload &workload) {
  const std::string root = "bench/" + workload.data_name();
  data_ = section.root<Data>(root);
  if (!data_) {
    Data data{};
    data.layout.seed = mix(std::random_device()(), std::random_device()());
    u64 arrays = 0;
    for (const u64 bytes : workload.array_bytes()) data.layout.arrays.at(arrays++) = allocate_pages(section, bytes);
    data_ = Ptr<Data>(allocate_pages(section, sizeof data));
    section.store(data_, data);
    section.set_root(root, data_);
  }
  layout_ = section.load(data_).layout;
}

void Team::open_run(Section &section) {
  // Parts that disagree about the timing could not read each other's measurements.
  const u64 name_hash =
      mix(holdfast::tag(options_.run.c_str()), options_.part.count, u64(options_.seconds * 1e3), u64(options_.warmup * 1e3));
  const Ptr<Run> latest = section.load(data_).latest_run;
  for (run_ = latest; run_; run_ = section.load(run_).earlier) {
    if (section.load(run_).name_hash == name_hash) return;
  }
  const Ptr<Seat> seats(allocate_pages(section, MAX_SEATS * sizeof(Seat)));
  run_ = Ptr<Run>(allocate_pages(section, sizeof(Run)));
  section.store(run_, Run{latest, name_hash, seats, options_.part.count, 0, 0, 0});
  section.store(data_.field(&Data::latest_run), run_);
}

u64 Team::timeline_length() const { return std::ceil(options_.seconds); }

Seat Team::take_seat() {
  return space_.run([&](Section &section) {
    const Run run = section.load(run_);
    seat_ = run.seats + options_.part.index;
    if (section.load(seat_).receipts) {
      if (run.seat_count == MAX_SEATS) throw std::runtime_error("too many processes have joined this run");
      seat_ = run.seats + run.seat_count;
      section.store(run_.field(&Run::seat_count), run.seat_count + 1);
    }
    Seat seat{};
    seat.part = options_.part.index;
    seat.threads = options_.threads;
    seat.receipts = Ptr<Receipt>(allocate_pages(section, (seat.threads + 1) * sizeof(Receipt)));
    seat.measurement =
        allocate_pages(section, sizeof(Figures) + timeline_length() * sizeof(Second) + seat.threads * sizeof(Tally));
    section.store(seat_, seat);
    return seat;
  });
}

Clock::time_point Team::agree_on_start() const {
  const Part part = options_.part;
  const double lead_for_threads = options_.threads / 8000.0;
  if (part.count == 1) return Clock::now() + from_seconds(lead_for_threads);

  const Ptr<double> start = run_.field(&Run::start_unix_time);
  const Clock::time_point give_up = Clock::now() + from_seconds(options_.gather);
  const auto may_start = [&](Section &section) {
    std::set<u64> parts;
    for (const Seat &seat : taken_seats(section, run_)) parts.insert(seat.part);
    return section.load(start) != 0 || parts.size() == part.count;
  };
  while (!space_.run_read_only(may_start) && Clock::now() < give_up) std::this_thread::sleep_for(poll_period(part));

  // Time for every part to hear of the start.
  const double lead = 1 + poll_period(part).count() + lead_for_threads;
  const double agreed = space_.run([&](Section &section) {
    if (section.load(start) == 0) section.store(start, unix_time() + lead);
    return section.load(start);
  });
  return Clock::now() + from_seconds(std::min(agreed - unix_time(), Seconds(SILENCE_LIMIT).count()));
}

void Team::publish(const Measurement &measurement, bool is_finished) const {
  space_.run([&](Section &section) {
    Seat seat = section.load(seat_);
    seat.beats += 1;
    seat.is_finished = is_finished;
    section.store(seat_, seat);
    const hf_addr timeline = seat.measurement + sizeof(Figures);
    section.store(Ptr<Figures>(seat.measurement), measurement.figures);
    write_array(section, timeline, measurement.timeline);
    write_array(section, timeline + timeline_length() * sizeof(Second), measurement.tallies);
  });
}

Measurement Team::published_by(Section &section, const Seat &seat) const {
  const hf_addr timeline = seat.measurement + sizeof(Figures);
  const hf_addr tallies = timeline + timeline_length() * sizeof(Second);
  section.prefetch({{seat.measurement, tallies + seat.threads * sizeof(Tally) - seat.measurement}});
  return {section.load(Ptr<Figures>(seat.measurement)), read_array<Second>(section, timeline, timeline_length()),
          read_array<Tally>(section, tallies, seat.threads)};
}

void Team::await_others() const {
  const auto beats_of_the_awaited = [&](Section &section) {
    std::map<u64, u64> beats;
    for (const Seat &seat : taken_seats(section, run_)) {
      if (seat.is_finished) beats.erase(seat.part);
      else beats[seat.part] = seat.beats;
    }
    return beats;
  };
  std::map<u64, u64> seen;
  for (Clock::time_point seen_at = Clock::now(); Clock::now() - seen_at < SILENCE_LIMIT;) {
    const std::map<u64, u64> beats = space_.run_read_only(beats_of_the_awaited);
    if (beats.empty()) return;
    if (beats != seen) {
      seen = beats;
      seen_at = Clock::now();
    }
    std::this_thread::sleep_for(poll_period(options_.part));
  }
}

}  // namespace bench
