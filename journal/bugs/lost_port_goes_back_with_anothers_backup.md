# A lost port lost saved rows because another port's backup was behind

**How it showed.** In an independent review, before any release had it.

**Cause.** `retire --backup URL` needs a position that all sites have saved. It went back to one, however far, with only a warning. Copied tables kept their later writes and the request ids did not, so a repeat took effect twice.

**Fix.** It refuses, and names the site that is behind. A first fix still went back by under a second, and that sold twice too.

**Test.** `tests/defects/backups/lost_port_goes_back_with_anothers_backup.py`.
