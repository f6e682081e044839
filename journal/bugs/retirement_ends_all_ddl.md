# A retirement could end all DDL for good

**How it showed.** After the only founder handed over to a later site, or after a `retire` that was killed near its end and then a
second one, no change of the schema or of a role was possible.

**Cause.** Each change of the schema names the sites that decide the next, and nothing made one when a site joined. `retire` made
one only after the removal, when the majority could be gone.

**Fix.** The voters now follow the placement: see [added_sites_have_no_vote](added_sites_have_no_vote.md). And `retire` does not
remove a live site while the others would have no majority: it renews the voters first, with that site's vote.

**Test.** `tests/defects/schema/retirement_ends_all_ddl.py`.

**Cost.** None known. A site that joins now [has its vote before it serves](joined_site_serves_without_vote.md).
