// Stores both kinds of float that have 16 bytes. If they are there already, it records their layout, and prints them.
#include <holdfast.hpp>
#include <iostream>

struct Wide {
  __float128 quad;
  long double extended;
  long id;
  HOLDFAST_FIELDS(Wide, quad, extended, id);
};

int main() {
  holdfast::Space space("holdfast-local/cluster.toml");
  space.set_timeout(std::chrono::seconds(120));
  const Wide wide = space.run([](holdfast::Section &section) {
    if (!section.root<Wide>("wide")) section.set_root("wide", section.make(Wide{1.5, 2.5, 0}));
    section.record_layout<Wide>("wide");
    return section.load(section.root<Wide>("wide"));
  });
  std::cout << static_cast<double>(wide.quad) << ' ' << wide.extended;
}
