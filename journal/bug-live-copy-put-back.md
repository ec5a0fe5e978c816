# live-copy-put-back, up-renamed-while-running, restart-repeats-input, stop-at-start-exits-1 (open)

**Found by** a model testing the fixes to `run` and `up`. The causes are from reading. No fix has been tried.

| bug | cause | a likely fix |
|---|---|---|
| A copy of a running `--dir` is put back into that folder, and the next run shows parts of sections. | A folder is known by the inode and birth of its top alone. | Also record a file that each run makes anew. |
| The folder of a running `up` is renamed. A whole copy is then refused, and a live one under the old name may be served. The refusal is new in 0.3.0. | The stop is noted at the old path. | Note it through an open folder. |
| Two runs share an input file, and one restarts its copy 0. The next run reads a line again. | The successor gets the file opened anew, and the run's own offset stays where the first copy died. | Move that offset at the end. |
| A run that is stopped during its start exits with 1. | The stop is reported as a failed start. | Give it the status of any other stop. |

**Tests.** The cases of these names, which are expected to fail.
