# Checking the commit protocol before there was code

**The problem.** `crates/core/protocol.md` departs from the starting design in ways that are easy to get subtly wrong: a no is
never logged, a leader enacts a decision before it is durable, and participants forget by marks. These had been argued
on paper only.

**Options, weighed on paper.** TLA+ would need a second toolchain in `make test`. Stateright's actor framework would
have put a real network and a real Raft in the state space, and Raft is not what was in doubt. So `testing/model` is a plain
Stateright model. A home is a log with a leader; an election keeps any prefix of the uncommitted tail; a deposed leader
answers for ever; a message that was sent may arrive anywhere, at any time, any number of times.

**What holds**, in every state: every decision, testimony and outcome agrees with "committed exactly when every yes is
logged, at the largest proposal"; a leader elected after a fence obeys it; and a try in doubt can always be settled.

| homes | tries | elections | also | states |
|---|---|---|---|---|
| 2 | 1 | 1 | fencing, outcomes and forgetting together | 28,424,896 |
| 2 | 2 | 1 | | 2,817,830 |
| 2 | 1 | 2 | forgetting | 1,837,047 |
| 3 | 1 | 1 | | 1,201,504 |
| 2 | 1 | 2 | fencing | 494,851 |

These five took 139 s on 8 busy cores (`cargo test --release -p holdfast-model -- --ignored`). `make test` visits four
smaller scopes, half a million states in all.

**It can fail.** Nineteen rules can each be left out, and a test demands a counterexample for every one. Five of them
were not in the document when the model was written:

1. A prepare's term and order are checked before anything that can say no. Otherwise a repeated prepare of an epoch that
   was fenced meanwhile gets "no" after its first copy got "yes".
2. A home's settled mark is held back by a try whose decision it has heard but whose own yes it does not yet know to be
   committed. We had not thought of this one: it was the model's only counterexample with all known rules on, 10 steps long.
3. The marks by which commits were forgotten are part of the replicated state. Otherwise the next leader tells a deposed
   asker "aborted" about a commit (15 steps).
4. Saying "no record" uses up the try's order, and a leader of an earlier term says nothing.
5. A witness refuses ids behind its forgetting mark, as well as closed ones.

**What it leaves out.** Data, reads, ceilings, slots, and restarts from old disks: it assumes that Raft's log is never
lost. The worst bug found so far lay in exactly that assumption (`bugs-simulator.md`, the first entry). It is also a model
of the document and not of the code; the [simulator](simulator.md) covers the code. Reads, ceilings and slots got [models of their own](model-reads.md) later.
