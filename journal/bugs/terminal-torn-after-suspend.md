---
status: fixed
---
# terminal-torn-after-suspend: after Ctrl-Z, a restarted copy got only the rest of what was typed

**Found by** a model reading the fix of [terminal-input-torn](warning-kills-nodes.md).

**How it showed.** Copy 0 read the first of three lines, the run was suspended and continued, and the copy was killed. Its successor got two lines, and the run exited with 0.

**Cause.** The system says that a terminal was read, but not by whom. Since the shell reads while a run is suspended, all reads then passed for the shell's.

**Fix.** They count as the copy's if the run was in the foreground at the copy's start or end, or was continued between them. The run then fails if the successor reads, and says why.

**Cost.** After Ctrl-Z or `fg`, a restarted copy 0 [may not read its input](others-typing-stops-restart.md), even if only the shell had read.

**Test.** The case `terminal-torn-after-suspend`.
