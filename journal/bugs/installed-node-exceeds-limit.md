---
status: fixed
---
# installed-node-exceeds-limit: a node that `cargo install` built took more memory than it counted

**Found by.** A model, which listed the known bugs of `4d75c084`. The manual said so.

**How it showed.** Such a node could take over 100 MiB more than it counted.

**Cause.** `cargo install --git` does not read `.cargo/config.toml`, which [turns off mimalloc's large pages](little-memory-after-full.md). That is an option of its build only.

**Fix.** A build without that file aligns each block of 80 to 512 KiB so far that mimalloc maps it by itself. Other builds are unchanged.

**Test.** None in CI, which would have to build the command twice. The command's allocator was run in a small program, whose six threads each kept 16 blocks of 16 to 616 KiB and replaced them 20,000 times. Its peak was 274 and 280 MiB without the file, 115 with the fix, and 98 and 112 with the file. No whole node was measured.

**Cost.** In such a build, each of those blocks costs its page faults. That program, which does nothing else, took 10 to 11 s on four cores in place of 1.7.
