# A detour followed its peer onto a way that had just died

**Seen.** `a_write_is_refused_half_a_second_after_the_last_way_to_its_eager_peer_is_cut` failed under three of six small changes to the timing of pings.

**Cause.** The two ends had chosen different relays, and one relay was lost. The end whose own way still worked stopped getting echoes, so it took
the way by which the other's messages had last come: the dead one. It then gave that a round trip's chance, and by then its peer was refusing writes.

**Fix.** A way that is known only from ordinary messages counts for 25 ms after the last. They keep coming for as long as it works.
