#include "options.hpp"

#include <cinttypes>
#include <cstdio>
#include <map>
#include <random>
#include <stdexcept>

namespace bench {
namespace {

constexpr u64 MAX_PARTS = 4096;

Part parse_part(const std::string &text) {
  Part part;
  char more;
  const bool is_pair = std::sscanf(text.c_str(), "%" SCNu64 "/%" SCNu64 "%c", &part.index, &part.count, &more) == 2;
  if (!is_pair || part.index >= part.count || part.count > MAX_PARTS) {
    throw std::invalid_argument("--part needs I/N with 0 <= I < N <= 4096, such as 0/4");
  }
  return part;
}

Plant parse_plant(const std::string &text) {
  static const std::map<std::string, Plant> PLANTS = {
      {"", Plant::nothing},
      {"lost", Plant::lost},
      {"doubled", Plant::doubled},
      {"lost-data", Plant::lost_data},
      {"doubled-data", Plant::doubled_data},
      {"wrong-result", Plant::wrong_result},
      {"leak", Plant::leak},
  };
  const auto found = PLANTS.find(text);
  if (found == PLANTS.end()) throw std::invalid_argument("--plant knows no " + text);
  return found->second;
}

}  // namespace

Options::Options(Arguments &arguments) {
  cluster = arguments.text("--cluster", "holdfast-local/cluster.toml", "the cluster file");
  threads = arguments.count("--threads", "64", "in this process");
  seconds = arguments.number("--seconds", "20", "how long to measure");
  warmup = arguments.number("--warmup", "2", "seconds before that");
  think_ms = arguments.number("--think-ms", "0", "the mean of each thread's random pause between sections");
  part = parse_part(arguments.text("--part", "0/1", "be part I of N processes that print one merged result"));
  run = arguments.text("--run", "", "with --part: a name that no earlier run had");
  gather = arguments.number("--gather", "120", "with --part: seconds to wait for the other parts");
  skips_leak_check = arguments.flag("--skip-leak-check", "do not list the space's blocks, which one part does alone");
  plant = parse_plant(arguments.text(
      "--plant", "", "spoil the run on purpose: lost, doubled, lost-data, doubled-data, wrong-result or leak"));
  arguments.flag("--json", "accepted for the sake of `holdfast bench`'s scripts: the report is always JSON");

  if (seconds == 0) throw std::invalid_argument("--seconds must not be 0");
  if (run.empty() && part.count > 1) throw std::invalid_argument("--part needs --run");
  if (run.empty()) run = std::to_string(std::random_device()()) + "-" + std::to_string(std::random_device()());
}

}  // namespace bench
