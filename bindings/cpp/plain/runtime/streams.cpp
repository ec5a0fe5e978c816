// Stand-ins for writing to a std::ostream, and for string streams. This file is compiled with the pass.
//
// The C++ library does the converting. We put the letters into a string stream's buffer, or keep them for a file.
#include <algorithm>
#include <cstring>
#include <ext/stdio_filebuf.h>
#include <ext/stdio_sync_filebuf.h>
#include <iomanip>
#include <sstream>
#include <typeinfo>

#include "block.hpp"
#include "output.hpp"
#include "uninstrumented.hpp"

// The constructor of std::ios_base, which is protected.
extern "C" void _ZNSt8ios_baseC2Ev(void *place) noexcept;

namespace holdfast::plain {
namespace {

using std::ios;
using std::ostream;
using std::size_t;
using std::string_view;

// ---- Letting the library work on an object ----

HOLDFAST_PURE void before_reading(const void *object, size_t len) {
  // An executor has its own locale and files.
  Block::decline_if_executing();
  if (is_shared(object)) refuse({"a stream or a locale cannot lie in the space"});
  Block::current().before_local_read(object, len);
}

HOLDFAST_PURE void before_changing(void *object, size_t len) {
  before_reading(object, len);
  Block::current().before_local_write(object, nullptr, len);
}

template <auto getter>
auto ask(const ios &stream) {
  before_reading(&stream, sizeof stream);
  return uninstrumented([&] { return (stream.*getter)(); });
}

// For a function that changes only its object's own bytes.
template <class Object, class Result, class... Arguments>
struct Member {
  template <Result (Object::*function)(Arguments...)>
  static Result call(Object &object, Arguments... arguments) {
    before_changing(&object, sizeof object);
    return uninstrumented([&] { return (object.*function)(arguments...); });
  }
};

// None of these constructors allocates. A try that is cut short leaves a reference to the global locale behind.
template <class Object, class... Arguments>
void construct(void *place, Arguments... arguments) {
  before_changing(place, sizeof(Object));
  uninstrumented([&] { ::new (place) Object(arguments...); });
}

// An older object may come back to life, so it too keeps its reference.
template <class Object>
HOLDFAST_PURE void destroy(Object &object) {
  if (Block::current().is_private(&object)) object.Object::~Object();
}

struct Ios : ios {
  using ios::init;
};

void construct_base(void *place) {
  before_changing(place, sizeof(std::ios_base));
  uninstrumented([=] { _ZNSt8ios_baseC2Ev(place); });
}

constexpr auto initialise = Member<ios, void, std::streambuf *>::call<&Ios::init>;
constexpr auto get_fill = ask<static_cast<char (ios::*)() const>(&ios::fill)>;
constexpr auto set_fill = Member<ios, char, char>::call<&ios::fill>;
constexpr auto clear_state = Member<ios, void, ios::iostate>::call<&ios::clear>;
constexpr auto add_state = Member<ios, void, ios::iostate>::call<&ios::setstate>;

// ---- String streams ----

struct StringBuffer : std::stringbuf {
  static constexpr auto point_at = Member<std::stringbuf, void, char *, size_t, size_t>::call<&StringBuffer::_M_sync>;
  static constexpr auto begin = Member<std::stringbuf, void, ios::openmode>::call<&StringBuffer::_M_stringbuf_init>;

  template <class Stream>
  static StringBuffer &in(const Stream &stream) { return *static_cast<StringBuffer *>(stream.rdbuf()); }

  string_view text() const { return pptr() ? string_view(pbase(), std::max(pptr(), egptr()) - pbase()) : _M_string; }

  void set_text(string_view text) {
    _M_string = text;
    point_at(*this, _M_string.data(), 0, _M_mode & (ios::ate | ios::app) ? text.size() : 0);
  }

  static std::string copy_text(const StringBuffer &buffer) { return std::string(buffer.text()); }
  static void replace_text(StringBuffer &buffer, const std::string &text) { buffer.set_text(text); }

  static std::string take_text(StringBuffer &buffer) {
    std::string taken = copy_text(buffer);
    buffer.set_text({});
    return taken;
  }

  void release() { std::string().swap(_M_string); }

  bool put(string_view more) {
    if (!(_M_mode & ios::out)) return more.empty();
    if (static_cast<size_t>(epptr() - pptr()) < more.size()) grow(more.size());
    more.copy(pptr(), more.size());
    __safe_pbump(more.size());
    return true;
  }

  void grow(size_t more) {
    const size_t read = gptr() - eback(), written = pptr() - pbase();
    std::string larger;
    larger.reserve(2 * (text().size() + more));
    larger += text();
    _M_string.swap(larger);
    point_at(*this, _M_string.data(), read, written);
  }
};

template <class Stream>
struct StringStream {
  static std::string text(const Stream &stream) { return StringBuffer::copy_text(StringBuffer::in(stream)); }
  static void set_text(Stream &stream, const std::string &text) { StringBuffer::in(stream).set_text(text); }
  static std::string take_text(Stream &stream) { return StringBuffer::take_text(StringBuffer::in(stream)); }

  static void construct_with(Stream &stream, const std::string &text, ios::openmode mode) {
    construct<Stream>(&stream, mode);
    set_text(stream, text);
  }

