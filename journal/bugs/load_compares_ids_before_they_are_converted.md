# Load compared ids before it converted them

**Found by** an independent test of the fixes to the tools.

**How it showed.** `load` gives one id to two owners, if it has a decimal comma.

**Cause.** The pass that compares ids dropped those that it could not read, and did not know the decimal comma.

**Fix.** It converts them as the load does.

**Cost.** None.

**Test.** `tests/defects/tools/load_compares_ids_before_they_are_converted.py`.
