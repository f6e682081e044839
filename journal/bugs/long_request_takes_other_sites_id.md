# A long request took its id from another site

**Found by** independent tests of the core and of the clients.

**How it showed.** A had used an id for 2,000 statements, one of which wrote a group's row. Another request under that id at B, which read the row, was told that it had committed at A.

**Cause.** A receipt has no room for a header of over 64 KiB, and `look_elsewhere` took one without a header for the same request.

**Fix.** Such a receipt has an outline instead: for each form of the fingerprint, a digest of the first call and one of all. A request that shares none is another. Receipts exist only in format 11.

**Cost.** From 16 to 160 bytes in such a receipt. A transaction that ends in ROLLBACK is compared by its first call alone. An heir that has only such a receipt still says `55T07` to any request.

**Test.** `tests/defects/takeover/long_request_takes_other_sites_id.py`.
