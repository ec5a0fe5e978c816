// What a try prints. It cannot be undone, so it waits until the try is kept.
#pragma once

#include <cstdio>
#include <iosfwd>
#include <string_view>

namespace holdfast::plain {

class Block;

// A file of C's, or else one of C++'s. With neither, it stands for all of C's, as in `fflush`.
struct Sink {
  std::FILE *file = nullptr;
  std::streambuf *buffer = nullptr;
  // Hears of the buffer's failure. Null if it ends with the try.
  std::ostream *stream = nullptr;
};

// `text` is in local memory. A static variable's initialiser prints at once, and gets false if that fails.
bool print_later(Sink sink, std::string_view text, bool flushes);
bool has_pending_output();
// Whether it is a file's place in its buffer, or a letter that the try has stored there. Those are printed, and not lost.
bool is_pending_output(const void *at);
// For a try that is about to be undone by its own exception: what it has printed appears all the same, as that of any that throws.
void spare_output(const Block &block) noexcept;
// For a try that is about to stop the program: what it has printed to the standard error may say why.
void print_last_words();

}  // namespace holdfast::plain
