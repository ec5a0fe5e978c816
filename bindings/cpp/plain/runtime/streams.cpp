// Stand-ins for writing to a std::ostream, and for string streams. This file is compiled with the pass.
//
// The C++ library does the converting. We put the letters into a string stream's buffer, or keep them for a file.
#include <algorithm>
#include <complex>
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

// Those of streams as bases, which C++ cannot name. They take a list of virtual tables.
extern "C" void _ZNSoC2EPSt15basic_streambufIcSt11char_traitsIcEE(void *, const long *const *, std::streambuf *);
extern "C" void _ZNSiC2EPSt15basic_streambufIcSt11char_traitsIcEE(void *, const long *const *, std::streambuf *);
extern "C" void _ZNSdC2EPSt15basic_streambufIcSt11char_traitsIcEE(void *, const long *const *, std::streambuf *);
extern "C" void _ZNSt7__cxx1119basic_ostringstreamIcSt11char_traitsIcESaIcEEC2ESt13_Ios_Openmode(void *, const long *const *, std::ios::openmode);
extern "C" void _ZNSt7__cxx1118basic_stringstreamIcSt11char_traitsIcESaIcEEC2ESt13_Ios_Openmode(void *, const long *const *, std::ios::openmode);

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

template <class Object, auto getter, class... Arguments>
auto ask_of(Object &object, Arguments... arguments) {
  before_reading(&object, sizeof(void *));
  return uninstrumented([&] { return (object.*getter)(arguments...); });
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

// An older object may come back to life, as does any after a dry run, so those too keep their references.
template <class Object>
HOLDFAST_PURE void destroy(Object &object) {
  if (Block::current().is_private(&object) && !Block::current().is_dry_run()) object.Object::~Object();
}

template <class Object>
void destroy_and_free(Object *object) {
  destroy(*object);
  ::operator delete(object);
}

std::locale &assign_locale(std::locale &to, const std::locale &from) {
  if (&to == &from) return to;
  destroy(to);
  construct<std::locale, const std::locale &>(&to, from);
  return to;
}

// An older stream gets its locale back if the try is undone, whatever has become of the stream that took it.
HOLDFAST_PURE void keep_if_older(const std::locale &locale) {
  alignas(std::locale) char kept[sizeof locale];
  if (!Block::current().is_private(&locale)) ::new (kept) std::locale(locale);
}

HOLDFAST_PURE void before_moving(std::ios_base &stream) {
  before_changing(&stream, sizeof(ios));
  keep_if_older(stream._M_getloc());
}

struct Ios : ios {
  using ios::init;
  static constexpr auto cache_locale = Member<ios, void, const std::locale &>::call<&Ios::_M_cache_locale>;

  // The library's `fill()` writes to the stream at its first call.
  static char fill_of(const ios &stream) { return stream.*&Ios::_M_fill_init ? stream.*&Ios::_M_fill : stream.widen(' '); }

  static void add_state_or_rethrow(Ios &stream, iostate state) {
    stream._M_streambuf_state |= state;
    if (stream._M_exception & state) throw;
  }

  template <bool swaps>
  static void take_state(Ios &to, Ios &from) {
    before_moving(to);
    before_moving(from);
    uninstrumented([&] { swaps ? to._M_swap(from) : to._M_move(from); });
  }
};

template <class Stream>
struct Swapper : Stream {
  static void call(Stream &one, Stream &other) {
    for (Stream *const each : {&one, &other}) {
      before_changing(each, sizeof(Stream) - sizeof(ios));
      before_moving(*each);
    }
    uninstrumented([&] { (one.*&Swapper::swap)(other); });
  }
};

template <class Stream, auto constructor>
struct AsBase {
  template <class Argument>
  static void construct(void *place, const long *const *tables, Argument argument) {
    before_changing(place, sizeof(Stream) - sizeof(ios));
    // The first table says where its `ios` lies.
    before_changing(static_cast<char *>(place) + tables[0][-3], sizeof(ios));
    uninstrumented([&] { constructor(place, tables, argument); });
  }
  static void construct_unbuffered(void *place, const long *const *tables) { construct(place, tables, nullptr); }
};

template <class File>
bool is_open(const File &file) { return ask_of<const File, static_cast<bool (File::*)() const>(&File::is_open)>(file); }

void construct_base(void *place) {
  before_changing(place, sizeof(std::ios_base));
  uninstrumented([=] { _ZNSt8ios_baseC2Ev(place); });
}

constexpr auto initialise = Member<ios, void, std::streambuf *>::call<&Ios::init>;
// An inlined setter counts on that write.
char get_fill(ios &stream) {
  before_changing(&stream, sizeof stream);
  return uninstrumented([&] { return stream.fill(); });
}
constexpr auto set_fill = Member<ios, char, char>::call<&ios::fill>;
constexpr auto clear_state = Member<ios, void, ios::iostate>::call<&ios::clear>;
constexpr auto add_state = Member<ios, void, ios::iostate>::call<&ios::setstate>;

constexpr auto get_buffer = ask<static_cast<std::streambuf *(ios::*)() const>(&ios::rdbuf)>;
constexpr auto get_tie = ask<static_cast<ostream *(ios::*)() const>(&ios::tie)>;
constexpr auto set_tie = Member<ios, ostream *, ostream *>::call<&ios::tie>;
constexpr auto get_exceptions = ask<static_cast<ios::iostate (ios::*)() const>(&ios::exceptions)>;
constexpr auto set_exceptions = Member<ios, void, ios::iostate>::call<&ios::exceptions>;

// ---- Buffers ----

struct Buffer : std::streambuf {
  Buffer() = default;
  explicit Buffer(const std::streambuf &other) : std::streambuf(other) {}

  // Or the compiler would take it for one of this very class, and make no virtual call.
  static std::streambuf &any(Buffer &buffer) { return *holdfast::detail::obscure<std::streambuf>(&buffer); }

  static std::streamsize put_text(Buffer &buffer, const char *text, std::streamsize len) { return (any(buffer).*&Buffer::xsputn)(text, len); }
  static int flush(Buffer &buffer) { return (any(buffer).*&Buffer::sync)(); }

  static std::locale change_locale(Buffer &buffer, const std::locale &locale) {
    std::locale old(buffer._M_buf_locale);
    (any(buffer).*&Buffer::imbue)(locale);
    assign_locale(buffer._M_buf_locale, locale);
    return old;
  }

  static int put_letter(Buffer &buffer, char letter) {
    if (buffer.pptr() >= buffer.epptr()) return (any(buffer).*&Buffer::overflow)(traits_type::to_int_type(letter));
    *buffer.pptr() = letter;
    buffer.pbump(1);
    return traits_type::to_int_type(letter);
  }

  static std::streamsize put_each(Buffer &buffer, const char *text, std::streamsize len) {
    std::streamsize done = 0;
    while (done < len && put_letter(buffer, text[done]) != EOF) ++done;
    return done;
  }

  static Buffer &assign(Buffer &to, const Buffer &from) {
    to.setg(from.eback(), from.gptr(), from.egptr());
    to.setp(from.pbase(), from.epptr());
    to.__safe_pbump(from.pptr() - from.pbase());
    assign_locale(to._M_buf_locale, from._M_buf_locale);
    return to;
  }
};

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

  static void construct_with(StringBuffer &buffer, const std::string &text, ios::openmode mode) {
    construct<std::stringbuf>(&buffer, mode);
    buffer.set_text(text);
  }

  static void end(StringBuffer &buffer) {
    buffer.release();
    destroy<std::stringbuf>(buffer);
  }

  static void exchange(StringBuffer &one, StringBuffer &other) {
    for (StringBuffer *const each : {&one, &other}) {
      before_changing(each, sizeof *each);
      keep_if_older(each->_M_buf_locale);
    }
    uninstrumented([&] { one.swap(other); });
  }
  static StringBuffer &assign(StringBuffer &to, StringBuffer &from) {
    exchange(to, from);
    from._M_mode = to._M_mode;
    from.set_text({});
    return to;
  }
  static void construct_moved(StringBuffer &to, StringBuffer &from) {
    construct<std::stringbuf>(&to);
    assign(to, from);
  }

  static int put_when_full(StringBuffer &buffer, int number) {
    const char letter = number;
    return buffer.put({&letter, number != EOF}) ? traits_type::not_eof(number) : EOF;
  }

  static string_view view_text(const StringBuffer &buffer) { return buffer.text(); }
  static constexpr auto point_to_write = Member<std::stringbuf, void, char *, char *, off_type>::call<&StringBuffer::_M_pbump>;

  // The library's `__xfer_bufptrs`, which keeps the places for reading and writing while a buffer's text is moved.
  struct Places {
    StringBuffer *to;
    off_type reading[3], writing[3];

    static void take(Places &places, StringBuffer &from, StringBuffer *to) {
      const char *const start = from._M_string.data();
      places = {to, {-1, -1, -1}, {-1, -1, -1}};
      if (from.eback()) places.reading[0] = from.eback() - start, places.reading[1] = from.gptr() - start, places.reading[2] = from.egptr() - start;
      if (from.pbase()) places.writing[0] = from.pbase() - start, places.writing[1] = from.pptr() - from.pbase(), places.writing[2] = from.epptr() - start;
      const std::string whole(from.text());
      from._M_string.assign(whole.data(), whole.size());
    }

    static void give(const Places &places) {
      char *const start = places.to->_M_string.data();
      if (places.reading[0] != -1) places.to->setg(start + places.reading[0], start + places.reading[1], start + places.reading[2]);
      if (places.writing[0] != -1) point_to_write(*places.to, start + places.writing[0], start + places.writing[2], places.writing[1]);
    }
  };

  void release() { std::string().swap(_M_string); }

  string_view take_unread() {
    if (!(_M_mode & ios::in)) return {};
    char *const start = gptr(), *const end = std::max(pptr(), egptr());
    setg(eback(), end, end);
    return string_view(start, end - start);
  }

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

  static void end_and_free(Stream &stream) {
    end(stream);
    ::operator delete(&stream);
  }

  static string_view view_text(const Stream &stream) { return StringBuffer::in(stream).text(); }

  // In a derived class, its `ios` does not follow it.
  static constexpr size_t own_bytes = sizeof(Stream) - sizeof(ios);
  static constexpr bool reads = std::is_base_of_v<std::istream, Stream>;

  static void construct_base(Stream &stream, const long *const *tables, ios::openmode mode) {
    constexpr auto constructor = reads ? _ZNSt7__cxx1118basic_stringstreamIcSt11char_traitsIcESaIcEEC2ESt13_Ios_Openmode
                                       : _ZNSt7__cxx1119basic_ostringstreamIcSt11char_traitsIcESaIcEEC2ESt13_Ios_Openmode;
    AsBase<Stream, constructor>::construct(&stream, tables, mode);
  }
  static void construct_empty_base(Stream &stream, const long *const *tables) { construct_base(stream, tables, reads ? ios::in | ios::out : ios::out); }
  static void construct_base_with(Stream &stream, const long *const *tables, const std::string &text, ios::openmode mode) {
    construct_base(stream, tables, mode);
    set_text(stream, text);
  }
  static void end_base(Stream &stream) { StringBuffer::end(StringBuffer::in(stream)); }

  // None of these three allocates or frees.
  static void before_move(Stream &stream) {
    before_changing(&stream, own_bytes);
    // Its buffer has a reference to the locale too.
    before_moving(stream);
    before_moving(stream);
  }
  static void construct_moved(void *place, Stream &from) {
    before_move(from);
    before_changing(place, sizeof(Stream));
    uninstrumented([&] { ::new (place) Stream(std::move(from)); });
  }
  static void swap(Stream &one, Stream &other) {
    before_move(one);
    before_move(other);
    uninstrumented([&] { one.swap(other); });
  }
  static void construct_moved_base(Stream &to, const long *const *tables, Stream &from) {
    construct_empty_base(to, tables);
    swap(to, from);
  }
  static Stream &assign(Stream &to, Stream &from) {
    swap(to, from);
    set_text(from, {});
    return to;
  }
};

