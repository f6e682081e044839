# A retired port sold on if no admin site that it knew was left

**Who found it.** An independent test of takeovers, as the rest of [an earlier bug](retired_only_admin_site_goes_on_selling.md).

**How it showed.** D was retired as lost. Then the admin site A made B one too, and handed over. D turned up, reached both survivors, and a minute later sold a slot that was its heir's.

**Cause.** It took the news only from an admin site of its own plan, so that no captured node could stop it. It had no proof to check.

**Fix.** A *warrant*: a signature on the cluster's id and the site's name, by a key that is derived from the `placement_token` (`server/src/warrant.rs`). The node that is asked for the removal signs,
the control log keeps the warrant, and any node shows it at the end of the handshake. Nodes have only the public key.

Passing on the control log's own signed entries would not do. After the only admin site's loss, an edited file makes the next one, and no entry leads to it.
The public key has a file of its own, `secrets.pub`, since `d253b174` refuses a `secrets.toml` with an unknown field.

**Cost.** 64 bytes in a removal, from format 11 on. Folders from an earlier `deploy` lack the key until they are deployed again, and until then the older rules hold.
A captured node that sees a removal proposed can stop that site even if the removal is never decided, but the operator has by then said that it has stopped.
After a rotation of the secrets the port can connect to nobody, and so is like one that is cut off. That one must go on selling (P46), since it cannot tell its retirement from an outage.

**Test.** `tests/defects/takeover/retired_port_believes_no_survivor.py`, and for forgeries `only_the_operators_warrant_for_its_own_site_stops_a_node`.
