---
status: fixed
---
# depends-on-skips-fields: processes with different declared values shared an executor

**How it showed.** Two processes declared tariffs that differed in a surcharge, and half of their calls committed the other's price. A matrix's shape, a derived vector's field and a set's comparison were missed too (`depends-on-skips-more`).

**Found by.** Models testing the C++ clients and the connectors.

**Cause.** Of any type with a `begin()`, `depends_on` took only the elements.

**Fix.** It takes a standard container's elements and comparisons, and any other class's elements and fields. Aggregates go field by field, so their padding counts with neither compiler, and GCC 12 no longer overlooks an array of pointers.
If a part cannot be seen, the declaration equals no other, and the calls stay in their process. Stopping the build was not chosen, since such programs are right today where their processes agree.

**Test.** The case `whole_values` of `a_lambda_leaves_its_process_only_for_one_that_has_declared_the_same_state`.

**Cost.** Processes that declare an opaque container take turns at a busy line, until they name its contents.
