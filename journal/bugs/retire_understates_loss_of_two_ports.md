# `retire` understated the loss of one of two ports

Class: wrong

**Found by** an independent test of the operator's tools.

**How it showed.** C had stopped saving long before it was lost with D. `retire C D --backup URL` said that C's rows were lost only since D's last position.

**Cause.** Each lost port had come to be read up to its own end, but the manifest still had one position, the latest.

**Fix.** The manifest has an end for each owner: the earliest of all the sites that may have written its rows.

**Cost.** For a group, or for rows that have changed hands, more may be kept than is said. The manifest has an optional field, `ends`.

**Test.** `tests/defects/backups/retire_understates_loss_of_two_ports.py`.
