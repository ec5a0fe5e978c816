# Packing a release

Installing needed a checkout and a Rust toolchain on every machine.

- **One staged tree.** `make install` with `DESTDIR` makes it, and both the package and the tarball come from it. `cargo deb` would have needed a second list of files, and knows nothing of the compiler passes.
- **The package restarts nothing.** Debian's habit is to restart a service on upgrade. Run on all machines at once, that would stop the job.
- **The tarball moves.** Its pkg-config files name `${pcfiledir}`.
- **CI packs the debug build,** with the same script. A release build would add minutes. `dpkg` installs into a temporary root, with the maintainer scripts, so the test changes nothing on its machine. No systemd runs there.
- **`cargo deny` is not in CI.** Its advisories need the network, and building it takes minutes. Against the advisories of 1 January 2027 it passes, with the two exceptions that `raft` brings.

The guides went from 14,500 words to 8,600. Three of them had each explained sections and calls, which one page of concepts now does. Reference detail moved, mostly word for word, beside the bindings.
