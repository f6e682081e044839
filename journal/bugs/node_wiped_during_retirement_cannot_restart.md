# A node that started on an empty disk during a retirement could never start again

**How it showed.** Under a storm of faults, a whole site refused its folders: "was made with another placement".

**Cause.** `retire` wrote the placement in force to the folder's file, under the number of the change that was under way. That was harmless until the last change began to give the heir copies.

**Fix.** The file has the number of the placement that it describes.

**Test.** `tests/defects/placement/node_wiped_during_retirement_cannot_restart.py`.

**Cost.** None known.
