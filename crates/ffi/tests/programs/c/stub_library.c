/* The procedure of stub.c. It tells that program's body which build of the library has run it. */
#include <holdfast.h>

typedef hf_status (*body)(hf_section *section, const void *input, void *output, int build);

int library_build(void) { return BUILD; }

hf_status library_procedure(hf_section *section, const void *input, size_t input_len, void *output, void *arg) {
  (void)input_len;
  return (*(body *)arg)(section, input, output, BUILD);
}
