// What a try prints. It cannot be undone, so it waits until the try is kept.
#pragma once

#include <holdfast.h>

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
// For a try that has ended as Unknown. Only what it has printed to the standard streams can wait: any other file may be closed meanwhile.
void keep_output_in_doubt(const Block &block, const hf_section_id &id) noexcept;
void settle_output(const hf_section_id &id, bool has_committed);
// For a try that is about to stop the program: what it has printed to the standard error may say why.
void print_last_words();

}  // namespace holdfast::plain
