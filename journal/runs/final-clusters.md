# Release 0.4 on many machines

## The questions
One machine cannot answer these: its packets cost a tenth as much, and its nodes share one disk.

| set-up | question |
|---|---|
| RACK | With the limit on tries back, is `trees` still slower than with `3d4daf35`? What do `rewrite` and `queues --calls` make, in turn with it? |
| RACK | Does a limping run keep 80% of its rate, and the 2 s? Did the smaller sections speed a restore up? Does a cluster of `3d4daf35` upgrade under load, and go back? |
| FLEET | At what rate does a faulty run of each build pass every gate, beside the yardstick? Do `queues --calls` and `trees` keep the 2 s in one? |
| THOUSAND, on 250 machines | Does a faulty run of the committed code make 40,000 a second, with no section over 2 s and no needless election? |
| FUNNEL | Does it pass the gates at 100,000 a second, with a program killed each minute? |
