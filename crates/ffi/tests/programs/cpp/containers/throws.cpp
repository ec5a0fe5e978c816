// What an exception that undoes its section may hold.
#include <malloc.h>

#include <any>
#include <climits>
#include <fstream>
#include <iomanip>
#include <iostream>
#include <random>
#include <sstream>

#include "common.hpp"

static std::deque<long> todo;

// Runs a section that takes an element into the space and then fails. `check` gets the exception, and the element must be back.
template <class Exception, class Throw, class Check>
static void undo_by(holdfast::vector<long> &loads, Throw end, Check check) {
  todo = {1, 2, 3};
  try {
    atomically([&] { plain::undo_on_throw(), loads.push_back(todo.front()), todo.pop_front(), end(); });
    CHECK(false);
  } catch (Exception &thrown) {
    CHECK(check(thrown));
  }
  CHECK(todo.size() == 3 && atomically([&] { return loads.empty(); }, holdfast::Mode::read_only));
}

struct Report : std::runtime_error {
  explicit Report(std::string who) : std::runtime_error(name_of(4)), who(std::move(who)), lines{{1, name_of(9)}} {}
  std::string who;
  std::map<int, std::string> lines;
  std::optional<std::logic_error> cause;
};
struct Bare : std::runtime_error {
  using runtime_error::runtime_error;
};
struct Streamed {
  std::ostringstream text;
};
struct Loud {
  ~Loud() { fputs("gone;", file); }
  FILE *file;
};

HOLDFAST_PURE static void throw_from_pure_code() { throw Report(name_of(3)); }
HOLDFAST_PURE static std::vector<std::string> read_words() { return {"Albany", "Rye"}; }

static void throw_each_kind(holdfast::vector<long> &loads) {
  const std::string older = name_of(4);
  const auto says_it = [&](const std::exception &error) { return error.what() == older; };
  undo_by<std::exception>(loads, [&] { throw std::length_error(older); }, says_it);
  undo_by<Bare>(loads, [&] { throw Bare(older); }, says_it);
  undo_by<std::out_of_range>(loads, [&] { (void)loads.at(99); }, [](auto &error) { return std::strstr(error.what(), "99"); });
  undo_by<std::bad_any_cast>(loads, [] { std::any_cast<int>(std::any()); }, [](auto &error) { return *error.what(); });
  undo_by<holdfast::NoSpace>(loads, [&] { throw holdfast::NoSpace(older); }, says_it);
  undo_by<holdfast::vector<long>>(loads, [&] { throw std::move(loads); }, [](auto &copy) { return copy.size() == 1 && copy[0] == 1; });
  undo_by<std::string>(loads, [] { throw std::string(5000, 's'); }, [](auto &text) { return text == std::string(5000, 's'); });
  undo_by<Report>(loads, throw_from_pure_code, [](auto &report) { return report.who == name_of(3); });
  undo_by<Report *>(loads, [&] { throw new Report(older); }, [&](Report *report) { return says_it(*std::unique_ptr<Report>(report)); });
  const auto outgrow_the_log = [] {
    std::vector<std::string> lines;
    for (int nth = 0; nth < 12; ++nth) lines.push_back(std::string(MIB, 'l').substr(MIB - 40));
    throw lines;
  };
  undo_by<std::vector<std::string>>(loads, outgrow_the_log, [](auto &lines) { return lines == std::vector(12, std::string(40, 'l')); });
  const auto add_context = [&] {
    try {
      throw Report(older);
    } catch (Report &report) {
      report.who += older, report.cause.emplace("first"), report.cause.emplace(older);
      throw;
    }
  };
  undo_by<Report>(loads, add_context, [&](auto &it) { return says_it(it) && says_it(*it.cause) && it.who == older + older && it.lines[1] == name_of(9); });
  const auto stream = [&] {
    Streamed error;
    error.text << older << 7;
    throw error;
  };
  undo_by<Streamed>(loads, stream, [&](auto &error) { return error.text.str() == older + '7'; });
}

