---
status: fixed
---
# edited-addresses: an edited file was accepted, and never served

**How it showed.** The machines got new addresses, and the operator edited the cluster file. The nodes started, and dialled the old addresses for ever.

**Found by.** The review of `b30b8ef7`, as the case `edited-addresses`.

**Cause.** As in [edited-clone](edited-clone.md): the addresses were not sealed, and the view overrules the file.

**Fix.** The file is refused, with a message that names `holdfast replace` and a restore.

**Test.** `a_file_with_an_edited_address_is_refused`, in `crates/io/transport/src/tests/cluster_file.rs`.

**Cost.** As in edited-clone.
