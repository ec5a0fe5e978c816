// The list of twins in the executable or shared library that this code is linked into.
#pragma once

#include "../abi.hpp"

#define HIDDEN __attribute__((visibility("hidden")))

// The linker defines these two.
extern HIDDEN const holdfast_plain_pair first_pair[] asm("__start_" HOLDFAST_TWINS_SECTION);
extern HIDDEN const holdfast_plain_pair end_of_pairs[] asm("__stop_" HOLDFAST_TWINS_SECTION);
