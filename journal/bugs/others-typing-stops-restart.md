---
status: fixed
---
# others-typing-stops-restart: under `setsid`, the shell's reads kept a copy from being restarted

**Found by** a model reading the fix of [terminal-input-torn](warning-kills-nodes.md), which made it.

**How it showed.** A run's input was a terminal that did not control it, and its user went on typing commands there. Copy 0 had read nothing, and was killed. The run failed. So it did after Ctrl-Z and `fg`.

**Cause.** The system does not say who has read from a terminal, and no job control keeps this copy from reading.

**Tried.** Counting reads only while the run is the foreground job. Then a copy under `su -c` or `setsid` that had read a line was restarted without it, and the run exited with 0, as another model found. That was undone.

**Fix.** It does not matter who has read, unless the successor reads. So the successor gets a terminal of its own, on which any read is its own. The kernel kills the copy's process group before a read of it returns. At first it always had a line waiting: see [trap-types-enter](trap-types-enter.md). The run then fails, and says why.

**Cost.** A copy that did read runs again as far as its first read, before the run fails. A child that has left the copy's process group gets one empty line there.

**Tests.** The case `others-typing-stops-restart`. `terminal-input-torn` and `terminal-torn-after-suspend` check that no successor gets past its read.
