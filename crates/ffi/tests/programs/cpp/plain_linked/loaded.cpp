// For dlopen.
#include <holdfast/plain.hpp>

extern "C" void add_in_loaded(long *word) {
  holdfast::plain::atomically([=] { ++*word; });
}
