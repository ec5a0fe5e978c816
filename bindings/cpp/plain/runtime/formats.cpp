// Stand-ins for `printf`, `sscanf` and their kin. This file is compiled with the pass.
//
// The C library does the converting. We read the format only to learn which memory that would touch.
#include <algorithm>
#include <cstdarg>
#include <cstdio>
#include <cstring>

#include "block.hpp"
#include "output.hpp"
#include "uninstrumented.hpp"

namespace holdfast::plain {
namespace {

using std::size_t;

constexpr size_t none = SIZE_MAX;

bool is_among(char letter, const char *letters) {
  return letter && uninstrumented([=] { return std::strchr(letters, letter); });
}

// What follows one % of a format.
struct Conversion {
  size_t argument = none;
  // How many letters of a string: a precision for printing, or a width for scanning. An argument may give it.
  size_t limit = none, limit_argument = none;
  // -2 for hh, -1 for h, 1 for l and the like, 2 for ll and L.
  int length = 0;
  char letter = 0;

  bool is_real() const { return is_among(letter, "aAeEfFgG"); }
  bool is_text() const { return is_among(letter, "sS["); }
  bool is_wide() const { return length > 0 || letter == 'S' || letter == 'C'; }
  size_t number_bytes() const {
    // The rest of a long double is padding.
    if (is_real()) return length > 1 ? 10 : length > 0 ? sizeof(double) : sizeof(float);
    return length > 0 || letter == 'p' ? sizeof(long) : sizeof(int) >> -length;
  }
};

enum class Direction { printing, scanning };

class Format {
 public:
  Format(const char *text, Direction direction) : text_(text), at_(text_.c_str()) {
    while (*at_) {
      if (*at_++ != '%') continue;
      const Conversion conversion = direction == Direction::printing ? read_printing() : read_scanning();
      if (conversion.argument != none) conversions_.push_back(conversion);
    }
  }

  const char *text() const { return text_.c_str(); }
  // Those that have an argument.
  const OwnVector<Conversion> &conversions() const { return conversions_; }
  size_t argument_count() const { return argument_count_; }

 private:
  Conversion read_printing() {
    Conversion conversion;
    const size_t position = read_position();
    while (is_among(*at_, "-+ #0'I")) ++at_;
    if (skip('*')) use_argument(read_position());
    read_number();
    if (skip('.')) {
      if (skip('*')) conversion.limit_argument = use_argument(read_position());
      else conversion.limit = read_number();
    }
    read_type(conversion);
    if (conversion.is_real() || is_among(conversion.letter, "diouxXbBcCsSpn")) conversion.argument = use_argument(position);
    return conversion;
  }

  Conversion read_scanning() {
    Conversion conversion;
    const size_t position = read_position();
    bool is_stored = true;
    for (; is_among(*at_, "*'I"); ++at_) is_stored &= *at_ != '*';
    if (const size_t width = read_number()) conversion.limit = width;
    if (skip('m')) uninstrumented([] { refuse({"a section cannot undo the allocation of sscanf's %m; give it a buffer"}); });
    read_type(conversion);
    if (conversion.letter == '[') {
      skip('^');
      skip(']');
      while (*at_ && !skip(']')) ++at_;
    }
    if (is_stored && conversion.letter && conversion.letter != '%') conversion.argument = use_argument(position);
    return conversion;
  }

  void read_type(Conversion &conversion) {
    if (skip('h')) conversion.length = skip('h') ? -2 : -1;
    for (; is_among(*at_, "ljzZtLq"); ++at_) conversion.length += is_among(*at_, "Lq") ? 2 : 1;
    if (*at_) conversion.letter = *at_++;
  }

  // The 2 of "%2$d", or 0.
  size_t read_position() {
    const char *const start = at_;
    const size_t position = read_number();
    if (skip('$')) return position;
    at_ = start;
    return 0;
  }

  size_t read_number() {
    size_t number = 0;
    for (; *at_ >= '0' && *at_ <= '9'; ++at_) number = 10 * number + (*at_ - '0');
    return number;
  }

  bool skip(char letter) {
    if (*at_ != letter) return false;
    ++at_;
    return true;
  }

  size_t use_argument(size_t position) {
    if (!position) position = argument_count_ + 1;
    argument_count_ = std::max(argument_count_, position);
    return position - 1;
  }

