#include "output.hpp"

#include <algorithm>
#include <iostream>
#include <tuple>
#include <utility>

#include "block.hpp"

namespace holdfast::plain {

// Neighbours for one sink are joined, so that another thread's output does not come between them.
struct Piece {
  Sink sink;
  holdfast::detail::OwnString text;
  bool flushes;
  // Where the file's own buffer stood when the piece began.
  char *position;
};
using Pieces = OwnVector<Piece>;

// See module.hpp for why these are external.
// The present try's. Its log owns them.
thread_local Pieces *pending = nullptr;
thread_local bool is_pending_spared = false;

namespace {

bool are_same(const Sink &one, const Sink &other) {
  return std::tie(one.file, one.buffer, one.stream) == std::tie(other.file, other.buffer, other.stream);
}

struct Buffer : std::streambuf {
  static constexpr auto position = &Buffer::_M_out_cur;
};

// Inlined calls such as `sputc` and `putc_unlocked` store there by themselves.
char *&position_in(const Sink &sink) {
  static char *nowhere = nullptr;
  return sink.buffer ? sink.buffer->*Buffer::position : sink.file ? sink.file->_IO_write_ptr : nowhere;
}

bool has_stored_letters(const Block &block, const Piece &piece) {
  char *const &position = position_in(piece.sink);
  return piece.position && block.has_written(&position, sizeof position) && piece.position < position;
}

// What the try has stored since a piece began belongs after that piece.
void take_stored_letters(const Block &block) {
  for (auto piece = pending->rbegin(); piece != pending->rend(); ++piece) {
    if (!has_stored_letters(block, *piece)) continue;
    piece->text.append(piece->position, position_in(piece->sink));
    position_in(piece->sink) = piece->position;
  }
}

bool print_to_buffer(const Sink &sink, std::string_view text, bool flushes) try {
  if (sink.stream && sink.stream->tie()) sink.stream->tie()->flush();
  const std::streamsize len = text.size();
  return sink.buffer->sputn(text.data(), len) == len && (!flushes || sink.buffer->pubsync() == 0);
} catch (const std::exception &) {
  return false;
}

bool print_to_file(std::FILE *file, std::string_view text, bool flushes) {
  const bool is_written = text.empty() || std::fwrite(text.data(), 1, text.size(), file) == text.size();
  return (!flushes || std::fflush(file) == 0) && is_written;
}

// The section has committed, so a failure only shows in the state of the file.
void print(const Sink &sink, std::string_view text, bool flushes) try {
  if (!sink.buffer) {
    print_to_file(sink.file, text, flushes);
  } else if (!print_to_buffer(sink, text, flushes) && sink.stream) {
    sink.stream->setstate(std::ios::badbit);
  }
} catch (const std::ios::failure &) {
}

void end_pending(bool prints) {
  if (prints) {
    for (const Piece &piece : *pending) print(piece.sink, piece.text, piece.flushes);
  }
  delete_from_own_heap<Pieces>(std::exchange(pending, nullptr));
}

void keep_pending(void *block) {
  take_stored_letters(*static_cast<Block *>(block));
  end_pending(true);
}

void undo_pending(void *) { end_pending(std::exchange(is_pending_spared, false)); }

void add_piece(const Sink &sink, std::string_view text, bool flushes) try {
  if (!pending) {
    pending = new (OwnHeap<Pieces>().allocate(1)) Pieces;
    Block::current().later({keep_pending, undo_pending, &Block::current()});
  }
  if (pending->empty() || !are_same(pending->back().sink, sink) || has_stored_letters(Block::current(), pending->back())) {
    pending->push_back({sink, {}, false, position_in(sink)});
  }
  pending->back().text += text;
  pending->back().flushes |= flushes;
} catch (const std::bad_alloc &) {
  stop({"a section ran out of memory for what it printed"});
}

bool is_standard_error(const Sink &sink) { return sink.file == stderr || sink.stream == &std::cerr || sink.stream == &std::clog; }

}  // namespace

bool has_pending_output() { return pending; }

bool is_pending_output(const void *at) {
  const auto has_it = [=](const Piece &piece) {
    const char *const position = position_in(piece.sink);
    const Bytes letters{piece.position, piece.position < position ? std::size_t(position - piece.position) : 0};
    return Bytes{&position_in(piece.sink), sizeof position}.hold(at, 1) || letters.hold(at, 1);
  };
  return pending && std::any_of(pending->begin(), pending->end(), has_it);
}

void spare_output(const Block &block) noexcept try {
  if (!pending) return;
  // The undoing must find these as the try has left them.
  OwnMap<char **, char *> positions;
  for (const Piece &piece : *pending) {
    if (has_stored_letters(block, piece)) positions[&position_in(piece.sink)] = position_in(piece.sink);
  }
  take_stored_letters(block);
  for (const auto &[place, position] : positions) *place = position;
  is_pending_spared = true;
} catch (const std::bad_alloc &) {
  stop({"a section ran out of memory for what it printed"});
}

bool print_later(Sink sink, std::string_view text, bool flushes) {
  Block::decline_if_executing();
  Block &block = Block::current();
  if (block.is_dry_run() && !block.is_for_good()) return true;
  if (block.is_for_good()) return sink.buffer ? print_to_buffer(sink, text, flushes) : print_to_file(sink.file, text, flushes);
  if ((sink.file && fileno(sink.file) < 0) || block.is_private(sink.buffer)) {
    refuse({"a section cannot print to a FILE in memory, nor to a file that ends before it does"});
  }
  if (block.is_private(sink.stream)) sink.stream = nullptr;
  block.reserve_action();
  add_piece(sink, text, flushes);
  return true;
}

void print_last_words() {
  if (!pending) return;
  for (const Piece &piece : *pending) {
    if (is_standard_error(piece.sink)) print(piece.sink, piece.text, true);
  }
}

}  // namespace holdfast::plain
