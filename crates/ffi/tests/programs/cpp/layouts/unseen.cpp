// Changes that C++17 does not show.
#include <random>

#include "../check.hpp"

using holdfast::Ptr;
using holdfast::Section;

constexpr bool shows_names = __cplusplus >= 202002L;

// Empty if the body commits.
template <class Body>
static std::string refusal(Body body) try {
  return ours().run(body), "";
} catch (const holdfast::Invalid &error) {
  return error.what();
}

template <class T>
static std::string refusal_to_set(const char *name) {
  return refusal([=](Section &section) { section.set_root(name, section.alloc<T>()); });
}

template <class T>
static std::string refusal_to_open(const char *name) {
  return refusal([=](Section &section) { section.root<T>(name); });
}

static bool has(const std::string &text, const char *words) { return text.find(words) != std::string::npos; }

static void another_engine_is_refused() {
  CHECK(refusal_to_set<Ptr<std::minstd_rand0>>("dice").empty());
  CHECK(has(refusal_to_open<Ptr<std::minstd_rand>>("dice"), "another template argument"));
}

template <class First, class Second>
struct Two {
  First first;
  double between;
  Second second;
};
enum Colour : int { red };
struct Kilos {
  long value;
};
struct Miles {
  long value;
};
struct Flags {
  unsigned is_late : 1, is_paid : 1;
};
struct Widths {
  unsigned is_late : 1, axles : 3;
};
struct ListedFlags {
  unsigned is_late : 1, is_paid : 1;
  HOLDFAST_FIELDS(ListedFlags, is_late, is_paid);
};

template <class T>
static void check(bool is_refused, const char *fields = "fields 1 and 3 of Two") {
  const std::string refusals[] = {refusal_to_open<T>("unset"), refusal([](Section &section) { section.root_if<T>("unset"); }),
                                  refusal_to_set<T>("direct"), refusal_to_set<Ptr<std::optional<T>>>("behind")};
  for (const std::string &words : refusals) {
    CHECK(is_refused ? has(words, fields) && has(words, "-std=c++20") && has(words, "HOLDFAST_FIELDS") : words.empty());
  }
}

static void only_types_in_doubt_are_refused() {
  check<Two<long, long>>(!shows_names);
  check<Two<long, long long>>(!shows_names);
  check<Two<Colour, int>>(!shows_names);
  check<Two<char, unsigned char>>(!shows_names);
  check<Two<Ptr<Kilos>, Ptr<Kilos>>>(!shows_names);
  check<Flags>(true, "fields 1 and 2 of Flags");
  check<Two<long, unsigned long>>(false);
  check<Two<Kilos, Miles>>(false);
  check<Two<Ptr<Kilos>, Ptr<Miles>>>(false);
  check<Two<std::pair<int, int>, int[2]>>(false);
  check<Widths>(false);
  check<ListedFlags>(false);
}

namespace unnamed {
struct Leg {
  long from, to;
};
}  // namespace unnamed
struct Leg {
  long from, to;
  HOLDFAST_FIELDS(Leg, from, to);
};
namespace swapped {
struct Leg {
  long to, from;
  HOLDFAST_FIELDS(Leg, to, from);
};
}  // namespace swapped

// What release 0.3.0 stored for `unnamed::Leg` in C++17.
static const char stored_layout[] = R"({"version":1,"types":[{"name":"Leg","kind":"struct",)"
                                    R"("fields":[{"offset":0,"type":1},{"offset":8,"type":1}],"size":16},{"kind":"signed","size":8}]})";

static void a_root_that_was_stored_without_names_opens_once_they_are_recorded() {
  CHECK(shows_names || holdfast::LayoutWriter::json_of<unnamed::Leg>() == stored_layout);
  ours().run([](Section &section) {
    holdfast::check(hf_root_set(section.handle(), "leg", section.make(Leg{1, 2}).addr()));
    holdfast::check(hf_root_set_layout(section.handle(), "leg", stored_layout));
  });
  CHECK(has(refusal_to_open<unnamed::Leg>("leg"), "record_layout"));
  CHECK(has(refusal_to_open<Leg>("leg"), "Call record_layout") && has(refusal_to_open<swapped::Leg>("leg"), "Call record_layout"));
  CHECK(has(refusal([](Section &section) { section.root_if<swapped::Leg>("leg"); }), "Call record_layout"));
  CHECK(has(refusal([](Section &section) { section.record_layout<Kilos>("leg"); }), "another type"));
  ours().run([](Section &section) { section.record_layout<Leg>("leg"); });
  const Leg leg = ours().run([](Section &section) { return section.load(section.root<Leg>("leg")); });
  CHECK(leg.from == 1 && leg.to == 2);
  CHECK(has(refusal_to_open<swapped::Leg>("leg"), "Leg has the fields `to`, `from`"));
}

MAIN(CASE(another_engine_is_refused), CASE(only_types_in_doubt_are_refused), CASE(a_root_that_was_stored_without_names_opens_once_they_are_recorded))
