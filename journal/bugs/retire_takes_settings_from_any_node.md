# `retire` took settings from any node

**How it showed.** A node outside the `admin_sites` listed itself in its own file. A retirement of another port put that list in force, and the node made a superuser. A forged answer in the last step would have set the settings and addresses for good.

**Cause.** The next plan was built on the `GET /plan` of whichever leader was furthest along.

**Fix.** `apply` and `retire` ask only sites that the operator's folder lists as admin sites, and believe only one that all of those list too (`commands/apply/standing.rs`). That holds for every step.

**Test.** `the_plan_in_force_is_not_taken_from_a_site_outside_the_admin_sites` in `crates/tidemark/tests/sessions/retirement.rs`, and `tests/defects/security/retire_takes_settings_from_any_node.py`.

**Cost.** Both commands fail, even as a dry run, while no admin site serves. Each survivor is still believed about how much it has of a lost site's stream.
