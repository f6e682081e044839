# Blocks that locked in key order stalled behind a retry

**How it showed.** They stood still for a second, and then got `40001`.

**Cause.** A retry joins all its rows' lines at once. A circle could close when it moved up, and only a locker that had rows looked for circles.

**Fix.** Every locker that is not through looks. The one that goes to the back is one that has been shown no row, if the circle has any, so no block loses what it has read.

**Test.** The script of this name.
