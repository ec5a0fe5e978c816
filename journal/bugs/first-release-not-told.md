---
status: open
kind: crashes
summary: A program of 0.1.0 is not told why the nodes hang up, and reports that the root did not answer.
workaround: Rebuild it with this release.
tests: [`first-release-not-told`](../../testing/cases/cases/first-release-not-told.py)
---
# first-release-not-told: a program of 0.1.0 reports that the root did not answer (open)

**Found by** the model that gave [keys their roles](../decisions/keys.md).

**Cause.** Release 0.1.0 shows raw public keys, and later ones certificates. So the handshake fails before either end can name its version.

**Why it is open.** Nodes would have to keep the old handshake, only to refuse it. That was not built.

**Test.** The case `first-release-not-told`. It is expected to fail.
