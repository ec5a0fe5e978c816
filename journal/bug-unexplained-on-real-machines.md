# unexplained-on-real-machines: single sections of just over 2 s in large runs (open)

**How it showed.** Earlier versions had sections of 2.09 to 2.30 s on FLEET, THOUSAND, RACK and BOX, each once, and none at a failover. See [the known misses](../KNOWN_ISSUES.md#other-known-misses).

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row T19.

**Cause.** Not known. All were at or near full load, so they may be [overload](bug-overload.md). Those on contended data may have been [overtaken in line](bug-overtaken-in-line.md), which is fixed. Neither is shown.

**Why it is open.** The runs kept no record of their slow sections' steps, and they need machines that a single one cannot stand in for. They have not been repeated. `HOLDFAST_LOG_SLOW_MS=2000` would tell where such a section waits.

**Test.** None, since there is no cause to stage.
