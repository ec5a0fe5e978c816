// Code that a compiler pass could get wrong. Each case must do in a section that is restarted again and again, on
// the space and on local memory, just what it does outside a section.
#include <immintrin.h>
#include <malloc.h>
#include <signal.h>

#include <algorithm>
#include <any>
#include <atomic>
#include <cerrno>
#include <chrono>
#include <cmath>
#include <complex>
#include <coroutine>
#include <cstdarg>
#include <functional>
#include <holdfast/plain.hpp>
#include <list>
#include <map>
#include <memory>
#include <numeric>
#include <random>
#include <set>
#include <thread>
#include <unordered_map>
#include <vector>

#include "check.hpp"
#include "restarts.hpp"

namespace plain = holdfast::plain;
using plain::atomically;
#define NOINLINE __attribute__((noinline))

struct Tally {
  long jobs, weight, last;
};
struct Pair {
  int left, right;
};
struct Bits {
  unsigned loaded : 1, axles : 4, depot : 11;
  int balance : 11;
  bool is_late : 1;
  unsigned long distance : 43;
};
struct __attribute__((packed)) WideBits {
  unsigned char before : 3;
  unsigned __int128 whole : 128;
  __int128 most : 90;
  unsigned char after : 3;
};
// `extra` lies in the padding of the base.
struct Padded {
  Padded() = default;
  Padded(long wide, char narrow) : wide(wide), narrow(narrow) {}
  long wide = 0;
  char narrow = 0;
};
struct Extended : Padded {
  char extra = 'e';
};

struct Data {
  long n;
  char name[64];
  long a[100], b[100];
  double x[100];
  int k[100];
  Bits bits;
  WideBits wide_bits;
  Tally tally;
  Pair pair;
  unsigned __int128 wide;
  std::complex<double> complex;
  Extended extended;
};

// Ignores padding, which a copy may or may not bring along.
static bool operator==(const Data &left, const Data &right) {
  const auto rest = [](const Data &it) {
    return std::tuple(it.bits.loaded, it.bits.axles, it.bits.depot, it.bits.balance, it.bits.is_late, it.bits.distance,
                      it.extended.wide, it.extended.narrow, it.extended.extra, it.wide, it.complex, it.pair.left, it.pair.right);
  };
  const size_t arrays = reinterpret_cast<const char *>(std::end(left.k)) - reinterpret_cast<const char *>(&left);
  return !memcmp(&left, &right, arrays) && rest(left) == rest(right) &&
         !memcmp(&left.wide_bits, &right.wide_bits, sizeof left.wide_bits) && !memcmp(&left.tally, &right.tally, sizeof left.tally);
}

template <class T>
static T *make_shared_copy(const T &value) {
  plain::use(ours());
  return atomically([&] { return new (plain::shared) T(value); });
}

static void same(long (*work)(Data *shared, Data *mine)) {
  Data model{};
  model.n = 90;
  strcpy(model.name, "Larchmont");
  model.bits = {1, 2, 300, -5, true, 77};
  for (int i = 0; i < 100; ++i) {
    model.a[i] = i * 37 % 101;
    model.b[i] = i;
    model.x[i] = i;
    model.k[i] = i * 7 % 100;
  }
  Data model_mine = model, mine = model;
  Data *const shared = make_shared_copy(model);

  restarts.force();
  const long got = atomically([&] { return work(shared, &mine); });
  CHECK(restarts.count >= 2);
  CHECK(got == work(&model, &model_mine));
  CHECK(mine == model_mine);
  CHECK(atomically([=] { return *shared; }) == model);
}

static std::vector<test_case> cases;
#define TEST(name)                                                                \
  static void name();                                                             \
  static const bool name##_is_listed = (cases.push_back(CASE(name)), true);       \
  static void name()
// The code sees the space as `d` and local memory as `mine`, and may leave a result in `r`.
#define SAME(name, ...)                                  \
  TEST(name) {                                           \
    same([](Data *d, [[maybe_unused]] Data *mine) {      \
      [[maybe_unused]] long r = 0, n = d->n;             \
      __VA_ARGS__;                                       \
      return r;                                          \
    });                                                  \
  }
#define EACH for (long i = 0; i < n; ++i)

// ---- Loops that the optimiser replaces or vectorises ----

