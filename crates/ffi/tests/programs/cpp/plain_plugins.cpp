// With HOST, a program that opens two copies of the plugin below. It does not use Holdfast, so each has a runtime of its own.
#ifdef HOST
#include <dlfcn.h>

#include <cstdio>
#include <initializer_list>

int main(int, char **words) {
  for (const char *const plugin : {"./first.so", "./second.so"}) {
    std::printf("%ld ", reinterpret_cast<long (*)(const char *)>(dlsym(dlopen(plugin, RTLD_NOW), "count_one"))(words[1]));
  }
}
#else
#include <holdfast/plain.hpp>

extern "C" long count_one(const char *cluster_file) {
  const holdfast::Space space(cluster_file);
  holdfast::plain::use(space);
  return holdfast::plain::atomically([] { return ++*holdfast::plain::root_or_create<long>("count"); });
}
#endif
