---
status: fixed
---
# plugin-has-other-section: a plugin and its host followed `Ptr`s through different sections (fixed)

**Found by.** A model testing the clients with `dlopen`.

**How it showed.** A host's callback, run in a section that a plugin committed, wrote to the host's outer section, so the confirmed write was gone. In the plugin's snapshot it read the present.

**Cause.** The thread's current section was an inline variable. Without `-rdynamic`, a host and its plugin each have their own.

**Fix.** The variable is in `libholdfast.so`, and each access asks for it there (`hf_scope_find`).

**Cost.** One more load for each `->` and `*`.

**Test.** `cpp::a_plugin_and_its_host_follow_pointers_through_the_same_section`.
