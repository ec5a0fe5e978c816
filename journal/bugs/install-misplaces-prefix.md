---
status: fixed
---
# install-misplaces-prefix, cmake-misses-merged-usr, package-makes-no-user (fixed)

**Found by** a model testing the installed packages.

| how it showed | cause | fix |
|---|---|---|
| Under `sh`, the guides' `make install PREFIX=~/.local` installed into `bindings/cpp/~/.local`, and exited 0. A relative prefix, or one with a space, went astray too. | That shell leaves the tilde to make, whose `abspath` starts from its own folder, and splits at spaces. | make expands the tilde, and refuses the other two. |
| With `/bin` first in `PATH`, CMake looked for the package's headers in `/include`. | It found the package through the link `/lib`. | The link is resolved first. |
| The Debian package made no user `holdfast` if that group existed. | `useradd --user-group` then exits as if the user existed. | The group is made first, and by itself. |

**Tests.** The cases of these names.
