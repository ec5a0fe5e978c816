---
status: fixed
---
# moved-fiber-uses-old-thread: `->` went through a section of the fiber's last thread (fixed)

**Found by.** A model testing the C++ clients. In release 0.2.0 it took a race.

**How it showed.** A fiber ran one section, moved to another thread, and ran a second, each with a `Using`. The second commit returned and had saved nothing: its writes had gone into a section of the first thread. It took Clang and `-fvisibility=hidden`.

**Cause.** `->` read a `thread_local` of the header, inline. A compiler takes a function to stay on one thread, and may keep that variable's address across the switch.

**Fix.** The variable is gone, and each access asks the library. The headers' other one, which `Space::call` sets, is now used only in functions that are not inlined.

**Cost.** About 3 ns for each access through a `Ptr`: a read-only `->` took 8.0 to 8.7 ns of CPU, against 4.5 to 6.3. That is three runs in turn on a crowded machine, with a debug build of the new library and a release build of the old.

**Test.** `cpp::each_fiber_follows_pointers_through_its_own_section`, in its case `a_fiber_may_change_threads_between_its_sections`. None covers `Space::call`.
