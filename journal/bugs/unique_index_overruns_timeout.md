# A unique index overran its `statement_timeout`

**How it showed.** Beside a site that sends 380 ms late, with a timeout of 1 s, `57014` came after 2.5 to 3.3 s (P50).

**Cause.** Three waits ignored the timeout. The change that adds the provisional index was seen through to its decision. The answer to any change of the
schema then waited up to 2 s for every site to have it. And the error was held until another change had cleared the provisional index away.

**Fix.** The session gives the first up at the timeout: the index's lease clears it away whatever became of it. The second ends at the timeout too, with the WARNING
that names the sites which may lack the change. The third goes on in the background, and the connection's next statement waits for it instead, for up to half of its own timeout.

What remains is the last commit of any change of the schema. Once it is prepared it cannot be refused, so it may take up to 2 s more to learn its outcome (P6).

**Test.** `tests/defects/reads/unique_index_overruns_timeout.py`.

**Cost.** For a moment after the `57014`, another connection's write that would make a duplicate can still get `55000`. A change of the schema under a short timeout gets the WARNING more often.
