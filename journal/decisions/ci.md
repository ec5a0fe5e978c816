# CI: build once, then run everything side by side

**The problem.** `.ci/run` took 35 to 43 minutes on 32 cores. It ran its phases and its 52 test programs one after another, and built the library nine times, some of them inside tests.
The tests of one program shared a process, the ports, the ports' book and a disk, and some failed now and then [for that reason](../runs/staging-under-load.md).

**The choice.** `scripts/test` starts all builds at once, and then runs the tests with cargo-nextest, each in namespaces of its own, on cores that are divided by the kind of test.
