#include "parts.hpp"

void add_in_foreign(long *word) { add_inline(word); }
void (*function_of_foreign())(long *) { return add_inline; }
