// Types and arguments that are unusual, but that have no pointer and that the standard containers take.
#include <holdfast/collections.hpp>

#include "common.hpp"

enum class Zone : unsigned char { north, south };
struct Truck {
  Zone zone : 3;
  int due : 9;
};
struct __attribute__((packed)) Row {
  char kind;
  long id;
};
struct Later {
  bool operator()(long one, long other) const { return one > other; }
};

static void a_key_may_be_a_bit_field_or_a_packed_field() {
  Truck truck{Zone::south, 7};
  Row row{'a', 7};
  holdfast::map<Zone, int> rates;
  rates.try_emplace(truck.zone, 3);
  CHECK(rates.find(truck.zone)->second == 3 && rates.count(truck.zone) == 1);
  holdfast::map<long, int, Later> due;
  due.insert_or_assign(row.id, 4);
  CHECK(due.at(row.id) == 4 && due.at(truck.due) == 4);
}

struct Ticket {
  Ticket() = default;
  Ticket(Ticket &&) = default;
  long id;
  HOLDFAST_FIELDS(Ticket, id);
};

static void collections_take_arrays_as_keys_and_values_that_only_move() {
  ours().run([](holdfast::Section &section) {
    const char code[8] = "LAX";
    const auto by_code = holdfast::Map<char[8], long>::create(section);
    by_code.insert(section, code, 1);
    CHECK(by_code.get(section, code) == 1);
    CHECK(holdfast::Array<Ticket>::create(section, 1).get(section, 0).id == 0);
    CHECK((holdfast::Map<long, Ticket>::create(section).entries(section).empty()));
    CHECK(holdfast::Queue<Ticket>::create(section).entries(section).empty());
  });
}

struct Weight {
  int unit;
  union {
    int kilos;
    float tons;
  };
};
class Limit {
  std::optional<int> kilos;
};
template <>
struct holdfast::Describe<Weight> : holdfast::Opaque<Weight> {};
template <>
struct holdfast::Describe<Limit> : holdfast::Opaque<Limit> {};
struct Load {
  Weight weight;
  std::variant<long, Limit> limit;
  HOLDFAST_FIELDS(Load, weight, limit);
};

static void an_opaque_class_is_not_taken_for_a_pointer() {
  plain::use(ours());
  CHECK(!atomically([] { return plain::root<Load>("load"); }));
}

MAIN(CASE(a_key_may_be_a_bit_field_or_a_packed_field), CASE(collections_take_arrays_as_keys_and_values_that_only_move),
     CASE(an_opaque_class_is_not_taken_for_a_pointer))
