# A refused transaction keeps no `setval`

**Found by** a review of the manual's limits. In PostgreSQL no failure takes a `setval` back. Here a block that gets `40001` keeps none, and one that goes back behind others' draws is dropped with a WARNING.

**No fix is possible** within the other promises. Keeping the first would give a refusal an effect. Keeping the second would give values twice (P89).
