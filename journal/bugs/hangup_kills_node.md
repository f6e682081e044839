# SIGHUP killed a node

**How it showed.** The node ended with no handover and no line in its log. A certificate hook that signalled a whole site would have stopped that port.

**Cause.** Nothing listened for the signal, and certificates were read only at the start.

**Fix.** A node listens from before it opens its disk, and reloads its certificates (`server/src/tls/renewal.rs`). The new ones pass the same checks as at a start, and then replace the old as a whole.
A resolver inside rustls would have been less code. But it swaps only the certificate, and the authorities, the notary and SCRAM's channel binding must change with it.
A login keeps to the certificate that it began with. The notary keeps its sealing key, so that what is on a detour can still be opened, and signs it anew.

**Test.** `tests/defects/sessions/hangup_kills_node.py`, `a_hangup_renews_the_certificates_of_all_three_ports_unless_a_file_is_bad` and `after_a_reload_the_new_certificate_vouches_for_the_same_sealing_key`.

**Cost.** A node that was started by hand outlives its terminal. Open connections are not checked again, so shutting out a stolen key still takes a restart.
