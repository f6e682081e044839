# A lost `OPTIONS` file made a snapshot's source set a sound store aside

**How it showed.** In a review. Scrubbing did not notice that the file was gone, and the next snapshot then failed at its source.

**Cause.** RocksDB copies that file into each checkpoint, and any missing file of the store counted as damage.

**Fix.** The file holds nothing that is needed, so the store has RocksDB write another, and tries again.

**Test.** `a_store_that_has_lost_the_record_of_its_options_is_still_a_source`.

**Cost.** None known.
