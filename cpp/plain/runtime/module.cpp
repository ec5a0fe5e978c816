// Linked into each executable and shared library that has twins, to tell the runtime of them.
#include "../abi.hpp"

#define HIDDEN __attribute__((visibility("hidden")))

// The linker defines these two.
extern HIDDEN const holdfast_plain_pair first_pair[] asm("__start_" HOLDFAST_TWINS_SECTION);
extern HIDDEN const holdfast_plain_pair end_of_pairs[] asm("__stop_" HOLDFAST_TWINS_SECTION);

// The lowest priority that a program may use, since its own constructors may run sections.
HIDDEN __attribute__((constructor(101))) void register_module() asm(HOLDFAST_MODULE_SYMBOL);
void register_module() { holdfast_plain_register(first_pair, end_of_pairs); }
