# An expired claim committed once it was taken again

**Found by** an independent test of consumers.

**How it showed.** A paused worker's claim expired, and another did the job. The first then claimed the row again in the same block, and committed too.

**Cause.** A new claim filled the gap, so COMMIT found the row claimed.

**Fix.** A statement that takes a row which its block should still hold, and does not, gets `40001`.

**Siblings.** A claim that is weaker than it should be counts as lost too, there and at COMMIT.

**Cost.** None: the holders were read anyway.

**Test.** The script of this name.
