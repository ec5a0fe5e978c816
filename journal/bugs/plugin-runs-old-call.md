---
status: fixed
---
# plugin-runs-old-call: a plugin's new release ran the old one's procedure

**How it showed.** A host replaced its plugin, and the new one's C++ call committed the old price. In C, the second definition kept the first's id, so its calls ran in processes with the old build (`reloaded-procedure`).

**Found by.** A model testing the clients.

**Cause.** GCC has the loader unify a template's static variables, even between plugins that are loaded apart. And a repeated definition was compared only by the address of its code.

**Fix.** Those variables are hidden. A definition also records the build of the library that holds its code, so the second is refused.

**Test.** `nor_do_two_releases_of_a_plugin_in_one_process`.

**Cost.** A new release must define its procedure under a new name, or attach anew.
