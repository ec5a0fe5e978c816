// Stores one of each standard container, for `holdfast show` to read.
#include <holdfast/containers.hpp>

struct alignas(16) Wide {
  int number;
};

struct Flags {
  unsigned late : 1;
  int offset : 11;
};

struct Stock {
  holdfast::string brief = "Rye", lengthy = "Larchmont Timber and Tile";
  char code[8] = "NY";
  Flags flags{1, -700};
  std::optional<long> some = 5, none;
  std::chrono::seconds wait{30};
  holdfast::vector<short> vector{1, 2, 3};
  holdfast::list<int> list{4, 5};
  holdfast::deque<long> deque;
  holdfast::set<int> set;
  holdfast::map<holdfast::string, double> map{{"b", 0.5}, {"a", 1.5}};
  holdfast::unordered_set<int> hashed{7, 8, 9};
  holdfast::unordered_map<int, Wide> aligned{{1, {2}}};
  holdfast::priority_queue<int> waiting;
};

int main(int, char **argv) {
  const holdfast::Space space(argv[1]);
  holdfast::plain::use(space);
  holdfast::plain::atomically([] {
    Stock *const stock = holdfast::plain::root_or_create<Stock>("stock");
    for (int nth = 0; nth < 100; ++nth) {
      stock->deque.push_back(nth);
      stock->deque.push_front(-1 - nth);
      stock->set.insert(nth * 37 % 100);
    }
    stock->waiting.push(6);
  });
}