SAME(loop_to_memset, long *const from = mine->b; EACH d->a[i] += from[i]; EACH from[i] = 0)
SAME(idiom_strlen, while (d->name[r]) ++r)
SAME(idiom_clear, EACH d->a[i] = 0)
SAME(idiom_copy, EACH d->a[i] = d->b[i])
SAME(idiom_shift, for (long i = 0; i + 1 < n; ++i) d->a[i] = d->a[i + 1])
SAME(idiom_fill, std::fill(d->a, d->a + n, -1L))
SAME(idiom_sort, std::sort(d->a, d->a + n); std::sort(mine->k, mine->k + n, [=](int a, int b) { return d->a[a] > d->a[b]; }))
SAME(idiom_stable_sort, std::stable_sort(d->a, d->a + n))
SAME(idiom_rotate, std::reverse(d->k + 3, d->k + n); std::rotate(d->k, d->k + 7, d->k + n))
SAME(idiom_masked, EACH if (d->k[i] > 30) d->x[i] += d->k[i] * 0.5; EACH if (d->k[i] & 1) mine->a[i] += d->b[i])
SAME(idiom_gather, EACH r += d->a[d->k[i]])
SAME(idiom_equal, r = std::equal(d->a, d->a + n, d->b) + 2 * std::equal(d->b, d->b + n, mine->b))
SAME(idiom_heap, std::make_heap(d->a, d->a + n); std::pop_heap(d->a, d->a + n))
SAME(idiom_iota, std::iota(d->k, d->k + n, 0))
SAME(idiom_maths, int power; r = std::sqrt(d->x[5] * d->x[5] + d->x[9]) + std::pow(d->x[4], 1.5) + 8 * std::frexp(d->x[6], &power);
     mine->n += power; std::modf(d->x[7] / 2, &d->x[0]); d->x[1] = std::round(100 * (std::sin(d->x[2]) + std::cos(d->x[2]))))

NOINLINE static void scatter(long *__restrict to, const int *__restrict by, long n) {
#pragma GCC ivdep
  EACH to[by[i]] += i;
}
NOINLINE static void add_by_force(long *to, const long *from, long n) {
#pragma omp simd
  EACH if (from[i] & 1) to[i] += from[i];
}
SAME(scatters, scatter(d->a, d->k, n); scatter(mine->a, d->k, n))
SAME(forced_vectors, add_by_force(d->a, mine->b, n); add_by_force(mine->a, d->b, n))
SAME(vector_intrinsics, const __m128i sum = _mm_add_epi32(_mm_loadu_si128((__m128i *)&d->k[1]), _mm_loadu_si128((__m128i *)&mine->k[2]));
     _mm_storeu_si128((__m128i *)&d->k[5], sum); _mm_storeu_si128((__m128i *)&mine->k[3], sum); _mm_pause())

// ---- Widths and shapes ----

NOINLINE static Tally with_job(Tally tally, long weight) { return {tally.jobs + 1, tally.weight + weight, weight}; }
NOINLINE static Pair swapped(Pair pair) { return {pair.right + 1, pair.left}; }
NOINLINE static long sum_of(Data copy) { return copy.a[7] += copy.b[99]; }
NOINLINE static Tally job_or_throw(long weight) { return weight < 0 ? throw weight : Tally{1, weight, 0}; }
static Tally global_tally;

SAME(bit_fields, d->bits.axles = 5; d->bits.balance -= 700; d->bits.distance += n << 30; d->bits.is_late ^= true;
     mine->bits.depot += 3; r = d->bits.loaded + d->bits.depot + d->bits.balance + (d->bits.axles == 5 && d->bits.loaded == 1))
SAME(wide_bit_fields, for (Data *it : {d, mine}) {
  it->wide_bits.before += 5;
  it->wide_bits.after += 6;
  it->wide_bits.whole -= n;
  it->wide_bits.most -= __int128{n} << 80;
  r += (it->wide_bits.most >> 79) + (it->wide_bits.whole >> 120);
})
SAME(returned_struct, mine->tally = with_job(mine->tally, d->a[3]); d->tally = with_job(mine->tally, n); d->pair = swapped(d->pair);
     mine->pair = swapped(mine->pair))
