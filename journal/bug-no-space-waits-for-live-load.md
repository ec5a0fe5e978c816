# no-space-waits-for-live-load: a true `NoSpace` takes 5 s beside another process's load (open)

**How it showed.** While another process has a load open, each section that finds no room takes 5 s to say so.

**Found by.** A model reading the library's fixes.

**Cause.** A loader that has just died looks like a live one until its fence. The section [waits for that](bug-loads-hold-room.md), since `NoSpace` could otherwise be false. Release 0.2.0 answered at once.

**Test.** The case `no-space-waits-for-live-load`, which is expected to fail.