// For a virtual call through a base that does not start the object.
template <class Object, auto function>
void on_whole(ios &base) { function(*static_cast<Object *>(dynamic_cast<void *>(&base))); }

// ---- Writing ----

// The program's own buffers may have been built without RTTI.
template <class... Types>
HOLDFAST_PURE bool is_exactly(const std::streambuf *buffer) {
  const std::type_info *const *table;
  std::memcpy(&table, static_cast<const void *>(buffer), sizeof table);
  return table[-1] && ((*table[-1] == typeid(Types)) || ...);
}

bool is_file(const std::streambuf *buffer) {
  return is_exactly<std::filebuf, __gnu_cxx::stdio_filebuf<char>, __gnu_cxx::stdio_sync_filebuf<char>>(buffer);
}

bool put_in_file(Sink sink, string_view text, bool flushes) {
  const OwnString copy(text);
  return uninstrumented([&] { return print_later(sink, copy, flushes); });
}

template <class Base>
struct FileBuffer : Base {
  // A static variable's initialiser prints at once.
  HOLDFAST_PURE bool waits() const { return !Block::current().is_for_good(); }

  void put(string_view text, bool flushes) {
    // Its own functions would see the text a second time.
    if (!is_file(this)) uninstrumented([] { refuse({"a section cannot print to a class that derives from a file's buffer"}); });
    put_in_file({nullptr, this, nullptr}, text, flushes);
  }

