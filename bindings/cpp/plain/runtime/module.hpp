// The list of twins in the executable or shared library that this code is linked into.
//
// Each of those may have a copy of the runtime, and a library that is linked with -Bsymbolic-functions calls its own. So what the
// copies must agree on lies in variables with external names, of which the loader keeps one.
#pragma once

#include "../abi.hpp"

#define HIDDEN __attribute__((visibility("hidden")))

// The linker defines these two.
extern HIDDEN const holdfast_plain_pair first_pair[] asm("__start_" HOLDFAST_TWINS_SECTION);
extern HIDDEN const holdfast_plain_pair end_of_pairs[] asm("__stop_" HOLDFAST_TWINS_SECTION);
