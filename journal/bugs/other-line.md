---
status: fixed
---
# other-line: the other start line served an empty space

**How it showed.** A cluster ran with `holdfast node --id N --dir D`, and was started again without `--id`, or the other way round. It came up `HEALTHY` and empty, beside its own data.

**Found by.** The review of `b30b8ef7`, as the case `other-line`.

**Cause.** With `--id` the data is in `D`, and without it in `D/nodeN`. The other place was made if it was missing, and passed for an empty disk. The help showed both lines with one `--dir`.

**Fix.** A node whose directory is not yet its own looks for its identity in `nodeN` below it, and above it if it is called `nodeN`. If that is there, it refuses before it creates anything, and prints the right line. The examples now agree with the systemd unit. The [marker](all-empty.md) would keep them from founding anyway.

**Test.** `the_line_with_an_id_and_the_one_without_do_not_miss_each_others_data`, in `crates/cli/tests/commands/founding.rs`.

**Cost.** One more refusal.
