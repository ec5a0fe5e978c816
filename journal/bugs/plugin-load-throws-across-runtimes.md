---
status: fixed
---
# plugin-load-throws-across-runtimes: `dlopen` aborted beside a second C++ runtime (fixed)

**Found by.** A model testing the C++ clients. Release 0.2.0 did not have it.

**How it showed.** Loading a plugin that uses `Ptr` aborted, if the host or another plugin was linked with `-static-libstdc++ -static-libgcc`. With only the first option, `std::uncaught_exceptions()` stayed wrong.

**Cause.** To learn [which classes derive from which](flexible-array-lost.md), one module threw a pointer and another caught it.

**Fix.** A class enters the list with its pointer's `type_info`. The base's module throws that with its own runtime, so no exception leaves a module.

**Cost.** With `-fno-rtti`, one more throw for each class as its module starts.

**Test.** `cpp::a_plugin_and_its_host_follow_pointers_through_the_same_section`.
