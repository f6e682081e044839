# A block that changed nothing committed under a used id

**Found by** following a lead of an independent test of the core.

**How it showed.** At a cut-off node a client was told "sold out", while an overlapping attempt had sold it the seat.

**Cause.** The block counted as one that only reads, and those go on while the leader cannot be asked about the id.

**Fix.** A transaction remembers that it has tried to write. Its COMMIT is then refused, or in doubt, unless the leader answers.

**Cost.** Such a block cannot commit under an id at a cut-off node.

**Test.** The script of this name.
