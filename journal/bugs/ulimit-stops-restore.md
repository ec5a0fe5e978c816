---
status: fixed
---
# ulimit-stops-restore: workers crashed under a limit on addresses

**Found by** a model that tried public reports and outside assumptions on 0.4.0.

**How it showed.** Nodes under `ulimit -v` of 1.5 GB could not restore a folder of 64 MiB. Their workers aborted, or started no thread.

**Cause.** glibc reserves 64 MiB of addresses for each of a worker's thirty threads.

**Fix.** The worker keeps glibc to one arena. Its own allocations use mimalloc, so that costs nothing.

**Tests.** The case `ulimit-stops-restore`.
