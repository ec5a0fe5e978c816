// A library whose sections call back into Python, which switches greenlets there.
#include <holdfast.hpp>

using holdfast::Ptr;
using holdfast::Section;

static std::optional<holdfast::Space> space;

extern "C" void attach(const char *file) {
  space.emplace(file);
  space->set_timeout(std::chrono::seconds(120));
}

extern "C" void detach() { space.reset(); }

// Whether both accounts were saved.
extern "C" bool transfer(void (*pause)(), bool has_body) try {
  const Ptr<long> from = space->run([](Section &section) { return section.alloc<long>(HF_PAGE_SIZE); }), to = from + 100;
  const auto body = [=](Section &section) {
    section.store(from, section.load(from) - 10);
    pause();
    section.store(to, section.load(to) + 10);
  };
  if (has_body) {
    space->run(body);
  } else {
    for (int again = true; again;) {
      Section section(*space);
      try {
        body(section);
      } catch (const holdfast::Retry &) {
        continue;
      }
      holdfast::check(hf_finish(section.handle(), HF_OK, &again));
    }
  }
  return space->run_read_only([=](Section &after) { return after.load(from) == -10 && after.load(to) == 10; });
} catch (const holdfast::Error &) {
  return false;
}

// Returns whether a writing section was refused inside a body.
extern "C" bool nest(void (*pause)(), bool) {
  return space->run([=](Section &) {
    pause();
    space->run_read_only([](Section &) {});
    try {
      return space->run([](Section &) { return false; });
    } catch (const holdfast::Invalid &) {
      return true;
    }
  });
}

// Writes a number that is no address all over the stack below its caller.
extern "C" bool scribble(void (*pause)(), bool) {
  volatile char frame[1 << 16];
  for (volatile char &byte : frame) byte = 1;
  pause();
  return frame[0];
}
