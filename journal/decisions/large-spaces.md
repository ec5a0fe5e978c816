# Spaces of 16 TiB, and clusters that size themselves

**The problem.** The customer's 2 TB filled the largest space, with no room to grow. And `init` left the numbers of nodes and homes to the operator, whom our own advice led to homes of 34 GB.

## Where the books lie
The heap's books lay at 2, 4 and 8 TiB, and stored data depends on that.

| option | verdict |
|---|---|
| Leave the books, and give the data a hole from 2 to 16 TiB | Programs take the space for one range. Hiding the hole would cost each access. |
| Give a large space another base address | A restore could not grow a space, since addresses are stored in the data. |
| **Two borders,** chosen by the size | Taken. A space of up to 2 TiB is as before, and a larger one has its books from 16 TiB on. The size is sealed in the cluster file already, so no format changes. |

Page numbers now need 33 bits. An op in the log has four bytes for one, so the top bit of its kind takes the rest, and old logs read as they are.
Offsets end at 30 TiB and not at 32: that leaves the executor's index its one spare value, and so all its places.

**A bug that this brought.** The decoder masked that bit for its `match`, but compared the unmasked kind to learn whether a write had also read. So above 16 TiB no such read was validated, and two sections could free one block.
Our new test of a large space had one thread, and passed. The C interface's old test of the heap failed at once, when run at the new size. A unit test now takes every kind of op through high pages.
We then ran the library's and the C and C++ suites with 16 TiB as their usual size. Only the test that takes 4 TiB for an address outside the space failed.

**What it costs.** Plain pointers reserve 16 TiB of addresses. In a space of that size only four C++ sections at once can have a mirror, so [ptr-whole-refused](../bugs/ptr-whole-refused.md) comes sooner.

## What `init` chooses
It aims at homes of 5 GiB and nodes of 15, which gives the customer 512 nodes and 448 homes. Those aims are reasoned from the rates of copying and replay, and were not tuned.
We thought of counting cores, but `init` often runs on another machine than the nodes. A space is often far larger than its data, so a machine gets eight nodes at most.
From 50 machines on it advises five replicas, and does not choose them: they take two thirds more memory.