  static void end(Stream &stream) {
    StringBuffer::in(stream).release();
    destroy(stream);
  }

  static void end_and_free(Stream *stream) {
    end(*stream);
    ::operator delete(stream);
  }
};

// ---- Writing ----

// The program's own buffers may have been built without RTTI.
template <class... Types>
HOLDFAST_PURE bool is_exactly(const std::streambuf *buffer) {
  const std::type_info *const *table;
  std::memcpy(&table, static_cast<const void *>(buffer), sizeof table);
  return table[-1] && ((*table[-1] == typeid(Types)) || ...);
}

bool put_in_buffer(ostream &stream, string_view text, bool flushes) {
  std::streambuf *const buffer = stream.rdbuf();
  if (is_exactly<std::stringbuf>(buffer)) return static_cast<StringBuffer *>(buffer)->put(text);
  if (is_exactly<std::filebuf, __gnu_cxx::stdio_filebuf<char>, __gnu_cxx::stdio_sync_filebuf<char>>(buffer)) {
    const OwnString copy(text);
    return uninstrumented([&] { return print_later({nullptr, buffer, &stream}, copy, flushes); });
  }
  const std::streamsize len = text.size();
  return (len == 0 || buffer->sputn(text.data(), len) == len) && (!flushes || buffer->pubsync() == 0);
}

// As a sentry does.
bool is_ready(ostream &stream) {
  if (ask<&ios::bad>(stream)) add_state(stream, ios::failbit);
  return ask<&ios::good>(stream);
}

ostream &emit(ostream &stream, string_view text, bool flushes = false) {
  if (is_ready(stream) && !put_in_buffer(stream, text, flushes || stream.flags() & ios::unitbuf)) add_state(stream, ios::badbit);
  return stream;
}

ostream &emit_field(ostream &stream, string_view padded) {
  if (is_ready(stream) && stream.width() != 0) stream.width(0);
  return emit(stream, padded);
}

ostream &write_bytes(ostream &stream, const char *bytes, std::streamsize len) { return emit(stream, string_view(bytes, len)); }
ostream &put_letter(ostream &stream, char letter) { return emit(stream, {&letter, 1}); }
ostream &flush_stream(ostream &stream) { return stream.rdbuf() ? emit(stream, {}, true) : stream; }
ostream &end_line(ostream &stream) { return emit(stream, "\n", true); }

ostream &insert_bytes(ostream &stream, const char *bytes, std::streamsize len) {
  if (stream.width() <= len) return emit_field(stream, string_view(bytes, len));
  OwnString padded(stream.width() - len, uninstrumented([&] { return stream.fill(); }));
  padded.insert((stream.flags() & ios::adjustfield) == ios::left ? 0 : padded.size(), bytes, len);
  return emit_field(stream, padded);
}

ostream &insert_letter(ostream &stream, char letter) { return insert_bytes(stream, &letter, 1); }
ostream &insert_string(ostream &stream, const std::string &text) { return insert_bytes(stream, text.data(), text.size()); }

ostream &insert_text(ostream &stream, const char *text) {
  if (text) return insert_bytes(stream, text, std::strlen(text));
  add_state(stream, ios::badbit);
  return stream;
}

// Returns the whole length, as `snprintf` does.
template <class Number>
HOLDFAST_PURE size_t spell(char *to, size_t capacity, const ios &style, Number number) {
  std::basic_ostringstream<char, std::char_traits<char>, OwnHeap<char>> speller;
  speller.exceptions(ios::badbit);
  speller.imbue(style.getloc());
  speller.flags(style.flags());
  speller.precision(style.precision());
  speller.width(style.width());
  speller.fill(style.fill());
  speller << number;
  const OwnString text = speller.str();
  text.copy(to, capacity);
  return text.size();
}

template <class Number>
ostream &insert_number(ostream &stream, Number number) {
  if (!is_ready(stream)) return stream;
  char short_text[64];
  const size_t len = spell(short_text, sizeof short_text, stream, number);
  if (len <= sizeof short_text) return emit_field(stream, {short_text, len});
  OwnString long_text(len, 0);
  spell(long_text.data(), len, stream, number);
  return emit_field(stream, long_text);
}

// ---- Manipulators ----

template <class Base>
ostream &apply(ostream &stream, Base &(*manipulator)(Base &)) {
  manipulator(stream);
  return stream;
}

void adopt(ios &stream, std::_Setw wanted) { stream.width(wanted._M_n); }
void adopt(ios &stream, std::_Setprecision wanted) { stream.precision(wanted._M_n); }
void adopt(ios &stream, std::_Setfill<char> wanted) { set_fill(stream, wanted._M_c); }
void adopt(ios &stream, std::_Setiosflags wanted) { stream.setf(wanted._M_mask); }
void adopt(ios &stream, std::_Resetiosflags wanted) { stream.unsetf(wanted._M_mask); }

template <class Setting>
ostream &insert_setting(ostream &stream, Setting setting) {
  adopt(stream, setting);
  return stream;
}

}  // namespace

StandIns stream_stand_ins() {
  return {
#include "../stand_ins/streams.def"
  };
}

}  // namespace holdfast::plain
