// What the reference lists as working, in small functions, so that each level of optimisation leaves other calls to the libraries.
// Each use must give the same text in a section as outside one, also after an undone try. This needs no cluster.
#include <sys/wait.h>

#include <bitset>
#include <charconv>
#include <cinttypes>
#include <complex>
#include <fstream>
#include <functional>
#include <holdfast/plain.hpp>
#include <iomanip>
#include <iostream>
#include <iterator>
#include <random>
#include <sstream>
#include <thread>

namespace plain = holdfast::plain;
using std::ios;
using std::ostream;
using std::ostringstream;
using std::string;

struct Use {
  int line;
  void (*write)(ostream &);
};
#define USE(...) Use{__LINE__, [](ostream &out) { __VA_ARGS__; }}

// The optimiser cannot know these.
char text[] = "12.5 Rye,Harrison", rye[] = "Rye";
double real = 0.75;
int number = 255;
std::ofstream file("/dev/null");
ostringstream older;

template <class Stream>
struct LogLine : Stream {
  using Stream::Stream;
  LogLine() = default;
  LogLine(LogLine &&other) : Stream(std::move(other)) {}
};

template <class Error>
struct OwnError : Error {
  using Error::Error;
};

template <class Error, class... Message>
static void use_error(ostream &out, Message... message) {
  std::exception *volatile const made[] = {new Error(message...), new OwnError<Error>(message...)};
  for (std::exception *const each : made) out << each->what(), delete each;
  out << std::make_shared<Error>(message...)->what();
  try {
    throw Error(message...);
  } catch (const std::exception &error) {
    out << error.what();
  }
}

template <class... Distributions>
static void draw(ostream &out, Distributions... each) {
  std::mt19937 engine(number);
  ((out << each(engine) << each), ...);
}

template <class Stream>
static void move_about(ostream &out) {
  for (const char *const words : {"short", "too long to lie in the string itself"}) {
    Stream first, third;
    first << std::hex << words;
    Stream second(std::move(first));
    second << number;
    out << second.str();
    third = std::move(second);
    third << number;
    Stream fourth("other", ios::out | ios::ate);
    fourth.swap(third);
    third << number, fourth << number;
    out << third.str() << fourth.str() << fourth.rdbuf()->str();
#if __cplusplus >= 202002L
    out << fourth.view();
#endif
  }
}

template <class Stream>
static void derive(ostream &out) {
  LogLine<Stream> fresh, with_mode(ios::out), with_text(string(text), ios::out | ios::ate);
  const std::unique_ptr<ostream> on_heap(new LogLine<Stream>), as_it_is(new Stream);
  fresh << number, with_mode << number, with_text << number, *on_heap << text, *as_it_is << text;
  out << fresh.str() << with_mode.str() << with_text.str();
}

