// The sections of rewrite.c, through the C++ interface and its typed pointers. `bench/box --language c++` builds and runs it.
#include "rewrite.h"

#include <holdfast.hpp>
#include <optional>

static std::optional<holdfast::Space> space;

hf_space *attach(const char *cluster_file) { return space.emplace(cluster_file).handle(); }

void commit_picks(worker *w) {
  space->run([w](holdfast::Section &section) {
    w->tries++;
    if (w->prefetches) section.prefetch(w->picks, w->count);
    for (std::size_t nth = 0; nth < w->count; ++nth) {
      const holdfast::Ptr<record> pointer(w->picks[nth].addr);
      record changed = section.load(pointer);
      credit(w, nth, &changed);
      section.store(pointer, changed);
    }
  });
}

void detach() { space.reset(); }
