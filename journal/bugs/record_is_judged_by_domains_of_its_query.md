# A record was judged by the domains of its query

**Found by.** [The tests of sameness](../sameness.md).

**How it showed.** `FOR r IN SELECT ...` over no rows got `23502` if a column had a `NOT NULL` domain. So did an outer join, and a `SELECT INTO` that found nothing.

**Cause.** A record's fields were assigned like variables of the columns' types, with their checks.

**Fix.** `row_targets` leaves the checks out for a `record`. An assignment to one field is checked as before.

**Siblings.** Old rows under a `NOT VALID` check failed in the same way. They still do in a variable of that very domain: `corners_get_other_errors`.

**Cost.** None.

**Test.** `tests/defects/sql/record_is_judged_by_domains_of_its_query.py`.
