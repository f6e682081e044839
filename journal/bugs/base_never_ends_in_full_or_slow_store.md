# A base never ends in a full or slow store

Class: promise

**Found by:** a reading of the continuous backups.

**How it showed:** A base that did not fit left its parts behind every 5 s. And with 35 s for a part, no base ended.

**Cause:** Only pruning deleted parts, and it runs after a base has succeeded. The client's `read_timeout` runs from the start of a request, so it limits an upload as a whole.

**Fix:** A base that fails deletes its parts. An upload gets 30 s more for each 512 KiB.

**Cost:** A store that hangs during an upload of 4 MiB is reported after 270 s.

**Test:** `base_never_ends_in_full_or_slow_store.py`. Its first form read nothing for 35 s, and often failed with the fix too, which fits the 30 s of reqwest's `tcp_user_timeout`. It now reads slowly, as a link does.
