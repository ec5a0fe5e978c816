// Roots whose types have changed. It is built for Ptr, and with -DPLAIN for plain pointers. Each namespace is one release.
#include <bitset>
#include <holdfast/collections.hpp>
#include <list>
#include <queue>
#include <unordered_set>
#ifdef PLAIN
#include <holdfast/containers.hpp>
#include <holdfast/plain.hpp>
#endif

#include "../check.hpp"

#ifdef PLAIN
namespace plain = holdfast::plain;
template <class T>
using Link = T *;
#define IN_SECTION(...) (plain::use(ours()), plain::atomically([&] { return plain::__VA_ARGS__; }))
#else
template <class T>
using Link = holdfast::Ptr<T>;
#define IN_SECTION(...) ours().run([&](holdfast::Section &section) { return section.__VA_ARGS__; })
#endif

#if __cplusplus >= 202002L
#define NAMED(...) static_assert(true)
#else
#define NAMED(...) HOLDFAST_FIELDS(Job, __VA_ARGS__)
#endif

#define RELEASE(name, ...) \
  namespace name {         \
  struct Job {             \
    __VA_ARGS__;           \
  };                       \
  }
RELEASE(first, long id, amount; int zone; NAMED(id, amount, zone))
RELEASE(same, long id, amount; int zone; NAMED(id, amount, zone))
RELEASE(grown, long id, customer, amount; int zone; NAMED(id, customer, amount, zone))
RELEASE(grown_into_padding, long id, amount; int zone, customer; NAMED(id, amount, zone, customer))
RELEASE(retyped, long id; double amount; int zone; NAMED(id, amount, zone))
RELEASE(swapped, long amount, id; int zone; NAMED(amount, id, zone))
RELEASE(swapped_and_listed, long amount, id; int zone; HOLDFAST_FIELDS(Job, id, amount, zone))
RELEASE(listed, long id, amount; int zone; Job(int); HOLDFAST_FIELDS(Job, id, amount, zone))
RELEASE(spread, long id; alignas(16) long amount; int zone; NAMED(id, amount, zone))
RELEASE(unaligned, long id; long amount; NAMED(id, amount))
RELEASE(aligned, alignas(16) long id; long amount; NAMED(id, amount))
RELEASE(unnamed, long id; int zone)
RELEASE(unnamed_grown, long id; int zone; float weight)
RELEASE(unnamed_swapped, int zone; long id)
RELEASE(narrow_bits, unsigned late : 1, axles : 3)
RELEASE(wide_bits, unsigned late : 1, axles : 4)
RELEASE(in_cents, long amount; static constexpr auto holdfast_tag = holdfast::tag("cents"))
RELEASE(in_dollars, long amount; static constexpr auto holdfast_tag = holdfast::tag("dollars"))
RELEASE(in_seconds, std::chrono::seconds wait)
RELEASE(in_minutes, std::chrono::minutes wait)

struct Kilos {
  double value;
};
struct Metres {
  double value;
};
RELEASE(weight_first, Kilos a; Metres b)
RELEASE(length_first, Metres a; Kilos b)

template <class Jobs>
struct Shop {
  Link<Shop> next;
  Jobs jobs;
};

template <class T>
static void store() {
  const auto shop = Link<T>(fresh(sizeof(T)));
  IN_SECTION(set_root("shop", shop));
}

// Empty if the root opens.
template <class T>
static std::string refusal() try {
  CHECK(IN_SECTION(template root<T>("shop")) != nullptr);
  return "";
} catch (const holdfast::Invalid &error) {
  std::fprintf(stderr, "%s\n", error.what());
  return error.what();
}

static bool has(const std::string &text, const char *words) { return text.find(words) != std::string::npos; }

template <class Stored, class Changed>
static std::string refusal_of() {
  store<Shop<Link<Stored>>>();
  CHECK(refusal<Shop<Link<Stored>>>().empty());
  return refusal<Shop<Link<Changed>>>();
}

static void each_change_is_refused_by_name() {
  using first::Job;
  CHECK((refusal_of<Job, same::Job>().empty() && refusal_of<Job, listed::Job>().empty()));
  CHECK(has(refusal_of<Job, grown::Job>(), "Job has a field `customer`"));
  CHECK(has(refusal_of<Job, grown_into_padding::Job>(), "Job has a field `customer`"));
  CHECK(has(refusal_of<Job, retyped::Job>(), "`amount` of Job is f64"));
  CHECK(has(refusal_of<Job, spread::Job>(), "of Job is at byte 16 in this program, but at byte 8"));
  CHECK(has(refusal_of<Job, swapped::Job>(), "Job has the fields `amount`, `id`, `zone`"));
  const bool shows_names = __cplusplus >= 202002L;
  CHECK(has(refusal_of<unnamed::Job, unnamed_grown::Job>(), shows_names ? "Job has a field `weight`" : "Job has the fields (i64, i32, f32)"));
  CHECK(has(refusal_of<unnamed::Job, unnamed_swapped::Job>(), shows_names ? "Job has the fields `zone`, `id`" : "field 1 of Job is i32"));
  CHECK(has(refusal_of<narrow_bits::Job, wide_bits::Job>(), "field 2 of Job is 4 bits from bit 1"));
  CHECK(has(refusal_of<listed::Job, swapped_and_listed::Job>(), "Job has the fields `amount`, `id`, `zone`"));
  CHECK(has(refusal_of<std::list<unaligned::Job>, std::list<aligned::Job>>(), "Job has another alignment"));
  CHECK(has(refusal_of<in_cents::Job, in_dollars::Job>(), "Job has another holdfast_tag"));
  CHECK(has(refusal_of<in_seconds::Job, in_minutes::Job>(), "of Job is std::duration(60/1 s)"));
  CHECK(has(refusal_of<weight_first::Job, length_first::Job>(), "of Job is Metres in this program, but Kilos"));
}

