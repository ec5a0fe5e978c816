// Calls into the C and C++ libraries. In a section that is restarted again and again, on the space and on local memory,
// each case must do just what it does outside a section.
#include <sys/time.h>

#include <algorithm>
#include <bitset>
#include <charconv>
#include <chrono>
#include <cinttypes>
#include <cmath>
#include <complex>
#include <cstdarg>
#include <deque>
#include <forward_list>
#include <fstream>
#include <functional>
#include <holdfast/plain.hpp>
#include <iomanip>
#include <iostream>
#include <map>
#include <numeric>
#include <queue>
#include <random>
#include <set>
#include <sstream>
#include <thread>
#include <unordered_set>
#include <valarray>
#include <variant>

#include "check.hpp"
#include "restarts.hpp"

namespace plain = holdfast::plain;
using plain::atomically;

struct Data {
  char text[96] = " -42 0x1f 3.5e2 99999999999999999999999 Rye,Harrison;Mamaroneck";
  char format[16] = "<%s|%5ld>";
  char out[1024] = "what was here before";
  wchar_t wide[8] = L"wide";
  int numbers[12] = {7, 3, 9, 3, 1, 8, 2, 6, 5, 4, 0, 3};
  double reals[4] = {0.25, 1.5, -2.75, 1e100};
  unsigned seed = 5;
  unsigned short seeds[6] = {1, 2, 3};
};

// A case notes its results here. A restart must take back those of the failed try.
static std::vector<long double> results;
template <class... Numbers>
static void note(Numbers... numbers) { (results.push_back(numbers), ...); }
static void note_text(std::string_view text) { results.insert(results.end(), text.begin(), text.end()); }

#define NOTE_THROW(Exception, ...) try { __VA_ARGS__; } catch (const Exception &error) { note_text(error.what()); }

template <void (*work)(Data &)>
static void same() {
  plain::use(ours());
  Data model, mine;
  Data *const shared = atomically([] { return new (plain::shared) Data; });
  const auto work_on = [](Data &data) {
    note(std::hash<std::string_view>()({reinterpret_cast<char *>(&data), sizeof data}));
    work(data);
  };
  restarts.force();
  atomically([&] { work_on(mine), work_on(*shared); });
  CHECK(restarts.count >= 2);
  const auto got = std::exchange(results, {});
  work_on(model);
  model = {};
  work_on(model);
  CHECK(got == std::exchange(results, {}));
  const Data saved = atomically([=] { return *shared; });
  CHECK(!memcmp(&mine, &model, sizeof model) && !memcmp(&saved, &model, sizeof model));
}

static void parsing(Data &d) {
  char *end;
  note(strtol(d.text, &end, 10));
  note(strtoull(end, &end, 0));
  note(strtod(end, &end));
  errno = 0;
  note(strtoll(end, &end, 10));
  note(errno, end - d.text);
  note(strtof(end, &end));
  note(end - d.text, strtold(d.text + 9, nullptr), strtoul(d.text + 2, nullptr, 36), strtoimax(d.text, nullptr, 10));
  note(atoi(d.text), atol(d.text), atoll(d.text), atof(d.text + 9));
  note(std::from_chars(d.text + 10, d.text + 13, d.reals[0]).ptr - d.text);
  note(std::from_chars(d.text, d.text + 4, d.reals[1]).ec == std::errc());
  note(std::from_chars(d.text + 1, d.text + 4, d.numbers[0]).ptr - d.text);
}

static void strings_and_numbers(Data &d) {
  size_t used;
  note(std::stoi(d.text, &used), std::stol(d.text), std::stoull(d.text + 2), std::stod(d.text + 9), std::stof(d.text + 9));
  note(used);
  NOTE_THROW(std::out_of_range, note(std::stoi(d.text + 15)));
  NOTE_THROW(std::invalid_argument, note(std::stod(d.format)));
  note_text(std::to_string(d.reals[2]) + std::to_string(d.reals[3]) + std::to_string(d.reals[1] * 1.L) + std::to_string(d.numbers[0]));
  char *end = std::to_chars(d.out, std::end(d.out), d.reals[2]).ptr;
  end = std::to_chars(end, std::end(d.out), d.reals[3], std::chars_format::fixed, 3).ptr;
  end = std::to_chars(end, std::end(d.out), float(d.reals[1]), std::chars_format::hex).ptr;
  char small[3];
  note(end - d.out, std::to_chars(small, std::end(small), d.reals[2]).ec == std::errc());
}

static int print_by_list(char *to, const char *format, ...) {
  va_list list;
  va_start(list, format);
  const int len = vsnprintf(to, 50, format, list);
  va_end(list);
  return len;
}

