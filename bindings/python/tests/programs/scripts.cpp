// Fibers that follow scripts, so that a test decides which marks lie where on their shared stack. A script's steps are:
//
//   a digit   begin the section of that name, and a `Using` for it      .     yield
//   h         keep that `Using` on the heap                             e     end both
//   r         note which section `->` would go through                  (..)  take these steps in a new frame
//   [..]      likewise, but that frame returns to another place
#include <ucontext.h>

#include <holdfast.hpp>
#include <map>
#include <vector>

using holdfast::Using;
using Pause = void (*)();

static std::optional<holdfast::Space> space;
static std::map<const void *, char> names;
static std::string reads;

extern "C" void attach(const char *file) { space.emplace(file); }
extern "C" void detach() { space.reset(); }

extern "C" const char *take_reads() {
  static std::string taken;
  taken = std::exchange(reads, "");
  return taken.c_str();
}

static const char *take_steps(const char *step, Pause pause);

// Each instance gives `take_steps` the same frame.
template <char Bracket>
__attribute__((noinline)) static const char *call(const char *step, Pause pause) {
  step = take_steps(step, pause);
  asm volatile("" : : "i"(Bracket));
  return step;
}

// Returns the end of its steps. A `Using` takes one of two places, by its digit's parity, which nothing else writes to.
__attribute__((noinline)) static const char *take_steps(const char *step, Pause pause) {
  alignas(Using) char places[3][1 << 16];
  std::optional<holdfast::Section> section;
  std::unique_ptr<char[]> heap;
  Using *scope = nullptr;
  for (; *step && *step != ')' && *step != ']'; ++step) {
    switch (*step) {
      case '.': pause(); break;
      case '(': step = call<'('>(step + 1, pause); break;
      case '[': step = call<'['>(step + 1, pause); break;
      case 'h': heap = std::make_unique<char[]>(sizeof(Using)); break;
      case 'r': reads += names.emplace(hf_scope_find(), '-').first->second; break;
      case 'e':
        scope->~Using();
        section.reset();
        break;
      default:
        scope = new (heap ? heap.get() : places[1 + *step % 2]) Using(section.emplace(*space));
        names[hf_scope_find()] = *step;
    }
  }
  return step;
}

extern "C" void play(const char *script, Pause pause) { take_steps(script, pause); }

namespace {

// It saves its part of the stack when it yields, as those of libco do.
struct Fiber {
  const char *script;
  ucontext_t context;
  std::vector<char> saved;
};

alignas(16) char stack[1 << 21];
char *in_use;
ucontext_t scheduler;
Fiber *current;

void yield() {
  in_use = static_cast<char *>(__builtin_frame_address(0)) - 256;
  swapcontext(&current->context, &scheduler);
}

void resume(Fiber &fiber, const char *script) {
  if (fiber.saved.empty()) {
    fiber.script = script;
    getcontext(&fiber.context);
    fiber.context.uc_stack = {stack, 0, sizeof stack};
    fiber.context.uc_link = &scheduler;
    makecontext(&fiber.context, [] { play(current->script, yield); }, 0);
  }
  std::copy_backward(fiber.saved.begin(), fiber.saved.end(), std::end(stack));
  current = &fiber;
  swapcontext(&scheduler, &fiber.context);
  fiber.saved.assign(in_use, std::end(stack));
}

}  // namespace

// Each digit of `turns` resumes one script.
extern "C" void play_on_copied_stacks(const char *turns, const char *const *scripts) {
  std::map<char, Fiber> fibers;
  for (; *turns; ++turns) resume(fibers[*turns], scripts[*turns - '0']);
}
