# A detour to a former leader never ends

Class: misleading

**Found by:** an independent trial of real TCP over shaped lines, and of stock drivers.

**How it showed:** `status` named a detour for good, although every link was sound.

**Cause:** the link was probed at the detour's last node, and only a leader echoes.

**Fix:** a detour ends once another node of that site has answered as its leader (`detours/mod.rs`).

**Test:** `a_detour_ends_although_the_site_at_its_far_end_has_changed_its_leader` in `simulator/tests/promises/bad_lines.rs`.
