# others-typing-stops-restart: under `setsid`, the shell's reads keep a copy from being restarted (open)

**Found by** a model reading the fix of [terminal-input-torn](bug-warning-kills-nodes.md), which made it.

**How it shows.** A run's input is a terminal that does not control it, and its user goes on typing commands there. Copy 0 has read nothing, and is killed. The run fails, and says why.

**Cause.** The system does not say who has read from a terminal, and no job control keeps this copy from reading.

**Tried.** Counting reads only while the run is the foreground job. Then a copy under `su -c` or `setsid` that had read a line was restarted without it, and the run exited with 0, as another model found. A refusal is better, so that was undone.

**Tests.** The case `others-typing-stops-restart` is expected to fail. `terminal-input-torn` shows the wrong answer, and must pass.
