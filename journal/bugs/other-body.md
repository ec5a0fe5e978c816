---
status: fixed
---
# other-body: a call ran other code than its caller's

**How it showed.** Half of all calls returned `HF_OK` having run another process's code: another function under the same name, another version of a library that the function calls, or another script's callback.

**Found by.** The review of `b30b8ef7`, as the case `other-body`.

**Cause.** A procedure's id had its name and the builds of the executable and of the one library that held it. It did not say which function it was. Code in no module counted as the executable's.

**Fix.** The id has the function's place, and the builds of all loaded modules in the loader's order, but for the kernel's own. Code in no module gets a random id. In Rust, a function pointer counts as its function, and a boxed closure gets a random id. The search behind an executable's stubs is gone, since all libraries now count. Code that is reached only through the process's variables is in [procedure-reads-globals](procedure-reads-globals.md).

**Test.** `nor_do_two_functions_under_one_name`, `nor_do_two_pieces_of_code_that_were_made_at_run_time`, `nor_do_processes_whose_procedure_calls_into_two_builds_of_a_library` and `two_bodies_under_one_name_never_run_each_others_calls`.

**Cost.** Machines that differ in any library, be it the C library, no longer share an executor. They take turns at a busy line, as two builds always did.
