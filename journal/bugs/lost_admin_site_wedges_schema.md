# Losing an admin site in mid-change ended all changes

**How it showed.** One of two `admin_sites` died after the others had accepted its proposal. `retire` never finished, and no schema or role could change again.

**Cause.** Once the site was removed it was no longer listed. Every report from an unlisted site carried its proposal, and was dropped as untrusted, so no ballot got a majority.

**Fix.** When a change of placement takes a site off the list, each site logs that (`SchemaEvent::Demote`). It goes on believing that site's proposals and decisions,
when another passes them on, until it adopts a change from after the demotion. Besides, the survivors now settle a lost site's fenced change by themselves, after a second.

**Test.** `tests/defects/schema/lost_admin_site_wedges_schema.py`.

**Cost.** A new event in the log. Until the next change, which `retire` and [`apply`](former_admin_site_changes_roles.md) make themselves, the key of a site that was listed can still vouch for a change.
