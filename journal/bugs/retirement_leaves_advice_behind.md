# A retirement took a standby away in silence, and a refusal named the retired port

**Who found it.** Independent checks of the manual's limits and of placement.

**How it showed.** `retire` did not say that its site was another port's standby. Afterwards, TRUNCATE of that site's table said to run it at that site.

**Cause.** The preview listed only what the heir gains. The refusal took the home's name from the catalog, which keeps it.

**Fix.** The refusal names the heir, and the preview names each port that loses its standby. [The duty has since come to pass to the heir](retired_standby_leaves_port_unprotected.md).

**Cost.** None.

**Test.** `tests/defects/takeover/retirement_leaves_advice_behind.py`.
