# An empty part of `tidemark each` shut out another part

**Found by** an independent test of request ids.

**How it showed.** The other part got `55T06` for good.

**Cause.** All parts have one id, and one that wrote nothing recorded it at the owners that it had read.

**Fix.** A part asks only its own site.

**Siblings.** The same holds for a part that is a block.

**Cost.** None.

**Test.** The script of this name.
