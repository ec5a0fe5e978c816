// A host that loads two releases of one plugin in turn. With -DPRICE this is such a release.
#include <dlfcn.h>

#ifdef IS_PLAIN
#include <holdfast/plain.hpp>
#endif

#include "../check.hpp"

#if defined(PRICE) && defined(HAS_LAMBDA)
struct Tariff {
  static long ask(const holdfast::Space &attached) {
#ifdef IS_PLAIN
    holdfast::plain::use(attached);
    return holdfast::plain::call(nullptr, [] { return PRICE; });
#else
    return attached.call(0, [](holdfast::Section &) { return PRICE; });
#endif
  }
};
extern "C" long price(const char *file) { return Tariff::ask(holdfast::Space(file)); }
#elif defined(PRICE)
extern "C" hf_status price(hf_section *, const void *, size_t, void *output, void *) { return *static_cast<long *>(output) = PRICE, HF_OK; }
#else
// Calls `use` with each release's function and price.
template <class Use>
static void with_each(const std::string &name, Use use) {
  for (const long price : {10, 12}) {
    void *const plugin = dlopen(("./" + name + std::to_string(price) + ".so").c_str(), RTLD_NOW | RTLD_LOCAL);
    CHECK(plugin);
    use(dlsym(plugin, "price"), price);
    dlclose(plugin);
  }
}

static void each_runs_its_own_lambda() {
  with_each("lambda", [](void *function, long price) { CHECK(reinterpret_cast<long (*)(const char *)>(function)(cluster_file) == price); });
}

static void the_second_cannot_take_over_the_firsts_definition() {
  with_each("procedure", [](void *function, long price) {
    IS(price == 10 ? HF_OK : HF_INVALID, hf_define_shared(space, "price", reinterpret_cast<hf_procedure>(function), sizeof price, nullptr, nullptr, 0));
  });
}

MAIN(CASE(each_runs_its_own_lambda), CASE(the_second_cannot_take_over_the_firsts_definition))
#endif
