---
status: fixed
---
# cold-adds-hang-nodes: a short write and some adds on a cold page hung both followers, or a replay

**Found by** a model that tested storage, as the cases `cold-adds-hang-nodes` and `adds-stop-replay`.

**How it showed.** With no fault, a program wrote four bytes of a word on a cold page, and then added to that word and its neighbours. Both followers stopped answering.
A start that left the page cold had not replayed 2,000 such sections after a minute.

**Cause.** A word that is partly replaced and also added to cannot be merged into its line, since the carries depend on the image. That patch and all later ones stayed unmerged,
and each further patch decoded and encoded them all again. Each also grew its buffer by exactly its own size.

**Fix.** Every patch merges, once. Such a word alone keeps a list of steps, with one for each time that a short write has followed an add. No shorter form exists: each such step adds a threshold of the unknown bytes.
A long buffer grows by an eighth.

**Not chosen.** Merging again only once the rest has doubled is linear too, but keeps 20 bytes for every add to the page.

**Tests.** `adds_to_a_cold_page_merge_beside_a_word_that_is_partly_written` and `any_mix_of_short_writes_and_adds_merges_to_the_same_bytes`.

**Cost.** A cold page with patches takes 16 bytes more, and each patch about four less.
