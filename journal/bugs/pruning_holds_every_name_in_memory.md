# Pruning holds the name of every object in a node's memory

Class: crash

**Found by:** the design of continuous backups, as a size that had not been tried.

**How it showed:** 200,000 more segments took a node from 54 MB to 111 MB. A week has three times as many for each site.

**Cause:** after each base, the whole backup was listed as text, and a folder twice.

**Fix:** names are parsed as they come. Pruning keeps only the segments up to the oldest position that must stay, and the next one. The same run now takes 2 MB more.

**Cost:** none. The listing still takes as long, once for each base, on that base's thread.

**Test:** `pruning_holds_every_name_in_memory.py`.
