#include <cstdio>
#include <cstring>
#include <holdfast/collections.hpp>

struct Parcel {
  double kilos;
  unsigned is_paid : 1;
  unsigned depot : 15;
};
using Parcels = holdfast::Map<long, Parcel>;

int main(int, char **argv) {
  const holdfast::Space space(argv[1]);
  const int wrong = space.run([&](holdfast::Section &section) {
    if (!section.root<Parcels>("parcels")) {
      const auto made = section.alloc<Parcels>();
      section.store(made, Parcels::create(section, 100));
      section.set_root("parcels", made);
    }
    const Parcels parcels = section.load(section.root<Parcels>("parcels"));
    int wrong = 0;
    for (long id = 0; id < 100; ++id) {
      if (!std::strcmp(argv[2], "fill")) parcels.insert(section, id, Parcel{1, 1, 77});
      const Parcel parcel = parcels.get(section, id).value();
      wrong += !parcel.is_paid || parcel.depot != 77;
    }
    return wrong;
  });
  std::printf("%d\n", wrong);
}
