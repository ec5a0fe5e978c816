---
status: fixed
---
# plugin-takes-old-layout: a plugin opened a root with its predecessor's layout

Found by a model testing the clients. A plugin's second release had one more field in a stored struct, and read the first release's data with no error.

**Cause.** A type's JSON is a static variable of a template. GCC makes those unique in the process, even under `RTLD_LOCAL`.

**Fix.** The template has hidden visibility. Each shared library now makes its own JSON, once.

**Test.** `a_plugin_has_its_own_layouts`.