SAME(returned_struct_in_try, try { d->tally = job_or_throw(n); mine->tally = job_or_throw(-n); } catch (long weight) { r = weight; })
SAME(struct_by_value, r = sum_of(*d) + with_job(d->tally, 4).weight)
SAME(wide_numbers, mine->wide += __int128{n} << 90; d->wide = mine->wide * 3; d->complex += std::complex<double>(n, 2); mine->complex -= d->complex)
SAME(base_with_padding_in_use, for (Data *it : {d, mine}) static_cast<Padded &>(it->extended) = Padded(n, 'n'))
SAME(whole_structs, mine->tally = d->tally = {n, 2, 3}; d->pair = {}; const Data copy = *d; *d = *mine; *mine = copy; ++mine->n)
SAME(short_copies, memcpy(d->a, mine->b + 1, 64); memcpy(mine->a, d->b + 2, 32); memmove(d->b + 1, d->b, 16); memcpy(mine->k, d->name, 3))
SAME(c_strings, strcat(strcpy(mine->name, d->name), d->name + 4); strncpy(d->name, mine->name + 2, 30);
     r = strlen(d->name) + (strcmp(d->name, mine->name) > 0) + (strchr(d->name, 'm') - d->name) + !strncmp(d->name, "rch", 3))

TEST(variables_around_the_section) {
  long *const words = make_shared_copy(3L);
  unsigned __int128 sum = getpid() > 0;
  Tally tally{};
  for (int round = 0; round < 2; ++round) {
    restarts.force();
    atomically([&] {
      for (int step = 0; step < *words; ++step) sum += sum << 13;
      sum ^= *words;
      tally = with_job(tally, *words);
      global_tally = with_job(global_tally, *words);
    });
  }
  unsigned __int128 wanted = 1;
  for (int round = 0; round < 2; ++round) wanted = wanted * 8193 * 8193 * 8193 ^ 3;
  CHECK(sum == wanted && tally.jobs == 2 && global_tally.weight == 6);
}

static long load_of(const long *load) { return atomically([=] { return *load; }); }

TEST(only_adds_and_getters) {
  long *const first = make_shared_copy(7L), *const second = make_shared_copy(9L);
  restarts.force();
  atomically([=] { plain::add(first, 1); });
  CHECK(restarts.count == 1 && load_of(first) == 8 && load_of(second) == 9);
}

TEST(objects_larger_than_the_stack) {
  struct Large {
    char bytes[12 * MIB];
  };
  static Large first, second;
  long *const one = make_shared_copy(1L);
  Large *volatile hidden = &second;
  Large *const target = hidden;
  restarts.force();
  atomically([=] {
    first.bytes[MIB] += *one;
    *target = first;
  });
  CHECK(first.bytes[MIB] == 1 && second.bytes[MIB] == 1);
}

// ---- Calls ----

struct Shape {
  virtual long area(Data *) = 0;
  virtual ~Shape() = default;
};
struct Named {
  virtual Tally describe(std::string suffix, Data *) = 0;
  long letters = 0;
};
struct Square final : Shape, virtual Named {
  long area(Data *d) override { return side += d->a[5]++; }
  Tally describe(std::string suffix, Data *d) override { return {letters += suffix.size(), side, ++d->n}; }
  long side = 0;
};
__attribute__((noipa)) static long survey(Shape *shape, Named *named, Data *d) {
  const long area = shape->area(d);
  return area + named->describe(std::string(40, '.'), d).weight + (dynamic_cast<Named *>(shape) == named);
}
NOINLINE static long add_up(Data *mine, int count, ...) {
  va_list list;
  va_start(list, count);
  while (count--) mine->n += *va_arg(list, long *) + va_arg(list, Tally).jobs;
  va_end(list);
  return mine->n;
}
NOINLINE static long depth_of(Data *d, long left) { return left ? depth_of(d, left - 1) * 3 % 1000 + d->b[left]++ : 0; }

SAME(virtual_calls_and_thunks, Square local; const auto made = std::make_unique<Square>(); r = survey(&local, &local, d) + survey(&*made, &*made, d))
SAME(through_pointers, void *(*volatile copy)(void *, const void *, size_t) = memcpy; copy(mine->a, d->b, mine->n--);
     const std::function<long()> next = [=, big = d->tally] { return d->a[1]++ + big.jobs; }; r = next())
SAME(variable_arguments, r = add_up(mine, 2, &d->a[3], d->tally, &d->b[4], mine->tally))
SAME(recursion, r = depth_of(d, 20))
SAME(stack_arrays, if (n < 6) abort(); long *copy = (long *)alloca(n * 8); EACH copy[i] = d->a[i]; std::sort(copy, copy + n); long more[n];
     EACH more[i] = copy[i] + d->b[i]; r = std::accumulate(more, more + n, copy[5]))
