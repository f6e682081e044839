# Sites that `apply` added had no vote on the schema

**How it showed.** In a cluster grown from one site to three, the first site alone was still the majority.

**Cause.** Each change of the schema names the sites that decide the next, and nothing made one when a site joined.

**Fix.** `apply` ends with a change that only names the voters. Any node that may change the schema also makes one, within a few
seconds, if it finds the voters out of step with a settled placement (`front/src/voters.rs`). That covers a command that was cut
short, and clusters that were grown earlier.

**Test.** `tests/defects/schema/added_sites_have_no_vote.py`.

**Cost.** `apply` takes a round trip longer when it adds a site.
