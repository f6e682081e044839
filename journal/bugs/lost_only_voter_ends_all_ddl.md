# Losing the only founder just after others had joined ended all DDL

**How it showed.** A cluster grew from one site to three, and the first was lost in the second before the voters were renewed. `retire` never ended, and every change of the schema got `55T01`.

**Cause.** The lost site was the only voter, and only a decided change can name others.

**Fix.** Its heir becomes the only voter once its rows have been gathered. By then no survivor hears it, and `retire` has waited until all have the same changes.

**Test.** `the_schema_can_change_again_after_the_only_founder_is_lost_just_as_others_have_joined` in `crates/simulator/tests/promises/lost_changes.rs`.
Now that [a joining site votes before it serves](joined_site_serves_without_vote.md), that test ends with three voters and no longer needs the heir's rule. A cluster that an earlier
release has grown still does, so `the_heir_of_the_only_voter_takes_its_place_once_its_rows_are_gathered` in `core/src/site/schema.rs` checks it.

**Cost.** None known. If it is lost before any other site has begun to serve, there is no survivor, and only a restore is left.
