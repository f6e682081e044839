# A group's new row can start below a version that another member has deleted

**Open.**

**How it showed.** In the search for more of [this bug](new_row_version_misses_earlier_deletion.md): 4 of 10 inserts on two ports, with no fault.

**Cause.** An insert reads only its own key. So it passes the fence behind which another member deletes another row, at an earlier position. A key's own versions still always rise, so no compare-and-set goes wrong.

**What a fix needs.** An insert would have to wait at every other member's fence in the fragment, and for their exact marks in the late lane. No insert into a group's table would be local. This has not been tried.

**Test.** The script of this name, which is expected to fail.