// The C library counts a thread's cache of free blocks as in use, so one that is still filling would look like a leak.
static void fill_malloc_cache() {
  for (std::size_t len = 24; len <= 1032; len += 16) {
    void *volatile blocks[32];
    for (auto &block : blocks) block = malloc(len);
    for (auto &block : blocks) free(block);
  }
}

static void an_exception_arrives_intact_and_leaks_nothing() {
  const Shared<holdfast::vector<long>> loads;
  // Unlike the classic one, this counts its references.
  std::locale::global(std::locale(std::locale(), new std::numpunct<char>));
  const auto heap_after = [&](int rounds) {
    for (; rounds > 0; --rounds) throw_each_kind(*loads);
    fill_malloc_cache();
    return static_cast<long>(mallinfo2().uordblks);
  };
  // The library's own memory comes and goes, but a leak would show in every stretch.
  long least_growth = LONG_MAX;
  for (long stretch = 0, last = heap_after(5); stretch < 10 && least_growth > 0; ++stretch) {
    const long next = heap_after(10);
    least_growth = std::min(least_growth, next - std::exchange(last, next));
  }
  CHECK(least_growth < 10 * 16);
  std::locale::global(std::locale::classic());
}

static int live_tokens, pure_releases;
struct Token {
  Token() { ++live_tokens; }
  Token(const Token &) : Token() {}
  ~Token() { --live_tokens; }
};
HOLDFAST_PURE static void release() { ++pure_releases; }
struct Releasing {
  ~Releasing() { release(); }
};
struct ReleasingByPointer {
  ~ReleasingByPointer() { function(); }
  void (*volatile function)() = release;
};
struct PureItself {
  HOLDFAST_PURE ~PureItself() { ++pure_releases; }
};

static void one_that_owns_what_is_undone_becomes_invalid() {
  const Shared<holdfast::vector<long>> loads;
  const Shared<std::unique_ptr<long>> saved;
  atomically([&] { saved->reset(new (plain::shared) long(5)); });
  const auto refused = [&](const char *cause, auto end) {
    undo_by<holdfast::Invalid>(*loads, end, [=](auto &error) { return std::strstr(error.what(), cause); });
  };
  std::string text = name_of(4);
  auto owner = std::make_unique<long>(6);
  auto counted = std::make_shared<long>(7);
  std::shared_ptr<long> also;
  refused("older than the section", [&] { throw Report(std::move(text)); });
  refused("older than the section", [&] { throw std::move(owner); });
  refused("older than the section", [&] { throw std::move(counted); });
  refused("shares with an outer variable", [&] { throw also = std::make_shared<long>(8); });
  refused("older than the section", [] { throw Token(); });
  refused("changes the space", [&] { throw std::move(*saved); });
  refused("HOLDFAST_PURE", [] { throw Releasing(); });
  refused("HOLDFAST_PURE", [] { throw ReleasingByPointer(); });
  refused("HOLDFAST_PURE", [] { throw PureItself(); });
  CHECK(text == name_of(4) && *owner == 6 && counted.use_count() == 1 && !also && live_tokens == 0 && pure_releases == 0);
  CHECK(atomically([&] { return **saved; }) == 5);
  // Before a change, nothing is undone.
  THROWS(Report, atomically([&] { live_tokens = loads->size() + 1, throw Report(std::move(text)); }));
  CHECK(text.empty() && live_tokens == 1);
}

