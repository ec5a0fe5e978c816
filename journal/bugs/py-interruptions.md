---
status: fixed
---
# py-interruptions: Python took a signal's handler for a part of the body

**How it showed.** A handler's `space.run` was refused as nested, 30 times of 30. That `Invalid` came out of the interrupted `run`, which had committed in 12 to 17 of them.
And if a handler raised while a body's reads were stale, the section ran again and committed, so a time limit vanished.

**Cause.** Handlers, finalizers, the collector's callbacks and trace functions run on the stack of whatever they interrupt. The package took all that ran below `run` for the body, and every `Exception` for the body's own.

| option | result |
|---|---|
| Never retry after an exception | A body would report "too few" from data that was already out of date. |
| Replace the program's handlers with wrappers, or hold signals back | The library takes none of the program's signals, and a time limit must be able to end a body. Neither covers finalizers. |
| Look the frame's code up among the installed handlers | A time limit usually puts the old handler back before its exception reaches `run`. And a body may call a handler's function itself. |
| Tell such a frame by the arguments that the interpreter gives it | Chosen. A handler and a trace function get the very frame that called them, and a weak reference's callback a dead reference. |

The search runs only when a section is about to be refused or a body has raised. Once the commit has begun, a `holdfast.Error` from other code becomes the cause of an `Unknown`, whatever that code is.

**A body that deleted its data frame.** A handler that begins with `del signum, frame` is known by its last parameter's name. So was `def body(section, frame)` after `del frame`: its error came out although its reads were stale, and a section inside it was let through.
Now the parameter before must be a signal's number, or be deleted too and have such a name as `signum`.

**An exception that another thread injects** leaves no frame, and a retry dropped it. But it begins at an instruction that is no `raise`, and is made with no arguments, while C code gives its errors a message. It is known by that, or by an instruction that cannot fail.
If its class gives it arguments and it arrives as a C function returns, it looks like that function's error. Then it is safe only if it is no `Exception`, which the reference says.

**Tests.** `bindings/python/tests/test_interruptions.py`. One of them raises at each line of `run` in turn.
