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

// Its frame is larger than those of a callback, and it writes to none of that.
__attribute__((noinline)) static void credit_from_below(Ptr<long> account) {
  char unused[1 << 18];
  asm volatile("" : : "r"(unused));
  *account += 10;
}

// Whether both accounts were saved.
__attribute__((always_inline)) inline bool move_ten(void (*pause)(), bool has_body, bool goes_deep) try {
  const Ptr<long> from = space->run([](Section &section) { return section.alloc<long>(HF_PAGE_SIZE); }), to = from + 100;
  const auto body = [=](Section &) {
    *from -= 10;
    pause();
    if (goes_deep) credit_from_below(to);
    else *to += 10;
  };
  if (has_body) {
    space->run(body);
  } else {
    for (int again = true; again;) {
      Section section(*space);
      const holdfast::Using scope(section);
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

template <std::size_t Unused>
__attribute__((always_inline)) inline bool move_ten_beside(void (*pause)(), bool has_body, bool goes_deep) {
  char unused[Unused];
  asm volatile("" : : "r"(unused));
  const bool is_saved = move_ten(pause, has_body, goes_deep);
  asm volatile("" : : "r"(unused));
  return is_saved;
}

// All are called from one place, so their frames differ only in size.
extern "C" bool transfer(void (*pause)(), bool has_body, bool goes_deep) { return move_ten_beside<1>(pause, has_body, goes_deep); }
extern "C" bool wide_transfer(void (*pause)(), bool has_body, bool goes_deep) { return move_ten_beside<1 << 15>(pause, has_body, goes_deep); }
extern "C" bool wider_transfer(void (*pause)(), bool has_body, bool goes_deep) { return move_ten_beside<1 << 16>(pause, has_body, goes_deep); }

// Returns whether a writing section was refused inside a body.
extern "C" bool nest(void (*pause)(), bool, bool) {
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
extern "C" bool scribble(void (*pause)(), bool, bool) {
  volatile char frame[1 << 16];
  for (volatile char &byte : frame) byte = 1;
  pause();
  return frame[0];
}
