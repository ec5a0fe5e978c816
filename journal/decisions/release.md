# Packing a release

Installing needed a checkout and a Rust toolchain on every machine.

- **One staged tree.** `make install` with `DESTDIR` makes it, and both the package and the tarball come from it. `cargo deb` would have needed a second list of files, and knows nothing of the compiler passes.
- **The package restarts nothing.** Debian's habit is to restart a service on upgrade. Run on all machines at once, that would stop the job.
- **The tarball moves.** Its pkg-config files name `${pcfiledir}`.
- **CI packs the debug build,** with the same script. A release build would add minutes. `dpkg` installs into a temporary root, with the maintainer scripts, so the test changes nothing on its machine. No systemd runs there.
- **CI runs `cargo deny` without its advisories,** which need the internet. Building the tool takes minutes, so `scripts/need` takes conda-forge's build where it finds `micromamba`: 27 s on a busy machine. Against the advisories of 1 January 2027 it passes, with the two exceptions that `raft` brings.

## The rehearsal
On 2027-01-08 `scripts/release` ran whole for the first time, on a branch that was then deleted. It took 134 s on a busy machine, nearly all to build the golden tests, and needed no change.
The tests of golden bytes, stored samples, upgrades and Slurm passed after it, as did `packaging/check`. All three files had the new version.

## Under systemd
The unit had only been read. So the package was installed in a Debian 12 guest with systemd 252, under QEMU's emulation, once and by a script that is not kept. It had three nodes. All of this held:

- 0.1.0 ran the main job under its own unit. After the changelog's steps the package's nodes were healthy on those directories, and the job verified.
- `systemd-analyze verify` was silent. A node had the user `holdfast`, no capability, `/dev/kmsg` as its input, and a weight of 1000 in the root slice.
- A killed node came back, and so did one whose directory was deleted. All started after a reboot.
- Installing the package again restarted nothing. `holdfast restart` then ran the new file under the same process ids.
- Two rotations reached the running nodes: one with `install`, and one with `grant --out` onto the installed file, which kept its group and mode.
- Removing the package stopped the nodes, and left their data.

We had expected the links of `systemctl enable` to need renewing, since they lead to the old unit's deleted file. systemd goes by their names.

## Programs of 0.1.0
Every program in that release's README and its guides to C, C++ and Rust was built unchanged against this one, and printed what its guide says. Its queue example and its freight solver compile.

## The guides
The guides went from 14,500 words to 8,600. Three of them had each explained sections and calls, which one page of concepts now does. Reference detail moved, mostly word for word, beside the bindings.
