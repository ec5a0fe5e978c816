// Output that does not simply appear at the commit. Link with -Wl,--wrap=hf_finish,--wrap=hf_outcome.
#include <fstream>
#include <holdfast/plain.hpp>
#include <iostream>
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

// How the next try ends, of which its section then hears nothing.
static std::optional<hf_status> unheard_end;

extern "C" decltype(hf_finish) __real_hf_finish;
extern "C" hf_status __wrap_hf_finish(hf_section *section, hf_status status, int *again) {
  if (unheard_end == HF_CONFLICT && status == HF_OK) {
    CHECK(hf_commit(section) != HF_OK);
  } else if (status = __real_hf_finish(section, status, again); *again || !unheard_end) {
    return status;
  }
  unheard_end.reset();
  *again = false;
  return HF_UNKNOWN;
}

static int outages;

extern "C" decltype(hf_outcome) __real_hf_outcome;
extern "C" hf_status __wrap_hf_outcome(hf_space *space, hf_section_id id) {
  if (outages == 0) return __real_hf_outcome(space, id);
  --outages;
  return HF_UNAVAILABLE;
}

HOLDFAST_PURE static void change_behind_its_back(long *count) {
  if (unheard_end != HF_CONFLICT) return;
  const auto end = std::exchange(unheard_end, std::nullopt);
  poke(reinterpret_cast<hf_addr>(count), 10);
  unheard_end = end;
}

static void output_in_doubt_waits_for_the_outcome() {
  plain::use(ours());
  long *const count = reinterpret_cast<long *>(fresh(8));
  for (const hf_status end : {HF_CONFLICT, HF_OK}) {
    unheard_end = end;
    outages = 2;
    long local = 0;
    std::ofstream copy("copy");
    atomically([&] {
      printf("receipt %ld", ++*count), putc_unlocked(',', stdout), std::cout << " paid\n", copy << *count, ++local;
      change_behind_its_back(count);
    });
    copy.close();
    long copied = 0;
    CHECK(std::ifstream("copy") >> copied && copied == peek(reinterpret_cast<hf_addr>(count)) && local == 1 && outages == 0);
  }
  // One that has printed nothing leaves the asking to the program.
  unheard_end = HF_OK;
  THROWS(holdfast::Unknown, atomically([=] { ++*count; }));
}

MAIN(CASE(output_in_doubt_waits_for_the_outcome), CASE(an_initialiser_hears_of_a_full_disk), CASE(letters_that_go_straight_into_a_buffer))