  static std::streamsize put_text(FileBuffer &buffer, const char *text, std::streamsize len) {
    if (!buffer.waits()) return uninstrumented([&] { return buffer.Base::xsputn(text, len); });
    buffer.put(string_view(text, len), false);
    return len;
  }

  static int put_when_full(FileBuffer &buffer, int number) {
    if (!buffer.waits()) return uninstrumented([&] { return buffer.Base::overflow(number); });
    const char letter = number;
    buffer.put({&letter, number != EOF}, number == EOF);
    return Base::traits_type::not_eof(number);
  }

  static int flush(FileBuffer &buffer) {
    if (!buffer.waits()) return uninstrumented([&] { return buffer.Base::sync(); });
    buffer.put({}, true);
    return 0;
  }
};

bool put_in_buffer(ostream &stream, string_view text, bool flushes) {
  std::streambuf *const buffer = stream.rdbuf();
  if (is_exactly<std::stringbuf>(buffer)) return static_cast<StringBuffer *>(buffer)->put(text);
  if (is_file(buffer)) return put_in_file({nullptr, buffer, &stream}, text, flushes);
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
ostream &end_text(ostream &stream) { return put_letter(stream, 0); }

struct Sentry {
  bool is_ok;
  ostream *stream;

  static void begin(Sentry &sentry, ostream &stream) { sentry = {is_ready(stream), &stream}; }
  static bool ask(const Sentry &sentry) { return sentry.is_ok; }
  static void end(const Sentry &sentry) {
    if (sentry.is_ok && sentry.stream->flags() & ios::unitbuf) put_in_buffer(*sentry.stream, {}, true);
  }
};
static_assert(sizeof(Sentry) == sizeof(ostream::sentry));

ostream &insert_bytes(ostream &stream, const char *bytes, std::streamsize len) {
  // Read once, since threads that share `cout` change it at any time.
  const std::streamsize width = stream.width();
  if (width <= len) return emit_field(stream, string_view(bytes, len));
  OwnString padded(width - len, uninstrumented([&] { return Ios::fill_of(stream); }));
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

ostream &insert_null(ostream &stream) { return insert_text(stream, "nullptr"); }

ostream &insert_buffer(ostream &stream, std::streambuf *from) {
  if (from && !is_exactly<std::stringbuf>(from)) {
    uninstrumented([] { Block::current().is_for_good() ? Block::current().before_unseen_reads("a stream's input") : refuse({"a section cannot read from a file"}); });
    return *uninstrumented([&] { return &(stream << from); });
  }
  if (!from) add_state(stream, ios::badbit);
  if (!from || !is_ready(stream)) return stream;
  const OwnString rest(static_cast<StringBuffer *>(from)->take_unread());
  if (rest.empty()) add_state(stream, ios::failbit);
  return emit(stream, rest);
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
  speller.fill(Ios::fill_of(style));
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
  // Another thread may have changed the format meanwhile.
  for (size_t needed; (needed = spell(long_text.data(), long_text.size(), stream, number)) != long_text.size();) long_text.resize(needed);
  return emit_field(stream, long_text);
}

template <class Real>
ostream &insert_complex(ostream &stream, const std::complex<Real> &number) { return insert_number(stream, number); }

using Letters = std::ostreambuf_iterator<char>;

Letters put_time(const void *, Letters to, std::ios_base &style, char, const std::tm *time, const char *format, const char *end) {
  const std::tm copy = *time;
  const OwnString pattern(format, end);
  const auto spell_into = [&](OwnString &text) { return spell(text.data(), text.size(), static_cast<ios &>(style), std::put_time(&copy, pattern.c_str())); };
  OwnString text;
  text.resize(spell_into(text));
  spell_into(text);
  for (const char letter : text) to = letter;
  return to;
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
void adopt(ios &stream, std::_Setbase wanted) {
  const int base = wanted._M_base;
  stream.setf(base == 8 ? ios::oct : base == 10 ? ios::dec : base == 16 ? ios::hex : ios::fmtflags(), ios::basefield);
}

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
