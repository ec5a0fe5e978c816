// Maps whose keys `holdfast show` does not print as a user would type them.
#include <holdfast/containers.hpp>

struct Keys {
  holdfast::map<double, int> real{{1, 5}};
  holdfast::map<holdfast::string, int> lengthy{{holdfast::string(101, 'x'), 5}};
  holdfast::map<holdfast::string, int> marked{{"a", 4}, {"a].b", 5}, {"a[0]", 5}};
  holdfast::set<holdfast::string> latin{"caf\xe9"};
};

int main(int, char **argv) {
  const holdfast::Space space(argv[1]);
  holdfast::plain::use(space);
  holdfast::plain::root_or_create<Keys>("keys");
}