SAME(harmless_assembly, asm("bswap %0" : "+r"(n)); asm volatile("" ::: "memory"); r = n + d->a[1])
SAME(c_heap, long *block = (long *)calloc(4, 8); block[3] = d->a[2]; block = (long *)realloc(block, 4000); r = block[3] + d->a[3]; free(block))
SAME(realloc_to_nothing, void *volatile block = malloc(d->a[2] % 8 + 9); void *const rest = realloc(block, n - d->n); r = !rest + d->a[3]; free(rest))
SAME(over_aligned, struct alignas(256) Line { long word; }; const std::vector<Line> lines(n, Line{d->a[4]});
     r = lines[5].word + d->a[5] + reinterpret_cast<std::uintptr_t>(lines.data()) % 256)
SAME(atomics_of_its_own, const auto owner = std::make_shared<long>(d->a[1]); const auto other = owner; std::atomic<long> count{n};
     count += d->a[2]; long expected = count; count.compare_exchange_strong(expected, 5); r = count + *other + other.use_count())
SAME(volatile_in_the_space, volatile long *const word = reinterpret_cast<hf_addr>(d) >> 41 == HF_SPACE_BASE >> 41 ? &d->a[1] : &r;
     *word = d->a[1]; r = *word)

struct Steps {
  struct promise_type {
    Steps get_return_object() { return {std::coroutine_handle<promise_type>::from_promise(*this)}; }
    std::suspend_always initial_suspend() { return {}; }
    std::suspend_always final_suspend() noexcept { return {}; }
    std::suspend_always yield_value(long value) {
      last = value;
      return {};
    }
    void unhandled_exception() {}
    long last = 0;
  };
  ~Steps() { handle.destroy(); }
  long next() {
    handle.resume();
    return handle.promise().last;
  }
  std::coroutine_handle<promise_type> handle;
};
static Steps running_sums(const long *numbers) {
  for (long sum = 0;; ++numbers) co_yield sum += *numbers;
}
SAME(coroutine_made_inside, Steps sums = running_sums(d->a); EACH r += sums.next())

TEST(coroutine_made_outside) {
  Steps sums = running_sums(make_shared_copy(std::array<long, 4>{1, 2, 3, 4})->data());
  for (const long wanted : {3, 10}) {
    restarts.force();
    CHECK(atomically([&] { return sums.next(), sums.next(); }) == wanted);
  }
}

// ---- Exceptions ----

struct Reader {
  ~Reader() { d->a[0] += d->b[9]; }
  Data *d;
};
struct Refusal : std::runtime_error {
  explicit Refusal(const char *why) : runtime_error(why), why(std::string(40, '.') + why) {}
  std::string why;
};

SAME(typed_handler, try { ++mine->n; if (d->a[1]) throw Tally{d->a[2], 0, 0}; } catch (const Tally &it) { r = d->b[4] += it.jobs; })
SAME(fails_while_unwinding, try { const Reader reader{d}; throw Refusal(d->name); } catch (const Refusal &it) {
  r = it.why.size() + strlen(it.what()) + d->a[0];
} r += std::uncaught_exceptions())
SAME(library_throws, try { (void)std::vector<long>(d->a, d->a + 5).at(n); } catch (const std::out_of_range &) { r = d->b[7]; })
SAME(rethrown, try {
  try { throw std::invalid_argument("job " + std::to_string(n)); } catch (...) { const Reader reader{d}; ++d->n; throw; }
} catch (const std::logic_error &error) { const std::logic_error copy = error; r = strlen(copy.what()) + d->n; })

// ---- Local containers ----

SAME(local_containers, std::map<long, std::string> names; std::unordered_map<std::string, long> numbers; std::list<long> list, other;
     EACH { names[d->a[i] % 40] += d->name; numbers[std::to_string(d->k[i] % 30)] += i; list.push_back(i); names.erase(d->b[i] % 7); }
     other.splice(other.end(), list, std::next(list.begin(), 5), list.end()); other.pop_front();
     for (const auto &[key, name] : names) r = r * 31 % 1000003 + key + name.size();
     r += numbers["7"] + other.front() + other.back() + list.back())

