# Backups and cold pages on 16 machines

**The questions,** which one machine cannot answer: do a folder's backup and restore grow with the machines, and are they 8 times as fast as `3d4daf35`'s?
And does data of which three copies exceed the nodes' memory go through a faulty run, with a disk for each node?
