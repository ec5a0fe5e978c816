#include "arguments.hpp"

#include <algorithm>
#include <cmath>
#include <cstdlib>
#include <iostream>
#include <map>
#include <stdexcept>

namespace bench {

Arguments::Arguments(int argc, char **argv) {
  for (int nth = 1; nth < argc; ++nth) {
    const std::string word = argv[nth];
    const std::size_t equals = word.rfind("--", 0) == 0 ? word.find('=') : std::string::npos;
    words_.push_back(word.substr(0, equals));
    if (equals != std::string::npos) words_.push_back(word.substr(equals + 1));
  }
}

bool Arguments::flag(const std::string &name, const std::string &help) {
  help_ += "  " + name + "\n      " + help + "\n";
  const auto kept = std::remove(words_.begin(), words_.end(), name);
  const bool is_given = kept != words_.end();
  words_.erase(kept, words_.end());
  return is_given;
}

std::string Arguments::text(const std::string &name, const std::string &otherwise, const std::string &help) {
  help_ += "  " + name + " VALUE\n      " + help + (otherwise.empty() ? "" : " [" + otherwise + "]") + "\n";
  std::string value = otherwise;
  for (auto at = words_.begin(); (at = std::find(at, words_.end(), name)) != words_.end();) {
    if (at + 1 == words_.end()) throw std::invalid_argument(name + " needs a value");
    value = at[1];
    at = words_.erase(at, at + 2);
  }
  return value;
}

double Arguments::number(const std::string &name, const std::string &otherwise, const std::string &help) {
  const std::string given = text(name, otherwise, help);
  char *end;
  const double value = std::strtod(given.c_str(), &end);
  if (given.empty() || *end || !(value >= 0 && value < 1e15)) throw std::invalid_argument(name + " needs a number");
  return value;
}

u64 Arguments::count(const std::string &name, const std::string &otherwise, const std::string &help) {
  const double value = number(name, otherwise, help);
  if (value < 1 || value != std::floor(value)) throw std::invalid_argument(name + " needs a whole number from 1");
  return static_cast<u64>(value);
}

u64 Arguments::bytes(const std::string &name, const std::string &otherwise, const std::string &help) {
  static const std::map<std::string, double> UNITS = {{"KiB", 0x1p10}, {"MiB", 0x1p20}, {"GiB", 0x1p30}};
  const std::string given = text(name, otherwise, help);
  char *end;
  const double value = std::strtod(given.c_str(), &end);
  const auto unit = UNITS.find(end);
  if (unit == UNITS.end() || !(value > 0 && value < 1e9)) throw std::invalid_argument(name + " needs a size, such as 1GiB");
  return static_cast<u64>(value * unit->second);
}

void Arguments::finish() {
  if (flag("--help", "print this")) {
    std::cout << help_;
    std::exit(0);
  }
  if (!words_.empty()) throw std::invalid_argument("what is " + words_[0] + "? Try --help");
}

}  // namespace bench
