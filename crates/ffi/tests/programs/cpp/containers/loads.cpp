// Loads and snapshots: with plain pointers, with Ptr, and from C.
#include <holdfast/collections.hpp>
#include <thread>

#include "common.hpp"

using namespace std::chrono_literals;
using holdfast::Ptr;
using holdfast::Section;

constexpr unsigned town_count = 20'000;
constexpr std::size_t table_bytes = 80 * MIB;

struct Town {
  holdfast::string name;
  holdfast::vector<Town *> neighbours;
};

struct Atlas {
  Atlas() : towns(town_count), table(table_bytes, 'm') {
    std::map<std::string, Town *> pairs;
    for (unsigned nth = 0; nth < town_count; ++nth) {
      towns[nth].name = name_of(nth);
      for (unsigned step = 1; step <= nth % 6; ++step) towns[nth].neighbours.push_back(&towns[(nth + step) % town_count]);
      numbers[towns[nth].name] = nth;
      pairs[name_of(nth)] = &towns[nth];
    }
    by_name.insert_many(pairs);
  }
  ~Atlas() { by_name.destroy(); }

  bool is_whole() const {
    bool is_so = numbers.size() == town_count;
    for (unsigned nth = 0; nth < town_count; nth += 7) {
      const Town &town = towns[nth];
      is_so &= numbers.at(town.name) == nth && by_name.get(name_of(nth)) == &town && town.neighbours.size() == nth % 6;
      is_so &= town.neighbours.empty() || town.neighbours[0]->name == name_of((nth + 1) % town_count);
    }
    for (std::size_t at = 0; at < table_bytes; at += 100'000) is_so &= table[at] == 'm';
    return is_so;
  }

  holdfast::vector<Town> towns;
  holdfast::unordered_map<holdfast::string, unsigned> numbers;
  holdfast::Map<holdfast::string, Town *> by_name = by_name.create();
  holdfast::string table;
  HOLDFAST_FIELDS(Atlas, towns, numbers, by_name, table);
};

static void load_and_check() {
  plain::use(ours());
  request("loading");
  const Atlas *const atlas = plain::root_or_load<Atlas>("atlas");
  CHECK(plain::root_or_load<Atlas>("atlas") == atlas);
  THROWS(holdfast::Invalid, plain::root_or_load<Town>("atlas"));
  CHECK(atomically([=] { return atlas->is_whole(); }, holdfast::Mode::read_only));
}

static void remove_atlas() {
  plain::use(ours());
  atomically([] {
    delete plain::root<Atlas>("atlas");
    plain::set_root<Atlas>("atlas", nullptr);
  });
}

struct Link {
  long number;
  Ptr<Link> next;
};

static void small_loads() {
  Shared<holdfast::list<holdfast::string>> names;
  restarts.force();
  plain::load([&] { names->assign(3, name_of(4)); });
  THROWS(int, plain::load([&] { names->clear(), names->push_back(name_of(9)), throw 1; }));
  CHECK(names.copy() == holdfast::list<holdfast::string>(3, name_of(4)));

  const Ptr<Link> head = ours().load([](Section &section) {
    Ptr<Link> head;
    for (long number = 0; number < 1000; ++number) section.add((head = section.make(Link{number, head})).field(&Link::number), 1);
    return head;
  });
  CHECK(500'500 == ours().run([&](Section &section) {
    long sum = 0;
    for (Ptr<Link> link = head; link; section.free(std::exchange(link, section.load(link).next))) sum += section.load(link).number;
    return sum;
  }));
}

static std::uint64_t round_trips() { return ours().stats().round_trips; }

static void snapshots() {
  Shared<long> number;
  const Ptr<long> pointer(reinterpret_cast<hf_addr>(&*number));
  poke(pointer.addr(), 1);
  const holdfast::Snapshot view = ours().snapshot(5min);
  const auto read_in_all_ways = [&] {
    const auto by_pointer = [&](Section &section) { return section.load(pointer); };
    const auto plainly = [&] { return *number; };
    return view.run(by_pointer) + atomically(plainly, view) + ours().run(by_pointer, holdfast::recent(5min)) + atomically(plainly, holdfast::recent(5min));
  };
  CHECK(read_in_all_ways() == 4);
  poke(pointer.addr(), 2);
  const std::uint64_t before = round_trips();
  CHECK(read_in_all_ways() == 4 && round_trips() == before);
  CHECK(number.copy() == 2);
  THROWS(holdfast::Invalid, atomically([&] { *number = 3; }, view));

  const holdfast::Snapshot brief = ours().snapshot(20ms);
  std::this_thread::sleep_for(30ms);
  THROWS(holdfast::Expired, atomically([&] { return *number; }, brief));
  THROWS(holdfast::Expired, brief.run([](Section &) {}));
  hf_section *section;
  IS(HF_EXPIRED, hf_begin_snapshot(brief.handle(), &section));
  IS(HF_INVALID, hf_begin_snapshot(nullptr, &section));
}

MAIN(CASE(load_and_check), CASE(remove_atlas), CASE(small_loads), CASE(snapshots))
