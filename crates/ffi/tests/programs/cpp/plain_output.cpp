// Output that is not held back until the commit.
#include <fstream>
#include <holdfast/plain.hpp>
#include <sstream>

#include "check.hpp"

namespace plain = holdfast::plain;
using plain::atomically;

static int failures_on_a_full_disk() {
  FILE *const file = fopen("/dev/full", "w");
  fputs("buffered", file);
  int failures = fflush(file) == EOF;
  setvbuf(file, nullptr, _IONBF, 0);
  failures += (fwrite("ab", 1, 2, file) < 2) + (fputs("ab", file) == EOF) + (fputc('a', file) == EOF) + (fprintf(file, "%d", 1) < 0);
  fclose(file);
  std::ofstream stream("/dev/full");
  stream.exceptions(std::ios::badbit);
  try {
    stream << 1 << std::endl;
  } catch (const std::ios::failure &) {
    ++failures;
  }
  return failures;
}

static void an_initialiser_hears_of_a_full_disk() {
  plain::use(ours());
  const int failures = atomically([] {
    static const int count = failures_on_a_full_disk();
    return count;
  });
  CHECK(failures == 6 && failures_on_a_full_disk() == 6);
}

static void letters_that_go_straight_into_a_buffer() {
  plain::use(ours());
  std::ofstream file("letters");
  file << '>';
  atomically([&] { file << 'a', file.rdbuf()->sputc('b'); });
  file.close();
  std::string printed;
  std::ifstream("letters") >> printed;
  CHECK(printed == ">ab");
}

MAIN(CASE(an_initialiser_hears_of_a_full_disk), CASE(letters_that_go_straight_into_a_buffer))
