# A holder skipped the new writes of a site that had gone back

**How it showed.** A one-node site returned on an old disk during a cut, and wrote. After the heal its holder lacked some of those
writes and kept dead ones, with no sign of it.

**Cause.** The site used its stream's numbers again. It noticed only if a holder was still ahead of it.

**Fix.** Each leader logs a random *tenure*, and the site remembers in which each record was made. A holder keeps that of its last
record, and reports it. A leader sends nothing until it has that report, and if the tenure is not its own for that number, the
site stops as it does for a holder that is ahead.

**Test.** `a_site_that_has_gone_back_and_used_its_streams_numbers_again_stops_before_a_holder_takes_them` and
`tests/defects/disks/rolled_back_site_splits_its_copies.py`.

**Cost.** A new event, and 9 bytes in each packet, ping and received stretch. The last 256 tenures are kept. While the site is cut
off it still serves from the old disk, since nothing can tell it otherwise.
