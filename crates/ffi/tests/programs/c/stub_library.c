/* The procedure of stub.c. It tells that program's body which build of the library has run it. */
#include <holdfast.h>

typedef hf_status (*body)(hf_section *section, const void *input, void *output, int build);

/* The builds differ in nothing else. For its pointer, this constant lies in a segment that the loader writes to. */
static const struct { const char *name; int build; } version = {"stub", BUILD};

int library_build(void) { return *(const volatile int *)&version.build; }

hf_status library_procedure(hf_section *section, const void *input, size_t input_len, void *output, void *arg) {
  (void)input_len;
  return (*(body *)arg)(section, input, output, library_build());
}
