// `fields NAME SEED` stores a struct with each kind of field, in an array, a map and a queue. Its padding is random too.
// It prints what the fields of the array's first element are, as JSON.
#include <holdfast/collections.hpp>
#include <iostream>
#include <random>

enum class State : char { lost = -2, late = -1 };

struct Numbers {
  std::int8_t small;
  std::uint64_t large;
  bool flag;
  float single;
  long double wide;
  std::int16_t pair[2];
  __int128_t huge;
  double ratio;
  HOLDFAST_FIELDS(Numbers, small, large, flag, single, wide, pair, huge, ratio);
};
struct Chars {
  char one;
  State state;
  char several[5];
  HOLDFAST_FIELDS(Chars, one, state, several);
};
struct Bits {
  int whole;
  char gear : 4, lane : 3;
  unsigned zone : 11;
  long offset : 37;
  HOLDFAST_FIELDS(Bits, whole, gear, lane, zone, offset);
};
struct Overlaid {
  std::int8_t kind;
  union {
    int cents;
    float ratio;
    bool flag;
  };
  HOLDFAST_FIELDS(Overlaid, kind, cents, ratio, flag);
};
struct Unlisted {
  long first, hidden, last;
  HOLDFAST_FIELDS(Unlisted, first, last);
};
// Its unlisted field lies where padding would.
struct Tucked {
  int first, hidden;
  long last;
  HOLDFAST_FIELDS(Tucked, first, last);
};
struct Linked {
  short id;
  holdfast::Ptr<long> to;
  holdfast::Queue<int> queue;
  holdfast::Array<int> array;
  holdfast::Map<int, int> map;
  HOLDFAST_FIELDS(Linked, id, to, queue, array, map);
};
struct Nested {
  std::uint8_t id;
  Overlaid overlaid[2];
  Tucked tucked;
  HOLDFAST_FIELDS(Nested, id, overlaid, tucked);
};
enum Colour : unsigned short { red, green };
struct Empty {};
struct Base {
  std::uint32_t inherited;
};
struct Rarer : Base {
  Colour colour;
  wchar_t wide;
  char16_t utf16;
  signed char tiny;
  unsigned char byte;
  __uint128_t huge;
  std::int32_t grid[2][3];
  std::array<float, 2> row;
  long double precise[2];
  char words[2][3];
  Empty nothing;
  HOLDFAST_FIELDS(Rarer, inherited, colour, wide, utf16, tiny, byte, huge, grid, row, precise, words, nothing);
};
struct Flags {
  bool is_late : 1;
  Colour colour : 9;
  int : 3;
  std::uint64_t all : 64;
  HOLDFAST_FIELDS(Flags, is_late, colour, all);
};
struct [[gnu::packed]] Packed {
  std::int8_t first;
  std::int64_t last;
  HOLDFAST_FIELDS(Packed, first, last);
};
// No layout shows an alignment of 8 or less.
struct Aligned {
  std::int8_t first;
  alignas(8) std::int16_t last;
  HOLDFAST_FIELDS(Aligned, first, last);
};
struct Spaced {
  std::int8_t first;
  alignas(64) std::int16_t last;
  HOLDFAST_FIELDS(Spaced, first, last);
};
struct Library {
  std::optional<int> some;
  std::chrono::seconds time;
  HOLDFAST_FIELDS(Library, some, time);
};

std::mt19937_64 engine;

template <class T>
struct Kept {
  holdfast::Array<T> array;
  holdfast::Map<long, T> map;
  holdfast::Map<std::string, T> by_name;
  holdfast::Queue<T> queue;
  HOLDFAST_FIELDS(Kept, array, map, by_name, queue);
};

// `mend` turns random bytes into a valid T.
template <class T, class Mend>
T store(holdfast::Section &section, const std::string &name, Mend mend) {
  using namespace holdfast;
  const Kept<T> kept{Array<T>::create(section, 8), Map<long, T>::create(section), Map<std::string, T>::create(section), Queue<T>::create(section)};
  T value;
  for (long nth = 7; nth >= 0; --nth) {
    for (std::size_t at = 0; at < sizeof value; ++at) reinterpret_cast<unsigned char *>(&value)[at] = engine();
    mend(value);
    kept.array.set(section, nth, value);
    kept.map.insert(section, nth, value);
    kept.by_name.insert(section, std::to_string(nth), value);
    kept.queue.push(section, nth, value);
  }
  section.set_root(name.c_str(), section.make(kept));
  return value;
}

