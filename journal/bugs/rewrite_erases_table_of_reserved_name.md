# A rewrite erased a table called "tidemark.source"

**How it showed.** After `ALTER TABLE other ALTER n TYPE text`, a table of that name was gone with its rows.

**Cause.** A rewrite kept the old rows under the catalog key `public.tidemark.source`, which a user's table can have too.

**Fix.** It keeps them in the schema `tidemark`, in which users can make nothing.

**Test.** `tests/sql/names.slt`.

**Cost.** None known.
