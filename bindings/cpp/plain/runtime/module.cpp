// Linked into each executable and shared library that has twins, to tell the runtime of them.
#include "module.hpp"

// The lowest priority that a program may use, since its own constructors may run sections.
HIDDEN __attribute__((constructor(101))) void register_module() asm(HOLDFAST_MODULE_SYMBOL);
void register_module() { holdfast_plain_register(first_pair, end_of_pairs); }