int main(int, char **argv) {
  const holdfast::Space space("holdfast-local/cluster.toml");
  const std::string name = argv[1];
  std::cout << space.run([&](holdfast::Section &section) {
    engine.seed(std::stoul(argv[2]));
    const auto as_it_is = [](auto &) {};
    const auto numbers = store<Numbers>(section, name + "Numbers", [](Numbers &each) {
      each.flag = engine() % 2;
      each.single = static_cast<short>(engine()) / 4.0f;
      each.ratio = static_cast<int>(engine()) / 8.0;
      each.wide = static_cast<long>(engine()) | 1;
      each.huge = static_cast<long>(engine());
    });
    const auto bits = store<Bits>(section, name + "Bits", as_it_is);
    // As a float, this is a signalling NaN.
    const auto overlaid = store<Overlaid>(section, name + "Overlaid", [](Overlaid &each) { each.cents = -5000000 - engine() % 100; });
    store<Chars>(section, name + "Chars", as_it_is);
    const auto unlisted = store<Unlisted>(section, name + "Unlisted", as_it_is);
    const auto tucked = store<Tucked>(section, name + "Tucked", as_it_is);
    const auto nested = store<Nested>(section, name + "Nested", as_it_is);
    const auto flags = store<Flags>(section, name + "Flags", as_it_is);
    const auto packed = store<Packed>(section, name + "Packed", as_it_is);
    const auto aligned = store<Aligned>(section, name + "Aligned", as_it_is);
    const auto spaced = store<Spaced>(section, name + "Spaced", as_it_is);
    const auto library = store<Library>(section, name + "Library", [](Library &each) { each.some = std::optional<int>(engine()); });
    const auto rarer = store<Rarer>(section, name + "Rarer", [](Rarer &each) {
      each.huge = engine();
      each.row[1] = static_cast<short>(engine()) / 4.0f;
      each.precise[0] = each.precise[1] = engine();
    });
    const auto linked = store<Linked>(section, name + "Linked", [&](Linked &each) {
      each.to = section.make(7L);
      each.queue = holdfast::Queue<int>::create(section);
      each.array = holdfast::Array<int>::create(section, 2);
      each.array.set(section, 1, each.id);
      each.map = holdfast::Map<int, int>::create(section);
      each.map.insert(section, 1, each.id);
    });
    std::string json;
    const auto say = [&](const std::string &path, auto number) { json += ", \"" + path + "\": " + std::to_string(number); };
    say("Numbers.small", numbers.small), say("Numbers.large", numbers.large), say("Numbers.flag", numbers.flag);
    say("Numbers.single", numbers.single), say("Numbers.ratio", numbers.ratio), say("Numbers.wide", long(numbers.wide));
    say("Numbers.huge", long(numbers.huge)), say("Overlaid.cents", overlaid.cents);
    say("Bits.gear", bits.gear), say("Bits.lane", bits.lane), say("Bits.zone", bits.zone), say("Bits.offset", bits.offset);
    say("Numbers.pair[1]", numbers.pair[1]), say("Unlisted.last", unlisted.last), say("Tucked.last", tucked.last);
    say("Nested.overlaid[1].cents", nested.overlaid[1].cents), say("Nested.tucked.last", nested.tucked.last);
    say("Flags.is_late", flags.is_late), say("Flags.colour", int{flags.colour}), say("Flags.all", flags.all);
    say("Packed.last", packed.last), say("Aligned.last", aligned.last), say("Spaced.last", spaced.last);
    say("Library.some", *library.some), say("Library.time", library.time.count());
    say("Rarer.inherited", rarer.inherited), say("Rarer.colour", int{rarer.colour}), say("Rarer.wide", rarer.wide);
    say("Rarer.utf16", rarer.utf16), say("Rarer.tiny", rarer.tiny), say("Rarer.byte", rarer.byte);
    say("Rarer.huge", std::uint64_t(rarer.huge)), say("Rarer.grid[1][2]", rarer.grid[1][2]), say("Rarer.row[1]", rarer.row[1]);
    say("Linked.array[1]", linked.id), say("Linked.map[1]", linked.id);
    return "{" + json.substr(2) + "}";
  });
}