// No destructor shows what such an exception owns.
static void one_that_is_thrown_by_pointer_is_whole_or_invalid() {
  const Shared<holdfast::vector<long>> loads;
  const auto refused = [&](auto end) {
    undo_by<holdfast::Invalid>(*loads, end, [](auto &error) { return std::strstr(error.what(), "older than the section"); });
  };
  std::string text = name_of(4);
  auto owner = std::make_unique<long>(6);
  refused([&] { throw new Report(std::move(text)); });
  refused([&] { throw owner.release(); });
  refused([&] { throw new std::unique_ptr<long>(std::move(owner)); });
  CHECK(text == name_of(4) && *owner == 6);

  const auto says_it = [&](Report *report) { return std::unique_ptr<Report>(report)->who == name_of(4); };
  Report *last = nullptr;
  std::vector<Report *> seen;
  undo_by<Report *>(*loads, [&] { throw last = new Report(text); }, says_it);
  undo_by<Report *>(*loads, [&] { seen.push_back(new Report(text)); Report *const report = seen[0]; seen.clear(); throw report; }, says_it);
  std::shared_ptr<std::string> also;
  undo_by<std::shared_ptr<std::string> *>(*loads, [&] { throw new std::shared_ptr(also = std::make_shared<std::string>(text)); },
                                          [&](auto *shared) { return **std::unique_ptr<std::shared_ptr<std::string>>(shared) == text; });
  // Older memory that it only points to, and a literal or a number that an outer variable has lost, are no reason to refuse.
  const char *stage = "loading";
  long count = 7;
  using Where = std::tuple<long *, const char *, long>;
  undo_by<Where *>(*loads, [&] { throw new Where(owner.get(), std::exchange(stage, "done"), count++); },
                   [&](Where *where) { return *std::unique_ptr<Where>(where) == Where(owner.get(), stage, 7); });
  CHECK(!last && seen.empty() && !also);
}

template <class To, class From, class Store>
static void check_source_is_whole(const From &whole, Store store) {
  const Shared<To> shared;
  From local = whole;
  THROWS(std::range_error, restarted([&] { store(*shared, local), plain::undo_on_throw(), throw std::range_error("full"); }));
  CHECK(local == whole && shared.copy().empty());
}

static void what_was_moved_in_is_back_whatever_way_it_went() {
  using Plain = std::vector<int, holdfast::allocator<int>>;
  check_source_is_whole<Plain>(Plain{1, 2, 3}, [](auto &to, auto &from) { to = std::move(from); });
  check_source_is_whole<holdfast::vector<int>>(std::vector{1, 2, 3}, [](auto &to, auto &from) { to = std::exchange(from, {}); });
  const auto by_parameter = [](holdfast::string &to, std::string text) { to = std::move(text); };
  check_source_is_whole<holdfast::string>(name_of(4), [=](auto &to, auto &from) { by_parameter(to, std::move(from)); });
  check_source_is_whole<holdfast::string>(name_of(4), [](auto &to, auto &from) { to = holdfast::string(std::exchange(from, {})); });
  check_source_is_whole<holdfast::string>(0, [](auto &to, int) { to = std::move(read_words()[0]); });
  check_source_is_whole<holdfast::string>(holdfast::vector<holdfast::string>(), [](auto &to, auto &spare) {
    holdfast::vector<holdfast::string> batch{"Hudson Valley Orchards"};
    to = std::move(batch[0]), batch.clear(), spare.swap(batch);
  });
}

static void what_it_printed_appears_once() {
  const Shared<long> count;
  std::ofstream stream("stream");
  FILE *const file = fopen("file", "w");
  stream << '>';
  THROWS(Loud, restarted([&] { stream << ++*count, stream.rdbuf()->sputc(';'), fputs("full;", file), throw Loud{file}; }));
  stream << '<', stream.close(), fclose(file);
  std::string printed;
  CHECK(std::ifstream("stream") >> printed && printed == ">1;<");
  CHECK(std::ifstream("file") >> printed && printed == "full;gone;");
}

static void a_call_is_undone_in_the_same_way() {
  const Shared<holdfast::vector<long>> loads;
  todo = {1};
  try {
    plain::call(&*loads, [to = &*loads] { to->push_back(todo.front()), todo.pop_front(), plain::undo_on_throw(), throw Report(name_of(3)); });
    CHECK(false);
  } catch (const Report &report) {
    CHECK(report.who == name_of(3) && todo.size() == 1 && loads.copy().empty());
  }
}

