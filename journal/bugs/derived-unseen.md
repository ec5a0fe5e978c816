---
status: fixed
---
# derived-unseen: `->` missed a derived class that lists its fields (fixed)

**Found by.** A model testing the fix of [flexible-array-lost](flexible-array-lost.md).

**How it showed.** A cast from a base behind `->` read the mirror's filler, and the section committed it. The derived class was a template, or lay in a plugin whose host had no `-rdynamic`.

**Cause.** A class enters the list of known classes when a member function is compiled, and a template's is compiled only if something calls it. And the list's head was a variable of the headers, of which such a plugin has its own.

**Fix.** `HOLDFAST_FIELDS` adds a function that is always compiled. The head lies in `libholdfast.so`.

**Cost.** None at run time.

**Test.** `cpp::a_plugin_and_its_host_follow_pointers_through_the_same_section`, in its case `a_plugins_template_may_derive_from_the_hosts_class`.
