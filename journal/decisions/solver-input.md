# Reading the solver's files

`CAPACITY : 12 000` was solved as 12, and a place called `Old Mill` shifted the columns of a table. Both readers split at blanks, took what they wanted, and ignored the rest.
The same reading found more of the kind: a node or keyword given twice (the last won), `TYPE : OVRP` solved as CVRP, and a table with no rows, of which "all 0 pairs are right".

The rule is now in one file, `examples/freight/src/input.rs`: every word of a line is used, and no line may contradict another.

- **`12.000` is refused** where the format has whole numbers, since half of Europe means twelve thousand. `12.0` and `12.00000` are read. In coordinates the format has reals, so there a point is a decimal point.
- **Text is decoded by one call.** A byte order mark selects UTF-16. Other encodings spoil only comments and names, which nothing reads.
- **A table's delimiter is the header's.** Blanks still part cells if there is no other, but a row must then have as many cells as the header.
- **Coordinates that are not whole stay refused.** Rounding them would solve another instance, and stored points are integers.
