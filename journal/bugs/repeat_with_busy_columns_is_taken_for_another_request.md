# A repeat with busy columns was taken for another request

**Found by** a review of the design.

**How it showed.** A repeat got `55T06` if only it had `tidemark.busy_columns`, and its client would book again under a new id.

**Cause.** The fingerprint counted every setting with a dot that was not on a list of its own.

**Fix.** The one list of settings says how each travels and whether it counts, and a setting of Tidemark's does not compile without that. Stored fingerprints do count this one, so an attempt that has it is compared in both forms. The form without is stored from format 13 on.

**Siblings.** `tidemark.counters` is treated alike: the same statements and parameters under one id are one request.

**Cost.** Such an attempt is hashed twice. If an id was used under either setting before format 13, its repeat still needs the same value.

**Test.** The script of this name, and the unit test in `request_id/settings.rs`, which pins the older form.
