---
status: open
kind: wrong
summary: In a plain section, an exception can take over a container of raw pointers that was filled before the `throw`. If they lead to blocks that the section has allocated in the space, or to outer memory that reverts on request, they dangle.
workaround: Throw copies or ids, or copy the container into the exception.
tests: [`an_exception_takes_no_earlier_list_of_pointers_to_what_is_undone`](../../crates/ffi/tests/suite/containers.rs)
---
# thrown-list-dangles: an exception's container has pointers into what is undone

**Found by.** A model, by reading, while it fixed [throw-reverts-variables](throw-reverts-variables.md). The test shows it.

**Cause.** The runtime knows an exception's pointers by their typed stores, and notes those only while the try has a live exception. A container that is moved into the exception brings a buffer that was written earlier.

| option | result |
|---|---|
| Note typed pointers while an exception is made or handled. | Built. It finds the exception's own fields, and containers that are copied into it. |
| Note them always. | Reasoned. Each local store of a pointer would leave the quick way, and a section's searches make many. |
| Take each word of the exception's blocks for a pointer. | Reasoned. A buffer's unused end has stale addresses, often of this very section's earlier tries, so right programs would be refused at random. |
