// `book NAME` stores containers whose keys are no plain numbers.
#include <holdfast/collections.hpp>
#include <holdfast/containers.hpp>

struct Book {
  holdfast::map<std::pair<int, int>, double> miles{{{1, 2}, 3.5}};
  holdfast::map<std::array<long, 2>, int> weights{{{60, 7}, 20}};
  holdfast::unordered_map<holdfast::string, long> billed{{"Acme", 100}};
  holdfast::set<std::pair<holdfast::string, holdfast::vector<int>>> rounds{{"Al", {4, 5}}};
  holdfast::set<float> rates{0.1f};
  std::pair<int, int> best;
  holdfast::Map<std::pair<int, int>, long> tolls = tolls.create();
};

int main(int, char **argv) {
  const holdfast::Space space("holdfast-local/cluster.toml");
  holdfast::plain::use(space);
  holdfast::plain::root_or_create<Book>(argv[1]);
}
