# A site on an old disk served under its old schema

**Who found it.** We did, by trying the neighbours of [the ignored port](old_disk_and_file_ignore_added_port.md).

**How it showed.** A went back to a disk from before `ADD CONSTRAINT`, and committed a row that broke the check.

**Cause.** A restarted site served as soon as the others had answered. It got the lost part of the control log only afterwards.

**Fix.** It first takes the changes of schema and placement that those answers show it to lack (`Arrears` in `streams/canvass.rs`), and asks any site that they add.

**Cost.** A site that has restarted as a whole, and has missed such a change, serves a few round trips later. It gives up after 4 s, since the site that has the change may be lost.

**Test.** `tests/defects/disks/old_disk_serves_under_old_schema.py`.