TEST(older_trees_match_the_library) {
  long *const one = make_shared_copy(1L);
  std::multiset<int> ours, theirs;
  const auto churn = [](std::multiset<int> &set, unsigned dice, const long *stride) {
    for (int step = 0; step < 200; step += *stride) {
      dice = dice * 1103515245 + 12345;
      const auto at = set.lower_bound(dice >> 22);
      if (at == set.end() || (dice >> 8) % 600 > set.size()) {
        set.insert(dice >> 22);
      } else {
        set.erase(at);
      }
    }
  };
  const long local_one = 1;
  for (unsigned round = 0; round < 20; ++round) {
    restarts.force();
    atomically([&] { churn(ours, round, one); });
    churn(theirs, round, &local_one);
    CHECK(ours == theirs);
    for (auto a = ours.begin(), b = theirs.begin(); a != ours.end(); ++a, ++b) CHECK(a._M_node->_M_color == b._M_node->_M_color);
  }
}

// ---- What lasts beyond a try ----

static std::atomic<int> destroyed;
struct Counted {
  ~Counted() { ++destroyed; }
  std::vector<long> numbers = std::vector<long>(9, 1);
};

SAME(whole_lists, std::list<long> some(d->a, d->a + 20), others(d->b, d->b + 3), none; some.sort(); others.reverse(); none.reverse();
     some.swap(others); others.swap(none); some.swap(some); std::copy(some.begin(), some.end(), d->b);
     std::copy(none.rbegin(), none.rend(), mine->a); r = others.empty())
SAME(second_results, long double whole; d->x[0] = frexpl(d->x[9], d->k) + modfl(d->x[7] / 2, &whole) + remquo(d->x[8], 3, d->k + 1);
     r = whole)
SAME(searches, strcat(d->name, " to Mamaroneck"); const char *const text = d->name;
     for (const char *wanted : {"mont", "ma", "", "neck", "necks", "o t", text + 11}) {
       const auto place = [&](const void *found) { return found ? static_cast<const char *>(found) - text : -1; };
       r = r * 7 % 1000003 + place(strstr(text, wanted)) + 2 * place(strrchr(text, *wanted)) + 3 * place(strpbrk(text, wanted)) +
           4 * place(memrchr(text, *wanted, 12)) + 5 * strspn(text + 5, wanted) + 6 * strcspn(text, wanted);
     })
SAME(bounded_append, strncat(d->name, mine->name, d->b[4]); strncat(mine->name, d->name, d->b[20]))

struct Token {
  explicit Token(long *count) : count(count) { ++*count; }
  Token(const Token &other) : Token(other.count) {}
  ~Token() { --*count; }
  long *count;
};
NOINLINE static long count_after_handler(long *count) {
  long inside = 0;
  try {
    try {
      throw Token(count);
    } catch (const Token &) {
      try {
        throw;
      } catch (...) {
      }
      inside = *count;
      throw;
    }
  } catch (const Token &) {
    inside += *count;
  }
  return 100 * inside + *count;
}
SAME(exception_dies_with_its_handler, long own = 0; d->b[0] = count_after_handler(&own); d->b[1] = count_after_handler(mine->a))
SAME(exception_destructor_uses_the_space, r = count_after_handler(d->a))
SAME(exceptions_of_the_library, try { throw std::bad_cast(); } catch (const std::exception &) { ++d->a[0]; }
     try { std::any_cast<int>(std::any()); } catch (const std::exception &) { ++d->a[1]; })

TEST(an_initialisers_exception_dies_with_its_handler) {
  long *const one = make_shared_copy(1L);
  restarts.force();
  const long seen = atomically([=] {
    static const long after = [] {
      long count = 0;
      return count_after_handler(&count);
    }();
    return after + *one;
  });
  CHECK(seen == 201);
}

TEST(statics_from_the_surroundings) {
  long *const one = make_shared_copy(1L);
  long older = 0;
  restarts.force();
  atomically([&] {
    older += *one;
    static const auto start = std::chrono::steady_clock::now();
    static const bool has_path = getenv("PATH");
    static const std::error_code failure = std::make_error_code(std::errc::io_error);
    static const auto seed = std::random_device()() | 1;
    *one += (start.time_since_epoch().count() > 0) + has_path + (failure.value() == EIO) + (seed != 0);
  });
  CHECK(older == 1 && atomically([=] { return *one; }) == 5);
}

