/* usage: CLUSTER_FILE */
#include <holdfast.h>
#include <stdio.h>
#include <ucontext.h>

static hf_space *space;
static ucontext_t scheduler, fiber;

static hf_status count(hf_section *section, void *_) { return hf_add(section, HF_SPACE_BASE, 1); }
static hf_status yield(hf_section *section, void *_) { return swapcontext(&fiber, &scheduler), HF_OK; }
static hf_status nest(hf_section *section, void *inner) { return *(hf_status *)inner = hf_run(space, 0, count, 0), HF_OK; }
static void task(void) { hf_run(space, HF_READ_ONLY, yield, 0); }

int main(int argc, char **argv) {
  STORAGE char stack[1 << 20];
  if (hf_attach(argv[1], &space)) return 2;
  getcontext(&fiber);
  fiber.uc_stack = (stack_t){.ss_sp = stack, .ss_size = sizeof stack}, fiber.uc_link = &scheduler;
  makecontext(&fiber, task, 0);
  swapcontext(&scheduler, &fiber);
  hf_status status = hf_run(space, 0, count, 0);
  if (status) puts(hf_last_error());
  hf_status inner = HF_OK;
  if (hf_run(space, HF_READ_ONLY, nest, &inner) || inner != HF_INVALID) return 3;
  swapcontext(&scheduler, &fiber);
  return status != HF_OK;
}
