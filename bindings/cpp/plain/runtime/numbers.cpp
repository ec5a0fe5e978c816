// Stand-ins that turn text into numbers and back. This file is compiled with the pass.
#include <langinfo.h>

#include <algorithm>
#include <charconv>
#include <cstdlib>
#include <cstring>

#include "uninstrumented.hpp"

// Since glibc 2.38 the headers lead `strtol` to a version that also takes the prefix 0b. Code in C still calls the older one.
extern "C" long strtol_c99(const char *, char **, int) asm("strtoq");
extern "C" unsigned long strtoul_c99(const char *, char **, int) asm("strtouq");

namespace holdfast::plain {
namespace {

using std::size_t;

bool is_blank(char letter) { return letter == ' ' || (letter >= '\t' && letter <= '\r'); }

// The brackets and the underscore are for "nan(a_1)".
bool may_be_in_number(char letter) {
  const char lower = letter | 0x20;
  if ((letter >= '0' && letter <= '9') || (lower >= 'a' && lower <= 'z')) return true;
  return letter && uninstrumented([=] { return std::strchr("+-.()_", letter) || std::strchr(nl_langinfo(RADIXCHAR), letter); });
}

// Not the whole text, which may be a file's worth of numbers.
OwnString copy_first_number(const char *text, size_t limit = SIZE_MAX) {
  size_t len = 0;
  while (len < limit && is_blank(text[len])) ++len;
  while (len < limit && may_be_in_number(text[len])) ++len;
  return OwnString(text, len);
}

// `Base` is nothing, or `int`.
template <auto convert, class... Base>
auto parse(const char *text, const char **end, Base... base) {
  const OwnString copy = copy_first_number(text);
  char *end_in_copy = nullptr;
  const auto number = uninstrumented([&] { return convert(copy.c_str(), &end_in_copy, base...); });
  if (end && end_in_copy) *end = text + (end_in_copy - copy.c_str());
  return number;
}

long parse_integer(const char *text) { return parse<strtol_c99>(text, nullptr, 10); }
double parse_real(const char *text) { return parse<std::strtod>(text, nullptr); }

template <auto make>
auto make_nan(const char *payload) {
  const OwnString copy(payload);
  return uninstrumented([&] { return make(copy.c_str()); });
}

template <class Real>
std::from_chars_result real_from_chars(const char *first, const char *last, Real &into, std::chars_format format) {
  const OwnString copy = copy_first_number(first, last - first);
  Real number;
  const auto result = uninstrumented([&] { return std::from_chars(copy.data(), copy.data() + copy.size(), number, format); });
  if (result.ec == std::errc()) into = number;
  return {first + (result.ptr - copy.data()), result.ec};
}

template <class Real, class... Format>
std::to_chars_result real_to_chars(char *first, char *last, Real number, Format... format) {
  const size_t capacity = last - first;
  for (size_t guess = 64;; guess *= 8) {
    OwnString text(std::min(guess, capacity), 0);
    const auto result = uninstrumented([&] { return std::to_chars(text.data(), text.data() + text.size(), number, format...); });
    if (result.ec == std::errc()) return {std::copy(text.data(), result.ptr, first), result.ec};
    if (guess >= capacity) return {last, result.ec};
  }
}

}  // namespace

StandIns number_stand_ins() {
  return {
#include "../stand_ins/numbers.def"
  };
}

}  // namespace holdfast::plain
