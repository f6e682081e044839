# A port could not be added again with more nodes

**How it showed.** A port's joining with one node was undone. Adding it with three waited for ever.

**Cause.** The first node started on its old folder, whose log says that the site has one node.

**Fix.** `apply` refuses at once, and names the folders to remove. It can see them only on one machine.

**Test.** `tests/defects/placement/site_added_again_with_more_nodes_hangs.py`.

**Cost.** On real machines the operator must still empty the data folders of the first try, and nothing says so.
