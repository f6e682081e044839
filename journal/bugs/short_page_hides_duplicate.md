# A short page hid a duplicate from a unique index

**How it showed.** In 9 of the first 80 seeds of `--mixed --unique`, a write gave two rows one value in a unique index. In seed 19, which was traced, a page of a scan had room for one entry.

**Cause.** The check for a rival asks for two entries, since one may be the row's own. It took a page with one entry for all that there was, although a page may end early if it is full.
A validation's look at its suspects did the same. No server can have met this: its pages have 256 KiB, which cannot be set, and an entry has at most 16 KiB.

**Fix.** Both follow the page (`first_two` in `sql/src/indexing.rs`), and so rely only on what a scan promises.

**Test.** `a_duplicate_is_found_although_a_page_has_room_for_only_one_entry`, in `simulator/tests/promises/indexes.rs`.

**Cost.** None. With a server's pages there is never a second scan.
