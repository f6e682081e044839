# A change could not be passed on once the certificate that signed it had expired

**How it showed.** With `admin_sites`, a port that had been cut off never took a `DROP ROLE` from a neighbour, although every
certificate had been renewed in time. The role went on logging in.

**Cause.** A change keeps its first signature for good, and `CertificateNotary::check` judged that certificate as of now.

**Fix.** The certificate must be valid either now or at the tick of the change's position. Positions only rise, so an expired key
can sign nothing once any change has been made after its end.

**Test.** `an_expired_certificate_vouches_only_for_what_is_dated_from_before_its_end` in `server/src/tls/notary.rs`, and
`tests/defects/schema/expired_signature_keeps_change_from_site.py`.

**Cost.** A stolen key of an admin site that has expired can still sign a backdated change, until the next real one; sending it
takes a valid certificate of some node. Still open: signatures of an authority that has been *replaced* are not believed, and must
not be. A site that lacks such a change gets it only from one of the `admin_sites`. The same holds after expiry if positions are
far ahead of the date.