static void outer_variables_revert_only_on_request() {
  const Shared<holdfast::vector<long>> loads;
  std::mt19937 random(1);
  long count = 0;
  CHECK(is_refused("std::range_error (too heavy)", [&] { loads->push_back(random()), throw std::range_error("too heavy"); }));
  CHECK(is_refused("undo_on_throw", [&] { ++count, loads->push_back(1), (void)loads->at(9); }));
  CHECK(is_refused("undo_on_throw", [&] { atomically([&] { ++count, loads->push_back(1), throw 1; }); }));
  THROWS(holdfast::Invalid, plain::call(&*loads, [to = &*loads, at = &count] { ++*at, to->push_back(1), throw 1; }));
  CHECK(random == std::mt19937(1) && count == 0);

  // Nothing here would revert, or the error is the library's.
  THROWS(int, restarted([&] { ++count, loads->push_back(std::stol("1")), --count, throw 1; }));
  THROWS(int, restarted([&] { std::cerr << std::setw(0) << "", loads->assign({1, 2}), throw int(std::vector<long>(99).size()); }));
  const std::time_t now = std::time(nullptr);
  THROWS(int, restarted([&] { loads->push_back(*std::ctime(&now)), throw 1; }));
  THROWS(holdfast::NoSpace, restarted([&] { ++count, loads->push_back(1), throw holdfast::NoSpace("full"); }));
  CHECK(count == 0 && loads.copy().empty());
}

static void a_bodys_result_and_captures_are_no_outer_variables() {
  struct Receipt {
    long id, price, left;
  };
  const Shared<long> sold;
  const auto sell = [at = &*sold] {
    Receipt receipt{};
    receipt.id = ++*at;
    if (*at > 0) throw std::range_error("sold out");
    return receipt;
  };
  THROWS(std::range_error, plain::call(&*sold, sell));
  const auto count_down = [at = &*sold, left = 3]() mutable {
    while (left--) ++*at;
    throw std::range_error("sold out");
  };
  THROWS(std::range_error, atomically(count_down));
  CHECK(sold.copy() == 0 && atomically([next = 4]() mutable { return ++next; }) == 5);
}

struct Pointing {
  const long *load;
};
struct Referring {
  const long &load;
};

static void one_that_points_to_what_is_undone_becomes_invalid() {
  const Shared<holdfast::vector<long>> loads;
  const auto refused = [&](auto end) {
    undo_by<holdfast::Invalid>(*loads, end, [](auto &error) { return std::strstr(error.what(), "has a pointer or a reference"); });
  };
  std::vector<long> trial;
  std::string name;
  long next = 0, untouched = 5;
  refused([&] { trial = {1, 2}, throw Pointing{&trial[1]}; });
  refused([&] { next = 7, throw Referring{next}; });
  refused([&] { next = 7, throw std::vector<const long *>{&untouched, &next}; });
  refused([&] { name = name_of(4), throw std::string_view(name); });
  refused([&] { throw Pointing{&loads->back()}; });
  refused([&] {
    try {
      throw Pointing{};
    } catch (Pointing &error) {
      error.load = &(next = 7);
      throw;
    }
  });
  undo_by<Pointing>(*loads, [&] { throw Pointing{&untouched}; }, [](auto &error) { return *error.load == 5; });
  undo_by<holdfast::vector<long> *>(*loads, [&] { throw &*loads; }, [&](auto *them) { return them == &*loads; });
}

MAIN(CASE(outer_variables_revert_only_on_request), CASE(one_that_points_to_what_is_undone_becomes_invalid),
     CASE(an_exception_arrives_intact_and_leaks_nothing), CASE(one_that_owns_what_is_undone_becomes_invalid),
     CASE(one_that_is_thrown_by_pointer_is_whole_or_invalid), CASE(what_was_moved_in_is_back_whatever_way_it_went), CASE(what_it_printed_appears_once),
     CASE(a_call_is_undone_in_the_same_way), CASE(a_bodys_result_and_captures_are_no_outer_variables))
