// Maps and sets whose comparison or hash has other code than when they were stored. Types that differ only in that stand for two builds.
#include "common.hpp"

enum Code { stored, swapped, coarser, other_ties };

template <Code code>
struct Lane {
  int from, to;
  bool operator<(const Lane &other) const {
    if (code == swapped) return std::tie(to, from) < std::tie(other.to, other.from);
    if (code == coarser || from != other.from) return from < other.from;
    return code == other_ties ? to > other.to : to < other.to;
  }
  bool operator==(const Lane &other) const { return from == other.from && to == other.to; }
};

template <Code code>
struct std::hash<Lane<code>> {
  std::size_t operator()(const Lane<code> &lane) const noexcept { return code == stored ? lane.from * 31 + lane.to : lane.from + lane.to * 1009; }
};

template <Code code>
struct Tariff {
  holdfast::map<Lane<code>, long> ordered;
  holdfast::multiset<Lane<code>> repeated;
  holdfast::unordered_map<Lane<code>, long> hashed;
};

template <Code code, class Use>
static bool refuses(const Shared<Tariff<stored>> &tariff, Use use) {
  Tariff<code> *volatile edited = reinterpret_cast<Tariff<code> *>(&*tariff);
  return is_refused("comparison or hash", [&] { use(*edited); });
}

// Each `from` has more keys than a sample of neighbours.
static void fill(const Shared<Tariff<stored>> &tariff) {
  plain::load([&] {
    for (int from = 0; from < 6; ++from) {
      for (int to = 0; to < 50; ++to) {
        tariff->ordered[{from, to}] = tariff->hashed[{from, to}] = to;
        tariff->repeated.insert({{from, to}, {from, to}});
      }
    }
  });
}

static void an_edited_comparison_or_hash_is_refused() {
  const Shared<Tariff<stored>> tariff;
  fill(tariff);
#define ON_EACH_MAP(...)                                                           \
  CHECK(refuses<swapped>(tariff, [](auto &it) { auto &map = it.ordered; __VA_ARGS__; })); \
  CHECK(refuses<swapped>(tariff, [](auto &it) { auto &map = it.hashed; __VA_ARGS__; }))
  ON_EACH_MAP(map.count({1, 2}));
  ON_EACH_MAP(std::as_const(map).find({1, 2}));
  ON_EACH_MAP(map.at({1, 2}));
  ON_EACH_MAP(map[{1, 2}] = 3);
  ON_EACH_MAP(map.insert({{1, 2}, 3}));
  ON_EACH_MAP(map.insert(std::make_pair(Lane<swapped>{1, 2}, 3)));
  using Row = std::pair<Lane<swapped>, long>;
  ON_EACH_MAP(Row row{}; map.insert(row));
  ON_EACH_MAP(const Row row{}; map.insert(row));
  ON_EACH_MAP(Row row{}; map.insert(map.end(), row));
  ON_EACH_MAP(const Row row{}; map.insert(map.end(), row));
  ON_EACH_MAP(map.insert(map.end(), Row{}));
  ON_EACH_MAP(Row rows[2]{}; map.insert(rows, rows + 2));
  ON_EACH_MAP(Row rows[2]{}; std::copy(rows, rows + 2, std::inserter(map, map.end())));
  ON_EACH_MAP(map.insert({Row{}, Row{}, Row{}}));
  ON_EACH_MAP(map.emplace_hint(map.end(), Row{}));
  ON_EACH_MAP(std::decay_t<decltype(map)> none; map.merge(none));
  ON_EACH_MAP(map.insert(decltype(map.extract(map.begin()))()));
  ON_EACH_MAP(map.emplace(Lane<swapped>{1, 2}, 3));
  ON_EACH_MAP(map.try_emplace({1, 2}, 3));
  ON_EACH_MAP(map.insert_or_assign({1, 2}, 3));
  ON_EACH_MAP(map.erase({1, 2}));
  CHECK(refuses<swapped>(tariff, [](auto &it) { it.repeated.lower_bound({1, 2}); }));
  CHECK(refuses<coarser>(tariff, [](auto &it) { it.ordered.find({1, 2}); }));
  CHECK(refuses<other_ties>(tariff, [](auto &it) { it.repeated.equal_range({1, 2}); }));
}

static void an_unchanged_one_finds_every_key() {
  const Shared<Tariff<stored>> tariff;
  fill(tariff);
  CHECK(!refuses<coarser>(tariff, [](auto &it) { CHECK(it.repeated.count({1, 2}) == 100); }));
  restarted([&] {
    Lane<stored> lane{1, 2};
    const auto use = [&](auto &map) {
      CHECK(map.find(lane)->second == 2 && map.at(std::as_const(lane)) == 2 && std::as_const(map).at(Lane<stored>(lane)) == 2);
      CHECK(!map.try_emplace(lane, 9).second && map.try_emplace(map.end(), lane, 9)->second == 2 && !map.insert_or_assign(lane, 2).second);
      CHECK(map.try_emplace(map.end(), {1, 2}, 9)->second == 2 && map.insert_or_assign(map.cend(), Lane<stored>(lane), 2)->second == 2);
      CHECK(map.insert(map.extract(lane)).inserted && map.size() == 300);
      map.erase(map.find(lane));
    };
    use(tariff->ordered), use(tariff->hashed);
    CHECK(tariff->repeated.count(lane) == 2);
  });
}

MAIN(CASE(an_edited_comparison_or_hash_is_refused), CASE(an_unchanged_one_finds_every_key))
