#include <holdfast.hpp>

#ifdef ODD
using Small = char;
using Wide = __float128;
#else
using Small = signed char;
using Wide = long double;
#endif

struct Gauge {
  Wide level;
  Small trend : 4;
  HOLDFAST_FIELDS(Gauge, level, trend);
};

int main(int, char **argv) {
  holdfast::Space(argv[1]).run([](holdfast::Section &section) {
    const auto gauge = section.alloc<Gauge>();
    section.store(gauge, {1.5, -3});
    section.set_root("gauge", gauge);
  });
}
