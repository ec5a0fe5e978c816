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

  // More than a buffer holds.
  file.open("letters");
  FILE *const other = fopen("other letters", "w");
  file << '>', fputc('>', other);
  std::string wanted = ">";
  atomically([&] {
    for (int nth = 0; nth < 10000; ++nth) {
      file.rdbuf()->sputc('a'), file << nth, file.rdbuf()->sputc('b');
      putc_unlocked('a', other), fprintf(other, "%d", nth), putc_unlocked('b', other);
      wanted += 'a' + std::to_string(nth) + 'b';
    }
  });
  file.close(), fclose(other);
  for (const char *const name : {"letters", "other letters"}) CHECK(std::ifstream(name) >> printed && printed == wanted);
}

MAIN(CASE(an_initialiser_hears_of_a_full_disk), CASE(letters_that_go_straight_into_a_buffer))
