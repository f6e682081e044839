# A password with Hebrew letters let nobody in

**Found by** an independent test of the clients.

**How it showed.** A few passwords that mix right-to-left letters with certain rare characters are accepted, and then let no libpq client in.

**Cause.** libpq has the letters' directions from Unicode 3.2, and the library from today's.

**Fix.** The letters that have changed since are listed. They come from comparing Python's tables for 3.2 and 14, with the five mathematical nablas
that changed later.

**Cost.** Such a password must be set again.

**Test.** `tests/defects/tools/password_with_hebrew_cannot_log_in.py`.