static void printing(Data &d) {
  const int *const n = d.numbers;
  const double x = d.reals[2];
  const auto printed = [&](int len) { note(len), note_text(d.out); };
  printed(snprintf(d.out, n[0], "%s", d.text));
  printed(snprintf(nullptr, 0, "%d%%%s", n[0], d.text));
  printed(print_by_list(d.out, d.format, d.text + 40, 12L));
  printed(sprintf(d.out, "%-*.*s|%.3s|%c|%ls|%#zx|%hhd", n[2], n[1], d.text, d.text + 5, d.text[2], d.wide, sizeof d, char(n[0])));
  printed(sprintf(d.out, "%d %Lf %g %g %g %g %g %g %g %g %+08.2f %Lg %s", n[0], x * 1.L, x, x, x, x, x, x, x, x, x, x * 2.L, d.format));
  printed(sprintf(d.out, "%3$.2s %2$g %3$.*1$s %3$s", n[9], x, d.format));
  printed(sprintf(d.out, "%s%n.", d.format, &d.numbers[11]));
  printed(snprintf(d.out, 100 * n[0], "%900d", n[0]));
  printed(sprintf(d.out, "%256d", n[0]));
}

static void scanning(Data &d) {
  int *const n = d.numbers;
  note(sscanf(d.text, "%d %hx %lf %*s %[^],],%3c%n%20s", n, d.seeds, d.reals, d.out, d.out + 6, n + 1, d.out + 30));
  note(sscanf(d.text, "%2$d %1$ls", d.wide, n + 2));
  note(sscanf(d.text, "%d no %d%n", n + 3, n + 4, n + 5));
  note(sscanf(d.text + 95, "%d", n + 6));
}

static void c_algorithms(Data &d) {
  const auto by_half = [](const void *left, const void *right) { return *static_cast<const int *>(left) / 2 - *static_cast<const int *>(right) / 2; };
  qsort(d.numbers, 12, sizeof(int), by_half);
  for (const int key : {0, 5, 9, 20}) note(bsearch(&key, d.numbers, 12, sizeof key, by_half) != nullptr);
  note(static_cast<char *>(memmem(d.text, sizeof d.text, d.text + 44, 3)) - d.text, !memmem(d.text, 9, "Rye", 3));
  char *const copy = strndup(d.text, 4), *rest;
  note_text(copy);
  free(copy);
  for (char *token = strtok_r(d.text, " ,;", &rest); token; token = strtok_r(nullptr, " ,;", &rest)) note_text(token);
  for (char &letter : d.text) letter = std::isalpha(letter) ? std::toupper(letter) : std::isspace(letter) || std::isdigit(letter);
}

template <class Real>
static void maths(Data &d) {
  using namespace std;
  const Real x = d.reals[0], y = d.reals[1];
  const int n = d.numbers[1];
  note(acos(x), acosh(y), asin(x), asinh(x), atan(x), atan2(x, y), atanh(x), cbrt(x), ceil(x), copysign(x, y), cos(x), cosh(x), erf(x), erfc(x));
  note(exp(x), exp2(x), expm1(x), fabs(x), fdim(y, x), floor(y), fma(x, y, y), fmax(x, y), fmin(x, y), fmod(y, x), hypot(x, y), hypot(x, y, y));
  note(ilogb(x), ldexp(x, n), lgamma(x), llrint(y), llround(y), log(x), log10(x), log1p(x), log2(x), logb(x), lrint(y), lround(y), nearbyint(y));
  note(nextafter(x, y), nexttoward(x, y), pow(x, y), pow(x, n), remainder(y, x), rint(y), round(y), scalbln(x, n), scalbn(x, n), sin(x), sinh(x));
  note(sqrt(y), tan(x), tanh(x), tgamma(x), trunc(y), isnan(nan(d.text + 95)), fpclassify(x), abs(n), div(n, 2).rem, beta(x, y));
  const complex<Real> z(x, y);
  note(abs(z * z / (z + x)), arg(z), exp(z).real(), log(z).real(), sqrt(z).real(), sin(z).imag(), polar(y, x).imag());
  sincos(y, &d.reals[2], &d.reals[3]);
  note(lgamma_r(-x, d.numbers));
}

