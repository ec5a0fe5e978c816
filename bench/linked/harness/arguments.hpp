// The command line. Each flag is declared by asking for it, which also enters it in the help.
#pragma once

#include <string>
#include <vector>

#include "random.hpp"

namespace bench {

class Arguments {
 public:
  Arguments(int argc, char **argv);

  bool flag(const std::string &name, const std::string &help);
  std::string text(const std::string &name, const std::string &otherwise, const std::string &help);
  double number(const std::string &name, const std::string &otherwise, const std::string &help);
  // A whole number, at least 1.
  u64 count(const std::string &name, const std::string &otherwise, const std::string &help);
  // Such as 64MiB.
  u64 bytes(const std::string &name, const std::string &otherwise, const std::string &help);

  // Prints the help and exits if that was asked for. Throws if a word is left that nobody asked for.
  void finish();

 private:
  std::vector<std::string> words_;
  std::string help_;
};

}  // namespace bench