TEST(statics_are_made_once) {
  long *const one = make_shared_copy(1L);
  static int made;
  restarts.force();
  const long sum = atomically([=] {
    static std::vector<long> table(50, ++made + !!getenv("NO SUCH VARIABLE"));
    table[3] += 1;
    return table[3] + table[9] + *one;
  });
  CHECK(sum == 4 && made == 1);
}

static long open_scopes;
struct Scope {
  Scope() { ++open_scopes; }
  ~Scope() { --open_scopes; }
};
__attribute__((noipa)) static long count_scopes(std::initializer_list<Scope>) { return open_scopes; }

TEST(a_statics_temporaries_are_destroyed_for_good) {
  long *const one = make_shared_copy(1L);
  restarts.force();
  const long sum = atomically([=] {
    const std::string around(*one + 40, '.');
    static const long scopes = count_scopes({Scope(), Scope()});
    static const std::map<std::string, long> numbers = {{"a name that is too long to be kept inside", 5}, {"six", 6}};
    return scopes + numbers.at("six") + around.size() + one[0]++;
  });
  CHECK(sum == 50 && open_scopes == 0);
}

// Once the process is ending, only a destructor can still fail the test.
struct Farewell {
  ~Farewell() { CHECK(!is_awaited); }
  bool is_awaited = false;
} farewell;

TEST(statics_are_destroyed) {
  struct Leaver {
    ~Leaver() { farewell.is_awaited = false; }
  };
  long *const one = make_shared_copy(1L);
  farewell.is_awaited = true;
  restarts.force();
  atomically([=] {
    static Leaver leaver;
    ++*one;
  });
}

TEST(thread_locals_are_destroyed_once) {
  long *const one = make_shared_copy(1L);
  std::thread([=] {
    restarts.force();
    const long first = atomically([=] {
      thread_local Counted scratch;
      return scratch.numbers[0] += *one;
    });
    CHECK(first == 2 && restarts.count > 0);
  }).join();
  CHECK(destroyed == 1);
}

thread_local std::vector<long> thread_scratch(3, 1);
static thread_local std::vector<long> thread_log(1);
HOLDFAST_PURE static void log_try() { thread_log.push_back(1); }

TEST(a_restart_keeps_the_thread_locals_of_others) {
  long *const one = make_shared_copy(1L);
  std::thread([=] {
    restarts.force();
    const long first = atomically([=] {
      ++thread_scratch[0];
      log_try();
      return thread_scratch[0] + *one;
    });
    CHECK(first == 3 && long(thread_log.size()) == restarts.count + 2);
  }).join();
}

static std::atomic<int> signals;
HOLDFAST_PURE inline void interrupt() { raise(SIGUSR1); }

TEST(a_signal_handler_is_no_part_of_the_section) {
  long *const one = make_shared_copy(1L);
  signal(SIGUSR1, [](int) { ++signals; });
  restarts.force();
  atomically([=] {
    interrupt();
    ++*one;
  });
  CHECK(signals == restarts.count + 1);
}

HOLDFAST_PURE static void cancel_this_thread() {
  pthread_cancel(pthread_self());
  pthread_testcancel();
}

// Were the thread to unwind inside the section, a restart in the token's destructor would bring it back to life.
TEST(a_cancellation_waits_for_the_section) {
  long *const words = make_shared_copy(std::array<long, 2>{})->data();
  const auto work = [](void *words) -> void * {
    restarts.force();
    atomically([words = static_cast<long *>(words)] {
      const Token token(words);
      cancel_this_thread();
      ++words[1];
    });
    pthread_testcancel();
    return nullptr;
  };
  pthread_t thread;
  void *result;
  CHECK(pthread_create(&thread, nullptr, work, words) == 0 && pthread_join(thread, &result) == 0);
  CHECK(result == PTHREAD_CANCELED && atomically([=] { return words[1]; }) == 1);
}

TEST(errno_is_put_back) {
  double *const negative = make_shared_copy(-1.0);
  restarts.force();
  errno = 0;
  const int before = atomically([=] {
    const int before = *static_cast<volatile int *>(&errno);
    *negative = std::sqrt(*negative);
    return before;
  });
  CHECK(before == 0);
}

