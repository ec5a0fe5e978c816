---
status: fixed
---
# Programs could shut the operator's commands out

**How it showed.** By reading. Once programs had taken a node's places, `status` and all orders were refused too.

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row S6.

**Cause.** Commands and programs drew on the same two thirds of a node's connections.

**Fix.** A command says so in its hello, and may use a 24th of the connections more. Programs' hedges now count against their share when they are made.

**Test.** `a_node_that_is_full_of_programs_keeps_a_few_places_for_commands` in the transport.

**Cost.** Wire version 37. A node that is full of programs gives them no hedges.
