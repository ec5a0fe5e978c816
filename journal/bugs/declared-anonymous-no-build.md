---
status: fixed
---
# declared-anonymous-no-build: `depends_on` did not compile for a struct with an anonymous struct in it

**How it showed.** "cannot decompose class type", for a program that release 0.2.0 built.

**Found by.** A model testing the unreleased 0.3.0.

**Cause.** A declared struct had come to be taken apart by its fields, and no structured binding takes such a one.

**Fix.** It counts by its bytes, as any class does whose fields cannot be seen.

**Test.** `whole_values`, in `a_lambda_leaves_its_process_only_for_one_that_has_declared_the_same_state`.

**Cost.** With Clang its padding counts too, which at worst keeps two processes from sharing an executor.
