# Of two lost ports, the later lost what it had saved since the first stopped

**How it showed.** By reading, and then in 2 of the first 8 trials of `tests/promises/saved_ports.py`. The command showed the position, and gave no warning.

**Cause.** `retire --backup URL` asked for one position that the whole cluster could be restored to. With two lost ports that is the earlier one's end. Between a removal and the next bases there is no such position at all, so a port that was lost then could not be read.

**Fix.** A lost port's rows need no moment of the whole cluster. Each is read to its own end (`archive/src/inventory/salvage.rs`). Survivors must have saved as far, and a port that is gone is read as far as it goes.
How far each port's copies went is noted in the operator's folder before its removal, so a later run that names more ports still loads its request ids.
The extracted rows, which are not encrypted, are now deleted at the end. The manual had left that to the operator.

**Test.** `tests/defects/backups/second_lost_port_loses_saved_rows.py`.
