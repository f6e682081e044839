# A forwarded write named the owner as its site

**Found by** an independent test of bookings.

**How it showed.** A default of `current_setting('tidemark.site')` stored the owner's name.

**Cause.** It asked for the site that runs the statement, and not the client's.

**Fix.** It asks for the client's.

**Siblings.** Each use of the running site in SQL and the executor was read. Those that show a sequence's counter or blocks now go by the client's site, whose counter they read. The error for a foreign key that cannot be checked now names the site that would check it.

**Cost.** None.

**Test.** The script of this name.
