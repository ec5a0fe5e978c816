// The one plugin that the flags of holdfast-plain name. It loads the pass for whichever compiler has loaded it.
#include <dlfcn.h>

#include <cstdio>
#include <cstdlib>
#include <string>

namespace {

void *load_pass(const char *compiler) {
  Dl_info self;
  dladdr(reinterpret_cast<void *>(load_pass), &self);
  std::string path = self.dli_fname;
  path.insert(path.rfind(".so"), std::string("_") + compiler);
  if (void *const pass = dlopen(path.c_str(), RTLD_NOW)) return pass;
  std::fprintf(stderr, "error: holdfast: there is no pass for this compiler (%s); run `scripts/need %s-pass` and `make install`, with "
               "GXX or CLANGXX naming the compiler\n", dlerror(), compiler);
  std::_Exit(EXIT_FAILURE);
}

// Clang only loads a plugin, which must then register itself. Only GCC has this function.
__attribute__((constructor)) void load_into_clang() {
  if (!dlsym(RTLD_DEFAULT, "plugin_default_version_check")) load_pass("clang");
}

}  // namespace

extern "C" {

int plugin_is_GPL_compatible;

int plugin_init(void *plugin, void *version) {
  return reinterpret_cast<decltype(plugin_init) *>(dlsym(load_pass("gcc"), "plugin_init"))(plugin, version);
}

}  // extern "C"
