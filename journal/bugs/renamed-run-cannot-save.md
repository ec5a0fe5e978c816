---
status: fixed
---
# renamed-run-cannot-save: a run could not save after its program's folder was renamed

**Found by** a model that tried public reports and outside assumptions on 0.4.0.

**How it showed.** A folder that held both `--dir` and the `holdfast` program was renamed during a run. A space of 80 MiB could not be saved: "no node's worker answers".

**Cause.** Each node started its worker by the path that its program had at the start. And `run` tried only a folder, however often that failed.

**Fix.** A node starts its worker as `/proc/self/exe`, which is also the node's own release if the file has been replaced.
After a failed attempt, `run` waits for the workers to leave, and tries the other kind of backup. It keeps the disks and the last backup until one is whole, as before. The cost is up to 15 s after each failure.

**Tests.** The cases `renamed-run-cannot-save` and `run-falls-back-to-file`.
