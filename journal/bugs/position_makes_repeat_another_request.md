# `tidemark.at` made a repeat another request

**How it showed.** The replay test, with seed 1652554659. A `book()` ran under `tidemark.at`, found nothing to sell, and so used its id up as a read. Its repeat, without that
setting, got `55T06`. Nothing took effect twice, and no release had the bug.

**Cause.** A fingerprint covers the settings with a dot in their names, of those that travel with a statement. `tidemark.at` began to travel when the schema's dump came to need it.
The first guess was `tidemark.scope`, but that was already left out.

**Fix.** The fingerprint leaves out `tidemark.at`, and `tidemark.known_dump_edition`, which came with it. A node keeps 5 s of positions, so an honest repeat may well name another.

**Test.** `a_repeat_need_not_have_the_position_or_the_scope_of_the_first`, in `crates/tidemark/tests/sessions/request_ids.rs`.
