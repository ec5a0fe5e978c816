---
status: fixed
---
# ports-taken-while-down: a new local cluster could draw a stopped one's ports

**Found by** a model that ran the tests under load.

**How it showed.** A cluster of `up` or `run` could not start again, since another had its ports.

**Cause.** Ports were reserved only while the process that drew them lived.

**Fix.** Each start notes its ports in [a folder](../../crates/admin/src/port_book.rs) in the system's temporary one, and a new cluster takes those last. It cannot keep other users or other programs off them, nor outlast that folder. Nothing is lost then: the cluster starts once the port is free, and a saved run goes on from its backup.

**Test.** `the_ports_of_a_cluster_that_is_down_come_last`.