  const OwnString text_;
  const char *at_;
  OwnVector<Conversion> conversions_;
  size_t argument_count_ = 0;
};

// A copy of a call's variable arguments, laid out as x86-64 passes them on the stack.
class Arguments {
 public:
  // Any argument that is no real number takes one word.
  Arguments(const Format &format, Direction direction, va_list list) : places_(format.argument_count()) {
    OwnVector<const Conversion *> reals(format.argument_count());
    for (const Conversion &conversion : format.conversions()) {
      if (direction == Direction::printing && conversion.is_real()) reals[conversion.argument] = &conversion;
    }
    for (size_t nth = 0; nth < reals.size(); ++nth) {
      if (!reals[nth]) places_[nth] = add(va_arg(list, void *));
      else if (reals[nth]->length > 1) places_[nth] = add(va_arg(list, long double));
      else places_[nth] = add(va_arg(list, double));
    }
  }

  void *&operator[](size_t nth) { return words_[places_[nth]]; }

  // Calls the library's `function` with `leading`, and then these as its va_list.
  template <class Function, class... Leading>
  int pass_to(Function function, Leading... leading) {
    return uninstrumented([&] {
      // These offsets say that no register is left.
      const struct {
        unsigned integer_offset, real_offset;
        void *stack, *registers;
      } fields{48, 176, words_.data(), nullptr};
      va_list list;
      static_assert(sizeof list == sizeof fields);
      std::memcpy(list, &fields, sizeof list);
      return function(leading..., list);
    });
  }

 private:
  template <class Value>
  size_t add(Value value) {
    constexpr size_t count = sizeof(Value) / 8;
    const size_t place = (words_.size() + count - 1) / count * count;
    words_.resize(place + count);
    std::memcpy(&words_[place], &value, sizeof value);
    return place;
  }

