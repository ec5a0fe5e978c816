# Sending a lambda

UPC++ sends a lambda with one call, and leaves it to the programmer that the closure means the same over there. We wanted the one call, and no wrong answer from a careless capture.

## A name
`typeid` and `__PRETTY_FUNCTION__` give two lambdas the same name if they sit in `static` functions of the same name in two files, and the first is gone with `-fno-rtti`.
A function's address can be shared, since linkers fold identical code. So each type of lambda has a static variable, and its name is that variable's offset in its executable or library.
The library adds the build id. The variables list themselves as the program starts, and `Space` defines them all, so a process can execute a call that it has never made.

## Captures
`[&]` is trivially copyable, so the usual trait lets it through. Two others tell more, in GCC 12 and Clang alike, as far as this shows:

| the closure holds | standard layout | a constant can be `bit_cast` to it |
|---|---|---|
| numbers, `holdfast::Ptr` | yes | yes |
| a reference | no | no |
| a pointer, or a union such as `std::optional` | yes | no |
| a class with no `constexpr` constructor | yes | not in GCC |
| a bit-field | yes | not in Clang |
| an array of pointers | yes | wrongly yes in GCC, so [only C structs are proved there](../runs/bugs-review-2.md#the-interfaces-with-calls-a-second-reading), field by field |

Refusing all that fails the second test would refuse good programs, and plain pointers into the space. So only a closure that fails both does not compile. One that fails only the second is
searched when it is sent, as a conservative collector would: if any eight bytes are a mapped address outside the space, the call stays in its caller. A result is searched in the same way.
Checking each load in the executor instead would not do: a forked sibling has the same addresses, with other contents.

## Exceptions
Carrying `what()` would lose the type, so that a `catch` would work until the line got busy. Instead the executor declines the call, and it throws in its caller. The price is that of a plain section on
a busy line. Beside 64 threads that made 9,000 calls a second, one thread that always threw made 13 a second, and left the others 1,150. Once calls and sections took turns by age, it made 26 and left them
2,900 of some 11,000. Sixteen such threads left them 1,150 to 1,200 either way, and no call of theirs took over 90 ms. Running the body again on a snapshot, with its writes kept private, would disturb nobody. That needs a kind of try that we do not have.

## Plain pointers
The runtime ran its own loop of tries, and a call's loop is the library's. So a block now also runs single tries that are lent to it. In the caller, the undo log of the last try waits until the call has
ended, since a try that looked good may meet the busy line as it commits. In an executor the log is always undone, and a run that wrote to older memory is declined. So `plain::call` means what `atomically` does,
but for reads of global variables. We could decline those too, but a global pointer to the shared data is common, and each such program would silently lose its speed.

The median run in an executor, from the procedure's entry to its return, on a busy machine:

| accesses | `holdfast::Ptr` | plain pointers |
|---|---|---|
| 2 | 0.5 µs | 0.8 µs |
| 100 | 3.1 µs | 3.5 µs |
