---
status: fixed
---
# short-timeout-unavailable: a short timeout behind a slow section blamed a healthy home (no longer true)

**How it showed.** With a timeout under 0.4 s, a read that waited behind a slow section [ended as `HF_UNAVAILABLE`](../runs/bugs-interface.md).

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row O9.

**Cause.** A home said that a read was queued only when the read was repeated, after 0.4 s.

**Fix.** None was needed any more. Since [fair waiting](../decisions/fair-waiting.md), a home says so at once.

**Test.** `timeouts::a_read_with_a_short_timeout_behind_a_slow_section_does_not_blame_the_home`, with a timeout of 0.1 s.

**Cost.** None.