static void random_numbers(Data &d) {
  std::seed_seq seeds(d.numbers, d.numbers + 3);
  std::mt19937_64 engine(seeds);
  const auto draw = [&](auto... distributions) { (note(distributions(engine)), ...); };
  draw(std::uniform_int_distribution(0, d.numbers[0]), std::uniform_real_distribution(), std::bernoulli_distribution(), std::normal_distribution(),
       std::binomial_distribution(500), std::negative_binomial_distribution(), std::geometric_distribution(), std::poisson_distribution(40.0),
       std::exponential_distribution(), std::gamma_distribution(), std::weibull_distribution(), std::extreme_value_distribution(),
       std::lognormal_distribution(), std::chi_squared_distribution(), std::cauchy_distribution(), std::fisher_f_distribution(),
       std::student_t_distribution(), std::discrete_distribution(d.numbers, d.numbers + 5));
  std::shuffle(d.numbers, d.numbers + 12, std::ranlux24(d.seed));
  std::sample(d.text, d.text + 50, d.out, 9, std::minstd_rand(d.seed));
  note(rand_r(&d.seed), erand48(d.seeds), nrand48(d.seeds + 3));
  std::random_device device;
  note(device() != device() || device() != device());
}

static void algorithms(Data &d) {
  int *const first = d.numbers, *const last = first + 12;
  std::next_permutation(first, last);
  std::nth_element(first, first + 5, last);
  note(std::stable_partition(first, last, [](int number) { return number % 2; }) - first);
  std::partial_sort(first, first + 6, last);
  std::stable_sort(first + 6, last);
  std::inplace_merge(first, first + 6, last);
  std::set_difference(first, last, first + 2, first + 5, std::back_inserter(results));
  note(std::find(d.text, d.text + 90, 'R') - d.text, std::lexicographical_compare(d.text, d.text + 9, d.out, d.out + 9));
  note(std::search(d.text, d.text + 90, std::boyer_moore_searcher(d.text + 44, d.text + 48)) - d.text);
  note(std::unique(first, last) - first);
  std::partial_sum(first, last, first);
}

static void containers(Data &d) {
  const int *const first = d.numbers, *const last = first + 12;
  std::deque<int> deque(first, last);
  deque.insert(deque.begin() + 3, 400, *first);
  std::forward_list<int> list(first, last);
  list.sort();
  std::multiset<int> set(first, last), other{1, 2};
  set.merge(other);
  std::unordered_multiset<double> hashed(first, last);
  hashed.rehash(100);
  note(deque.at(200), list.front(), set.count(3), hashed.count(3), std::priority_queue<int>(first, last).top(), std::valarray(first, 12).sum());
  note(std::vector<bool>(first, last)[10], std::make_shared<int>(*first).use_count());
  std::string text = d.text + std::bitset<8>(*first).to_string();
  text.replace(2, 3, text, 10, 30).insert(0, 5, '-').erase(text.rfind("Rye"), 2).shrink_to_fit();
  note_text(text.substr(text.find_first_not_of("- ")));
  std::wstring wide = d.wide + std::wstring(20, L'.');
  note(wide.erase(0, 1).find(L'e'), wide.compare(d.wide) < 0, wide.copy(d.wide, 5));
  NOTE_THROW(std::out_of_range, note(std::map<int, int>().at(*first)));
  NOTE_THROW(std::bad_function_call, std::function<void()>()());
  NOTE_THROW(std::bad_optional_access, note(std::optional<int>().value()));
  NOTE_THROW(std::bad_variant_access, note(std::get<long>(std::variant<int, long>(*first))));
}

static void calendars(Data &d) {
  const time_t time = d.numbers[0] * 100'000'000L;
  tm parts;
  note(strftime(d.out, 40, "%F %T", gmtime_r(&time, &parts)));
  note_text(asctime(gmtime(&time))), note_text(ctime(&time)), note(localtime(&time)->tm_yday);
  note_text(asctime_r(&parts, d.out + 40)), note_text(ctime_r(&time, d.out + 80));
  note(timegm(&parts));
  note(difftime(mktime(localtime_r(&time, &parts)), 0), getpid(), std::thread::hardware_concurrency());
}

static void insert_all(std::ostream &to, const Data &d) {
  const int n = d.numbers[0];
  to << d.text << n << ' ' << 1u * n << -1L * n << 3ULL * n << short(n) << (n > 0) << std::boolalpha << (n < 0) << std::endl;
  to << std::setw(n) << std::setfill('*') << "ab" << std::left << std::setw(20) << std::string(d.format) << std::string_view(d.text, 3);
  to << std::internal << std::setw(6) << -n << std::hex << -n << short(-n) << std::dec << static_cast<void *>(nullptr) << std::flush;
  to << d.reals[0] << float(d.reals[1]) << std::fixed << std::setprecision(n) << d.reals[3] << 1.L * d.reals[2];
  to.put(d.text[2]).write(d.text, n).flush() << std::resetiosflags(~std::ios::dec) << std::setprecision(6) << std::setfill(' ');
}

