---
status: fixed
---
# restart-tears-input: a restarted copy got the rest of its input

**Found by** a model that followed public reports of other launchers' bugs.

**How it showed.** A loader was killed once. Its successor began in the middle of a line, and the run exited 0 with orders missing and one invented.

**Cause.** Every start inherited the same open input.

**Fix.** [A file](../../crates/cli/src/run/input.rs) is opened again where it first stood. The first 64 MiB of a pipe are kept and given again; beyond that the bytes are spliced, and a restart is refused. The first MiB is only shown to the copy, with `tee`, so what it does not read is left for a loop around the run.

**Cost.** Up to 64 MiB of memory. A copy that reads over 1 MiB makes the run read up to 2 MiB ahead.

**Bugs of the first fix,** which a model reading it reported. run-eats-later-input: only a pipe's first piece was shown, and later ones were consumed unread. restart-swallows-input: a count of unread bytes underflowed after a restart, and the run hung.

**Tests.** Those of input in `run::copies::`.
