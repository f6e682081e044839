# Each accepted parts that depend on a cascade or a clock

**Found by** an independent test of the fixes to the tools.

**How it showed.** `tidemark each` accepts writes whose parts bear on each other, or work out other owners, and loses or doubles rows with no error.

**Cause.** The check knew only the table that is named, and took all that is not volatile for the same at each site.

**Fix.** It follows foreign keys' actions. An owner may not come from the clock, a setting or a system table, also through a function.

**Cost.** Such statements get `0A000`, even for a setting that all sites share. A condition may still use each site's own clock.

**Test.** `tests/defects/tools/each_still_accepts_dependent_parts.py`, and `a_write_is_cut_into_shares_only_if_they_cannot_bear_on_each_other`.
