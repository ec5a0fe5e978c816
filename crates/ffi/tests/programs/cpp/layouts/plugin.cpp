// With FIELDS, a plugin that opens a root. Without, a host that runs two releases of it, one after the other.
#ifdef FIELDS
#include <holdfast.hpp>

struct Job {
  long FIELDS;
  HOLDFAST_FIELDS(Job, FIELDS);
};

extern "C" bool opens(const char *file) try {
  holdfast::Space(file).run([](holdfast::Section &section) {
    if (!section.root<Job>("job")) section.set_root("job", section.make(Job{}));
  });
  return true;
} catch (const holdfast::Invalid &) {
  return false;
}
#else
#include <dlfcn.h>

#include <cstdio>
#include <initializer_list>

int main(int, char **words) {
  for (const char *path : {"./first.so", "./second.so"}) {
    void *const plugin = dlopen(path, RTLD_NOW | RTLD_LOCAL);
    std::puts(reinterpret_cast<bool (*)(const char *)>(dlsym(plugin, "opens"))(words[1]) ? "opens" : "refused");
  }
}
#endif
