---
status: open
kind: crashes
summary: Under Linux's legacy address layout, a `holdfast::` container that is filled before `plain::use` ends the program.
workaround: Call `plain::use` first.
tests: [`container-before-use`](../../testing/cases/cases/container-before-use.py)
---
# container-before-use: too many addresses count as the space before `use` (open)

**Found by.** A model, in its check of C++ and Python at release 0.4.0.

**How it shows.** Under Linux's legacy address layout, a `holdfast::` container that is filled before `plain::use` ends the program.

**Cause.** Until `plain::use`, the runtime counts 16 TiB of addresses as the space.

**Why it is open.** No fix has been tried yet. One to try: count only the addresses that are reserved.
