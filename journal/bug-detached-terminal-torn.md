# detached-terminal-torn: under `setsid`, a restarted copy gets only the rest of what was typed

**Open. Found by** a model fixing [terminal-torn-after-suspend](bug-terminal-torn-after-suspend.md).

**How it shows.** A run's input is a terminal that does not control it. Copy 0 reads the first of three lines, and is killed. Its successor gets two, and the run exits with 0.

**Cause.** Such a run is never the foreground job, so reads pass for the shell's. Yet no job control keeps its copy from reading.

**Tried.** Counting every read. That refused to restart a copy that had read nothing, while its user went on typing commands: the case `others-typing-stops-restart`. Giving such a copy no input has not been tried.

**Test.** The case `detached-terminal-torn`, expected to fail.