  OwnVector<void *> words_;
  OwnVector<size_t> places_;
};

// ---- Printing ----

// With the zero at its end.
template <class Letter>
OwnVector<char> copy_text(const void *text, size_t limit) {
  const size_t len = bounded_length(static_cast<const Letter *>(text), limit);
  OwnVector<char> copy((len + 1) * sizeof(Letter));
  std::memcpy(copy.data(), text, len * sizeof(Letter));
  return copy;
}

size_t precision_of(const Conversion &conversion, Arguments &arguments) {
  if (conversion.limit_argument == none) return conversion.limit;
  const int precision = static_cast<int>(address(arguments[conversion.limit_argument]));
  return precision < 0 ? none : precision;
}

int print_list(char *to, size_t capacity, const char *format_text, va_list list) {
  const Format format(format_text, Direction::printing);
  Arguments given(format, Direction::printing, list), local = given;
  OwnVector<OwnVector<char>> copies(format.argument_count());
  for (const Conversion &conversion : format.conversions()) {
    const size_t nth = conversion.argument;
    OwnVector<char> copy(conversion.letter == 'n' ? sizeof(long) : 0);
    if (conversion.is_text() && given[nth]) {
      const size_t limit = precision_of(conversion, given);
      copy = conversion.is_wide() ? copy_text<wchar_t>(given[nth], limit) : copy_text<char>(given[nth], limit);
    }
    // Several conversions may name one argument.
    if (copy.size() <= copies[nth].size()) continue;
    copies[nth] = std::move(copy);
    local[nth] = copies[nth].data();
  }

  char short_text[256];
  const int len = local.pass_to(std::vsnprintf, +short_text, sizeof short_text, format.text());
  if (len < 0) return len;
  for (const Conversion &conversion : format.conversions()) {
    if (conversion.letter == 'n') std::memcpy(given[conversion.argument], local[conversion.argument], conversion.number_bytes());
  }
  if (capacity == 0) return len;
  const size_t kept = std::min<size_t>(len, capacity - 1);
  OwnVector<char> long_text(kept < sizeof short_text ? 0 : kept + 1);
  if (!long_text.empty()) local.pass_to(std::vsnprintf, long_text.data(), long_text.size(), format.text());
  std::memcpy(to, long_text.empty() ? short_text : long_text.data(), kept);
  to[kept] = 0;
  return len;
}

int print_list_unbounded(char *to, const char *format, va_list list) { return print_list(to, SIZE_MAX, format, list); }

// These two are for _FORTIFY_SOURCE.
int print_list_checked(char *to, size_t capacity, int, size_t object_bytes, const char *format, va_list list) {
  if (capacity > object_bytes) std::abort();
  return print_list(to, capacity, format, list);
}

int print_list_unbounded_checked(char *to, int, size_t object_bytes, const char *format, va_list list) {
  const int len = print_list(to, object_bytes, format, list);
  if (len >= 0 && static_cast<size_t>(len) >= object_bytes) std::abort();
  return len;
}

// ---- Printing to files ----

bool put_bytes(FILE *file, std::string_view bytes, bool flushes = false) {
  const OwnString copy(bytes);
  return uninstrumented([&] { return print_later({file}, copy, flushes); });
}

// `Flag` is nothing, or that of _FORTIFY_SOURCE.
template <class... Flag>
int print_list_to(FILE *file, Flag..., const char *format, va_list list) {
  va_list again;
  va_copy(again, list);
  const int len = print_list(nullptr, 0, format, again);
  va_end(again);
  if (len < 0) return len;
  OwnString text(len, 0);
  print_list(text.data(), text.size() + 1, format, list);
  return put_bytes(file, text) ? len : EOF;
}

template <class... Flag>
int print_list_out(Flag..., const char *format, va_list list) { return print_list_to<>(stdout, format, list); }

size_t put_items(const char *items, size_t item_bytes, size_t count, FILE *file) { return put_bytes(file, {items, item_bytes * count}) && item_bytes ? count : 0; }
int put_text(const char *text, FILE *file) { return put_bytes(file, text) ? 1 : EOF; }
int put_line(const char *text) { return put_bytes(stdout, OwnString(text) + '\n') ? std::strlen(text) + 1 : EOF; }

int put_letter(int number, FILE *file) {
  const char letter = number;
  return put_bytes(file, {&letter, 1}) ? static_cast<unsigned char>(letter) : EOF;
}

int put_when_full(FILE *file, int number) { return put_letter(number, file); }
int put_letter_out(int number) { return put_letter(number, stdout); }
int flush_file(FILE *file) { return put_bytes(file, {}, true) ? 0 : EOF; }

// ---- Scanning ----

size_t bytes_to_scan_into(const Conversion &conversion, size_t input_len) {
  const size_t letter_bytes = conversion.is_wide() ? sizeof(wchar_t) : 1;
  if (conversion.is_text()) return (std::min(conversion.limit, input_len) + 1) * letter_bytes;
  if (is_among(conversion.letter, "cC")) return (conversion.limit == none ? 1 : conversion.limit) * letter_bytes;
  return conversion.number_bytes();
}

size_t bytes_scanned(const Conversion &conversion, const OwnVector<char> &result) {
  if (!conversion.is_text()) return result.size();
  if (!conversion.is_wide()) return bounded_length(result.data(), none) + 1;
  return (bounded_length(reinterpret_cast<const wchar_t *>(result.data()), none) + 1) * sizeof(wchar_t);
}

int scan_list(const char *input_text, const char *format_text, va_list list) {
  const OwnString input(input_text);
  const Format format(format_text, Direction::scanning);
  Arguments given(format, Direction::scanning, list), local = given;
  OwnVector<OwnVector<char>> results(format.argument_count());
  for (const Conversion &conversion : format.conversions()) {
    OwnVector<char> &result = results[conversion.argument];
    result.resize(std::max(result.size(), bytes_to_scan_into(conversion, input.size())));
    // The count does not say whether %n was reached, nor how much of %5c.
    if (is_among(conversion.letter, "ncC")) std::memcpy(result.data(), given[conversion.argument], result.size());
    local[conversion.argument] = result.data();
  }

  const int count = local.pass_to(std::vsscanf, input.c_str(), format.text());
  int left = count;
  for (const Conversion &conversion : format.conversions()) {
    if (conversion.letter != 'n' && left-- <= 0) break;
    const OwnVector<char> &result = results[conversion.argument];
    std::memcpy(given[conversion.argument], result.data(), bytes_scanned(conversion, result));
  }
  return count;
}

// The form with `...` of a function that takes a format and a va_list.
template <auto with_list, class... Leading>
struct Variadic {
  static int call(Leading... leading, const char *format, ...) {
    va_list list;
    va_start(list, format);
    const int result = with_list(leading..., format, list);
    va_end(list);
    return result;
  }
};

}  // namespace

StandIns format_stand_ins() {
  return {
#include "../stand_ins/formats.def"
  };
}

}  // namespace holdfast::plain
