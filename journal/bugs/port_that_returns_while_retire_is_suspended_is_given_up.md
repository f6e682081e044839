# A port that came back while `retire` was suspended was given up

**Found by** an independent test of the fixes to recovery.

**How it showed.** The port came back, sold, saved and stopped again. `retire --lost` then went on, and exited with 0 without those sales.

**Cause.** A leader tells only whom it has heard lately, and the watch did not notice its own gaps. So the backup was not read again.

**Fix.** The watch has a pulse, by the steady clock and the wall clock. After a gap of over 1.5 s the command begins again before the removal: it listens, and reads the backup anew. It refuses at the third gap. `--accept` still covers only what it showed first.

**Siblings.** A machine that sleeps, and over 3 s in which no other site's leader answers, count as gaps too. Neither has a test. A suspension in the instant between the last look and the request for the removal is still not noticed.

**Cost.** A gap costs another reading of the backup.

**Test.** The script of this name.
