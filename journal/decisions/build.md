# A quicker build

`cargo build --release` took 355 s on 32 cores, and 246 s of that was one link: the `holdfast` binary, under fat LTO with one codegen unit.
`make demo` made the same build, with the simulator, the models, the audit and the mutants.

## What changed
- `bench` and `chaos` are a second binary of the same package, `holdfast-tools`. The command `exec`s it, so the process id and the signals are as before.
  A package of its own would have been purer, but everything that builds `-p holdfast-cli` would then have had to name both. The shell's completion no longer knows their flags.
- The workspace's default members are what users run.
- The release profile has thin LTO and 16 units.
- `make demo` has a profile with no LTO and no debug information, and leaves the tools out.

## Thin against fat LTO
BOX, 10 s a run, in turn, on a quiet machine of 32 cores, at `96075481`. Every run verified. Both builds already had the tools apart.

| | build, s | build, CPU s | thousands of sections a second | median | CPU us a section, median |
|---|---|---|---|---|---|
| fat, one unit | 240 | 934 | 41.9, 37.7, 39.8, 40.7, 41.2, 39.0, 39.2 | 39.8 | 381 |
| thin, 16 units | 65 | 1,433 | 37.0, 39.0, 44.6, 42.0, 39.8, 42.9, 41.9 | 41.9 | 374 |

So moving the tools and the default members took the build from 355 s (on another machine) to 240, and thin LTO from 240 to 65. The rates differ by less than their spread.
We had expected to lose the tenth that fat LTO [once gained](winning-back-box.md#fat-lto-with-one-codegen-unit-kept), and to need a second profile for releases.
Our guess is that the job now waits more than it computes. Compare again once the common path is cheap: `CARGO_PROFILE_RELEASE_LTO=fat CARGO_PROFILE_RELEASE_CODEGEN_UNITS=1`.

Thin LTO takes half as much CPU again, so on four cores a release builds no sooner than before. That is why the demo has its own profile. It builds in 120 s on four cores (451 CPU seconds; one run, at `c497e2ff`).

## The inner loop
With nothing to compile, `make quick` took 18 s on three cores of a crowded machine, at `67b018e8`. There, `make demo` in a fresh clone took 283 s in all, and 700 CPU seconds, of which the demo itself runs for 45 s.

## At release 0.2.0
On four quiet cores, `make demo` in a fresh clone built in 139 s, and had verified its run after 188 s. That is one run.

We compared the two profiles again, with `bench/box --seconds 8` and the directories in memory. In turn, fat LTO made 37,800, 47,200 and 52,300 a second, and thin 41,000, 41,200 and 62,800. The warm-ups made 46,500 and 54,700. All verified.
The builds took 311 and 79 s. This cannot show a difference of 3%: in each run of 17 s the virtual cores waited 42 to 103 s for the host's, and the rate followed that wait. So a host that is short of cores can hold BOX near 40,000 with no disk at all.