static void string_streams(Data &d) {
  static std::ostringstream older;
  std::ostringstream fresh, overwritten(d.text), extended(std::string(d.format), std::ios::ate);
  const auto both_ways = std::make_unique<std::stringstream>();
  older.str("");
  insert_all(older, d), insert_all(fresh, d), insert_all(extended, d), insert_all(*both_ways, d);
  overwritten << d.numbers[1];
  note_text(older.str() + overwritten.str() + extended.str() + both_ways->str() + std::move(fresh).str());
  fresh.setstate(std::ios::failbit);
  note(!(fresh << "lost" << 1), fresh.good());
  fresh.clear();
  note(bool(fresh << "kept"));
  note_text(fresh.str());
}

// What `around` prints to the standard output and to two files, if it is given a body that prints to all.
template <class Around>
static std::string printed_by(Data &d, Around around) {
  const int output = dup(1);
  FILE *const file = fopen("printed-by-c", "w"), *const redirected = fopen("printed", "w");
  std::ofstream stream("printed-by-stream");
  dup2(fileno(redirected), 1);
  around([&] {
    printf("%s %d\n", d.text, d.numbers[0]), insert_all(std::cout, d), puts(d.format), putchar(d.text[1]);
    fprintf(file, "%600s", d.text), fputs(d.text, file), fputc('x', file), fwrite(d.text, 2, 3, file), fflush(file);
    insert_all(stream, d);
  });
  fflush(stdout), dup2(output, 1), close(output), fclose(file), fclose(redirected), stream.close();
  std::ostringstream all;
  for (const char *name : {"printed", "printed-by-c", "printed-by-stream"}) (all << std::ifstream(name).rdbuf()).clear();
  return all.str();
}

static void output_comes_once() {
  plain::use(ours());
  Data local, &shared = *atomically([] { return new (plain::shared) Data; });
  const std::string right = printed_by(local, [](auto body) { body(); });
  restarts.force();
  CHECK(right.size() > 1000 && printed_by(shared, [](auto body) { atomically(body); }) == right && restarts.count >= 2);
  CHECK(printed_by(shared, [&](auto body) {
          NOTE_THROW(holdfast::Invalid, atomically([&] { body(), ++shared.seed; }, holdfast::Mode::read_only));
        }) == "");
  CHECK(!std::exchange(results, {}).empty());
}

// Each in its own unit.
static std::array<long, 7> read_clocks() {
  timespec monotonic, utc;
  timeval day;
  time_t seconds;
  clock_gettime(CLOCK_MONOTONIC, &monotonic);
  timespec_get(&utc, TIME_UTC);
  gettimeofday(&day, nullptr);
  time(&seconds);
  return {std::chrono::steady_clock::now().time_since_epoch().count(), std::chrono::system_clock::now().time_since_epoch().count(),
          clock(), monotonic.tv_sec, utc.tv_sec, day.tv_sec, seconds};
}

static void clocks() {
  plain::use(ours());
  const auto before = read_clocks();
  restarts.force();
  const auto *const saved = atomically([] { return new (plain::shared) auto(read_clocks()); });
  const auto inside = atomically([=] { return *saved; }), after = read_clocks();
  for (size_t nth = 0; nth < inside.size(); ++nth) CHECK(before[nth] <= inside[nth] && inside[nth] <= after[nth]);

  timespec older{};
  restarts.force();
  CHECK(atomically([&] {
    const bool was_put_back = older.tv_sec == 0;
    timespec *const shared = new (plain::shared) timespec{};
    clock_gettime(CLOCK_REALTIME, &older);
    clock_gettime(CLOCK_REALTIME, shared);
    return was_put_back && older.tv_sec > 0 && shared->tv_sec > 0;
  }));
}

static void hidden_generators() {
  const auto draw = [] { return std::array<double, 5>{1.0 * rand(), 1.0 * random(), drand48(), 1.0 * lrand48(), 1.0 * mrand48()}; };
  const auto seed = [] { srand(7), srand48(7); };
  seed();
  const auto first = draw(), second = draw();
  seed();
  CHECK(atomically(draw) == first && atomically(draw) == second);
}

MAIN(CASE(same<parsing>), CASE(same<strings_and_numbers>), CASE(same<printing>), CASE(same<scanning>), CASE(same<c_algorithms>),
     CASE(same<maths<float>>), CASE(same<maths<double>>), CASE(same<maths<long double>>), CASE(same<random_numbers>),
     CASE(same<algorithms>), CASE(same<containers>), CASE(same<calendars>), CASE(same<string_streams>), CASE(output_comes_once),
     CASE(clocks), CASE(hidden_generators))
