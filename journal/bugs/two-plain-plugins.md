---
status: fixed
---
# two-plain-plugins: the second plugin could not reserve the space's addresses (fixed)

**Found by.** A model testing the clients with `dlopen`.

**How it showed.** In a host that does not use Holdfast, the second plugin's `plain::use` threw "cannot reserve 16 TiB (File exists)".

**Cause.** Each plugin has a runtime of its own there, and each mapped the addresses.

**Fix.** `libholdfast.so` maps them, once. A section of one such plugin still cannot call into the other.

**Cost.** None.

**Test.** `plain::library::two_plugins_may_each_have_a_runtime`.