template <template <class> class... Links>
static void check_behind() {
  const std::string refusals[] = {refusal_of<Links<first::Job>, Links<retyped::Job>>()...};
  for (const std::string &words : refusals) CHECK(has(words, "of Job is f64 in this program, but i64"));
}

template <class T> using InArray = Link<T[2]>;
template <class T> using InMap = holdfast::Map<int, T>;
template <class T> using InVector = std::vector<T>;
template <class T> using InOrderedMap = std::map<int, std::optional<T>>;
template <class T> using InVariant = std::variant<int, std::tuple<std::unique_ptr<T>>>;
struct Keep { void operator()(void *) const {} };
template <class T> using WithDeleter = std::unique_ptr<T, Keep>;
#ifdef PLAIN
template <class T> using InContainers = holdfast::unordered_map<holdfast::string, holdfast::list<holdfast::vector<T>>>;
#endif

static void a_change_is_found_behind_every_kind_of_link() {
  check_behind<Link, InArray, holdfast::Array, InMap, holdfast::Queue, holdfast::ShardedQueue, InVector, InOrderedMap, InVariant>();
  check_behind<WithDeleter, std::reference_wrapper>();
#ifdef PLAIN
  check_behind<InContainers>();
#endif
}

template <bool IsNoexcept>
struct ByZone {
  std::size_t operator()(int zone) const noexcept(IsNoexcept) { return zone; }
};

static void a_standard_class_that_would_be_misread_is_refused() {
  using namespace std;
  CHECK(has(refusal_of<unordered_set<int, ByZone<true>>, unordered_set<int, ByZone<false>>>(), "by noexcept ByZone equal_to"));
  CHECK(has(refusal_of<map<int, int>, map<int, int, greater<>>>(), "std::map by greater"));
  CHECK(has(refusal_of<priority_queue<int>, priority_queue<int, vector<int>, greater<>>>(), "std::priority_queue by greater"));
  CHECK(has(refusal_of<chrono::system_clock::time_point, chrono::steady_clock::time_point>(), "std::time_point(steady_clock)"));
  CHECK(has(refusal_of<bitset<40>, bitset<10>>(), "std::bitset(10)"));
  CHECK((refusal_of<map<int, int>, map<int, int, less<>>>().empty()));
}

using Old = Shop<Link<first::Job>>;
using New = Shop<Link<grown::Job>>;

static void a_root_without_a_layout_gets_one_only_when_asked() {
  const hf_addr shop = fresh(sizeof(Old));
  ours().run([&](holdfast::Section &section) { holdfast::check(hf_root_set(section.handle(), "shop", shop)); });
  for (const std::string &why : {refusal<New>(), refusal<Old>()}) CHECK(why.find("call record_layout") != why.npos);
  THROWS(holdfast::Invalid, IN_SECTION(root_if<Old>("shop")));
  IN_SECTION(record_layout<New>("shop"));
  CHECK(refusal<New>().empty() && !refusal<Old>().empty());
  THROWS(holdfast::Invalid, IN_SECTION(record_layout<Old>("shop")));
  IN_SECTION(forget_layout("shop"));
  IN_SECTION(record_layout<Old>("shop"));
  CHECK(IN_SECTION(root_if<Old>("shop")) && !IN_SECTION(root_if<New>("shop")));
}

static void a_caught_exception_leaves_the_root_as_it_was() {
  store<Old>();
  const auto before = IN_SECTION(root<Old>("shop"));
#ifdef PLAIN
  const auto replace_and_throw = [] {
    plain::atomically([] {
      plain::set_root("shop", new (plain::shared) New{});
      throw 1;
    });
  };
  THROWS(int, replace_and_throw());
  THROWS(holdfast::Invalid, plain::atomically([=] {
    try {
      replace_and_throw();
    } catch (int) {
    }
  }));
#else
  ours().run([&](holdfast::Section &section) {
    THROWS(holdfast::Invalid, section.root<New>("shop"));
    CHECK(section.root<Old>("shop") == before);
  });
#endif
  CHECK(IN_SECTION(root<Old>("shop")) == before && !refusal<New>().empty());
}

MAIN(CASE(each_change_is_refused_by_name), CASE(a_change_is_found_behind_every_kind_of_link),
     CASE(a_standard_class_that_would_be_misread_is_refused),
     CASE(a_root_without_a_layout_gets_one_only_when_asked), CASE(a_caught_exception_leaves_the_root_as_it_was))
