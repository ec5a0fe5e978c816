---
status: fixed
---
# cold-error-reads-zero: a read error on a cold page became zeros, which were served and saved

**Found by** a model that tested disks which refuse reads, as the case `cold-error-reads-zero`.

**How it showed.** The data was a table of 32-bit numbers, each followed by its CRC. During 10 s of read errors, a leader served thousands of cold pages as zeros.
With one replica, the scrubber asked for a fold, which saved the zeros under good checksums: 95 to 126 MiB of 160 were lost. An array filled with the double 28433348.0 did the same.

**Cause.** Two mistakes met. The reader of pages turned a refused block into zeros, and left it to the image's checksum to notice. That checksum had 32 bits, and was made of the CRCs
that guard memory against flipped bits. A CRC is linear, so whole families of regular data have the sum of zeros, whatever its seed.

**Fix.** A read of pages gives all of its bytes or none, also if the file is too short. A page whose read has failed is read again by itself, so a bad block costs no neighbour.
An image's checksum is XXH3-64, seeded with its checkpoint's random name, so a disk that returns zeros in silence is noticed too. It lives only in memory, so no format changed.

**Elsewhere.** Every other reader of the directory checks XXH3-64 before it takes bytes as data. The short sum now guards only bytes that wait in memory.

**Tests.** `a_read_of_pages_gives_no_bytes_that_the_disk_did_not_give`, `zeros_from_the_disk_never_pass_for_regular_data` and `a_refused_block_costs_none_of_the_pages_that_were_read_with_it`.

**Cost.** One XXH3 of 4 KiB for each warm page that is folded or loaded on a node that is short of memory. The images take no more memory, since an offset now has 48 bits.

**What the fix broke.** A start accepts a refused block whose checksum shows that it held zeros, and left such pages cold. They could now never be read, so a mended replica restarted for ever: 20 of 300 seeds with `--paging --rot`.
A start now keeps those pages in memory (`a_page_with_a_refused_block_of_zeros_is_not_left_on_the_disk`).
