---
status: fixed
---
# up-in-a-copy: `holdfast up` in a copied folder took the original for its own cluster

**How it showed.** The folder of a running `holdfast up` was copied, and `holdfast up` in the copy said `HEALTHY`. Its own nodes could not start, and it kept trying. Once the original was stopped, they took its ports, with the data as it was when it was copied.

**Found by.** A second reader of the fixes to founding, on real processes.

**Cause.** `up` waited for whoever answered at the file's addresses, and the original answered before the copy's nodes had failed.

**Fix.** It asks before it starts any node, and refuses if one of the cluster answers.

**Test.** `a_copy_of_the_folder_does_not_pass_the_original_off_as_its_own`, in `crates/cli/tests/commands/up.rs`.

**Cost.** `up` also refuses a folder of which a node was started by hand.
