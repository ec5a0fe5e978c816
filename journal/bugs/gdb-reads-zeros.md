---
status: fixed
---
# gdb-reads-zeros: gdb computed with zeros in place of far memory

Found by a model reading the guides. With plain pointers, `print numbers[1000000] + 1` gave 1, whatever was stored there.

**Cause.** gdb has no hook for its reads, so the script writes pages into the reserved addresses beforehand. The rest of those read as zeros.

**Fix.** The script declares the rest as write-only regions, so that gdb's read fails. It replaces `print` by a command that then fetches the page and tries again, unless the expression may have side effects.
All pages are closed when the program goes on, so a breakpoint's condition fails too, and does not see an old state.

**Cost.** Other commands fail on a far object until it, or a pointer to it, has been printed. `print` has no colours.

**Test.** `gdb_follows_plain_pointers`.