TEST(the_space_leaves_errno_alone) {
  long *const words = make_shared_copy(std::array<long, 2>{})->data();
  restarts.sets_errno = true;
  const int after = atomically([=] {
    errno = 0;
    asm volatile("" ::: "memory");
    words[0] = words[1] + 1;
    return *static_cast<volatile int *>(&errno);
  });
  restarts.sets_errno = false;
  CHECK(after == 0);
}

// Their code is the same, so a linker that folds functions would give them one address.
HOLDFAST_PURE void count_for_good(long *count) { ++*count; }
__attribute__((noipa)) void count_in_the_section(long *count) { ++*count; }

TEST(a_pure_function_is_not_taken_for_its_double) {
  static void (*volatile const counters[])(long *) = {count_for_good, count_in_the_section};
  long *const one = make_shared_copy(1L);
  long tries = 0, runs = 0;
  restarts.force();
  atomically([&] {
    counters[0](&tries);
    counters[1](&runs);
    ++*one;
  });
  CHECK(tries == restarts.count + 1 && runs == 1);
}

HOLDFAST_PURE static std::string pure_name() { return "new"; }

TEST(a_pure_functions_result_is_undone) {
  long *const one = make_shared_copy(1L);
  std::optional<std::string> name = "the old one";
  restarts.force();
  const size_t old_len = atomically([&] {
    const size_t old_len = name->size();
    std::destroy_at(&*name);
    new (&*name) std::string(pure_name());
    return old_len + one[0]++;
  });
  CHECK(old_len == 12 && name == "new");
}

static thread_local long logs_freed;
struct Log {
  HOLDFAST_PURE virtual ~Log() {}
  static void *operator new(size_t len) { return ::operator new(len); }
  static void operator delete(void *block) {
    ++logs_freed;
    ::operator delete(block);
  }
};

TEST(a_pure_destructor_does_not_free_its_object) {
  long *const one = make_shared_copy(1L);
  Log *volatile const log = new Log;
  restarts.force();
  atomically([&] {
    delete log;
    ++*one;
  });
  CHECK(logs_freed == 1);
}

static thread_local long journals_freed;
struct Journal {
  HOLDFAST_PURE static void close() {}
  virtual ~Journal() { close(); }
  static void *operator new(size_t len) { return ::operator new(len); }
  static void operator delete(void *block) {
    ++journals_freed;
    ::operator delete(block);
  }
};

TEST(an_object_whose_destructor_calls_a_pure_function_is_freed_once) {
  long *const one = make_shared_copy(1L);
  Journal *volatile const journal = new Journal;
  restarts.force();
  atomically([&] {
    delete journal;
    ++*one;
  });
  CHECK(journals_freed == 1);
}

NOINLINE static long count_by_jumps(long *word) {
  void *labels[2];
  labels[0] = &&again;
  labels[1] = &&done;
again:
  goto *labels[++*word >= 5];
done:
  return *word;
}

TEST(a_computed_goto_within_one_call) {
  long *const one = make_shared_copy(1L);
  restarts.force();
  CHECK(atomically([=] { return count_by_jumps(one); }) == 5);
}

TEST(the_sign_of_gamma_is_undone) {
  double *const number = make_shared_copy(-0.5);
  signgam = 1;
  restarts.force();
  const int before = atomically([=] {
    const int before = *static_cast<volatile int *>(&signgam);
    *number = std::lgamma(*number);
    return before;
  });
  CHECK(before == 1 && signgam == -1);
}

// The program's own allocator, which a section could not run.
static thread_local long live_objects;
static std::atomic<long> allocations;
void *operator new(std::size_t len) {
  ++allocations;
  ++live_objects;
  return std::malloc(len);
}
void operator delete(void *block) noexcept {
  live_objects -= block != nullptr;
  std::free(block);
}
void operator delete(void *block, std::size_t) noexcept { ::operator delete(block); }

TEST(restarts_do_not_leak) {
  long *const one = make_shared_copy(1L);
  const auto churn = [=] {
    restarts.force();
    atomically([=] {
      std::vector<long> numbers(100, *one);
      try {
        throw Refusal("a message that is too long to be kept in the string itself");
      } catch (const Refusal &) {
        *one = numbers[*one];
      }
    });
  };
  churn();
  const long before = live_objects;
  churn();
  CHECK(live_objects == before && allocations > 0);
}

int main(int argc, char **argv) { return run_cases(argc, argv, cases.data(), cases.size()); }
