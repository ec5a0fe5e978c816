---
status: fixed
---
# guide-solver-ignores-run: `holdfast run` saved an empty space for the guide's solver

**Found by.** A model that used 0.4.0 from its documents alone.

**How it showed.** `holdfast run --dir state -- ./solver`, with the solver of the porting guide, said that it had saved the space, and exited with 0. That space was empty: the solver had used the cluster that `holdfast up` had started earlier.

**Cause.** Every program in the guides names `holdfast-local/program.toml`, and none read `HOLDFAST_CLUSTER`.

**Fix.** The solver takes that variable. And in every language, a copy of a run that attaches by a path which begins with `holdfast-local/` is refused, and told what to use. So the other guides' programs fail the run.

| option not taken | why not |
|---|---|
| The variable overrides the file that a program names. | A program that copies from one cluster to another would get the same one twice. |
| `run` fails if no copy has attached. | Scripts and commands that only look at the folder would fail too. |

**Cost.** A copy that uses `up`'s cluster on purpose must give the absolute path.

**Test.** `under_holdfast_run_the_solver_uses_the_runs_cluster_or_is_refused`, in [port.rs](../../crates/ffi/tests/suite/port.rs).