static const Use uses[] = {
    USE(out << std::setbase(16) << number << std::setbase(8) << number << std::setbase(3) << number),
    USE(out << number << std::ends << std::flush << std::endl),
    USE(out << nullptr << std::string_view(text) << std::quoted(text) << std::thread::id()),
    USE(out << std::boolalpha << true << std::showpos << std::scientific << real << std::hexfloat << real << std::internal << std::setw(9) << number),
    USE(out << std::setw(20) << std::complex<double>(real, 2) << std::complex<float>(1, 2) << std::complex<long double>(1, 2)),
    USE(out << std::setw(12) << std::bitset<9>(number) << std::bitset<9>("101").to_string()),
    USE(std::tm day{}; day.tm_mday = 4; out << std::put_time(&day, "%F %T")),
    USE(out << std::minstd_rand(7) << std::mt19937_64(7) << std::ranlux24(7) << std::knuth_b(7)),
    USE(draw(out, std::poisson_distribution<>(40), std::binomial_distribution<>(99), std::normal_distribution<>(), std::gamma_distribution<>())),
    USE(draw(out, std::discrete_distribution<>{1, 2}, std::weibull_distribution<>(), std::cauchy_distribution<>(), std::uniform_int_distribution<>())),
    USE(std::stringstream other; other << text; out << other.rdbuf() << out.fail(); other << rye; out << other.rdbuf() << other.rdbuf() << 1),
    USE(std::copy_n(text, 4, std::ostream_iterator<int>(out, ", ")), std::copy(text, text + 17, std::ostreambuf_iterator<char>(out))),
    USE(std::fill_n(std::ostreambuf_iterator<char>(out), number, 'a'), out.rdbuf()->sputc('b'), out.rdbuf()->sputn(text, 3), out.rdbuf()->pubsync()),
    USE(out << out.eof() << out.exceptions() << out.widen('a') << out.narrow('b', '?') << !out.tie(), out.exceptions(ios::badbit), out.tie(nullptr)),
    USE(if (const ostream::sentry ready(out); ready) out.put('a')),
    USE(std::stringbuf buffer; ostream own(&buffer); own << text << number; out << buffer.str()),
    USE(std::stringbuf buffer; LogLine<ostream> own(&buffer); own << text << number; out << buffer.str()),
    USE(std::stringbuf one(text), other(std::move(one)); other.sputc('a'), one.swap(other), other = std::move(one); out << other.str()),
    USE(out << file.is_open() << file.rdbuf()->sputc('a') << file.rdbuf()->sputn(text, 3) << (file << std::bitset<3>(5) << std::ends).good()),
    USE(move_about<ostringstream>(out)),
    USE(move_about<std::stringstream>(out)),
    USE(older = ostringstream(); older << number << std::setw(9) << rye; out << older.str()),
    USE(LogLine<std::stringstream> one; one << text; auto other = std::move(one); other << number; out << other.str()),
    USE(derive<ostringstream>(out)),
    USE(derive<std::stringstream>(out)),
    USE(out << (ostringstream() << number).str()),
    USE(use_error<std::logic_error>(out, text), use_error<std::domain_error>(out, text), use_error<std::invalid_argument>(out, text)),
    USE(use_error<std::length_error>(out, text), use_error<std::out_of_range>(out, text), use_error<std::runtime_error>(out, string(text))),
    USE(use_error<std::range_error>(out, text), use_error<std::overflow_error>(out, text), use_error<std::underflow_error>(out, text)),
    USE(use_error<std::exception>(out), use_error<std::bad_alloc>(out), use_error<std::bad_cast>(out), use_error<std::bad_function_call>(out)),
    USE(char to[32] = {}; out << static_cast<char *>(memccpy(to, text, ',', 30)) - to << !memccpy(to, rye, '?', 2) << to),
    USE(char to[32] = {}; out << stpncpy(to, rye, number / 25) - to << stpncpy(to, text, number / 100) - to << to),
    USE(char to[32] = {}; bcopy(text, to, number / 25), bzero(to + 4, number / 100), explicit_bzero(to + 3, 1), mempcpy(to, rye, number / 100); out << to),
    USE(char to[32], *rest = std::strcpy(to, text); out << strsep(&rest, ",") << strsep(&rest, ",") << !strsep(&rest, ",")),
    USE(out << strchrnul(text, ',') << strchrnul(text, '?') << static_cast<char *>(rawmemchr(text, 'R')) << index(text, 'r') << rindex(text, 'r')),
    USE(out << (strcasecmp(text, rye) < 0) << (strncasecmp(text, rye, 2) < 0) << (std::strcoll(text, rye) < 0) << strcasestr(text, "rYE")),
    USE(for (const auto test : {isalnum, isalpha, isblank, iscntrl, isdigit, isgraph, islower, isprint, ispunct, isspace, toupper}) out << test(*rye)),
    USE(out << std::stoi(text) << std::stoull(text) << std::stof(text) << std::stold(text) << std::atof(text) << std::strtoimax(text, nullptr, 0)),
    USE(char to[32] = {}; std::to_chars(to, to + 31, real); float back; std::from_chars(text, text + 4, back); out << to << back << std::to_string(real)),
    USE(out << std::beta(real, 2) << std::cyl_bessel_j(1, real) << std::riemann_zeta(real) << std::hypot(real, real, real) << std::fpclassify(real)),
    USE(const std::complex<double> z(real, 1); out << std::pow(z, z) << std::acosh(z) << std::polar(real, real) << std::log10(z) << z / (z * z)),
};

static string spell(const Use &use) {
  ostringstream out;
  use.write(out);
  return out.str();
}

static bool works(const Use &use) {
  try {
    plain::atomically([&] { spell(use), plain::set_root("refused", &number); });
  } catch (const holdfast::Invalid &) {
  }
  return plain::atomically([&] { return spell(use); }) == spell(use);
}

// Each has a process of its own, so that one run shows all that fail.
int main() {
  int failures = 0;
  for (const Use &use : uses) {
    if (fork() == 0) _exit(!works(use));
    int status = 1;
    wait(&status);
    if (status != 0) std::fprintf(stderr, "the use in line %d failed\n", use.line), ++failures;
  }
  return failures > 0;
}
