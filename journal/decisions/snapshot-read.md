# A snapshot read inside a plain writing section

**Problem.** A model that tried 0.3.0 as a solver team put a search inside an update, as an inner read-only section. That joins the outer one, so its reads were validated, and a feed that wrote them slowed tenfold.

| option | result |
|---|---|
| Make every inner read-only section one of its own | Reasoned. A helper that reads in a section would silently stop seeing its caller's writes, and stop being serializable. |
| Read in the outer try, and leave those lines out of its validation | Reasoned. It needs a second kind of read in the client, and could not read `recent` or a snapshot. |
| **`plain::snapshot_read` suspends the outer section, and begins a second** | Built. The library is unchanged. |

Both share one log of local memory, so a failure of either undoes the whole try. It is refused in a `plain::call`, since a procedure may begin no section.

**Figures.** `bench/searches.cpp`, three runs of a debug build with one node, on four cores of a machine whose load was about 100. The feed made 31, 38 and 33 commits a second beside an inner section, and 127, 63 and 75 beside a snapshot read.
A dispatch took 1.07 to 1.11 tries, and exactly one. The load bounds the second rates, so they show only the direction.

**Test.** `containers::a_snapshot_read_is_no_part_of_the_section_around_it`, with a model of 200 random sections under forced restarts. `containers::snapshot_reads_agree_with_a_model_while_programs_and_nodes_are_killed` kills a node in the middle of a snapshot read, and then the program.
