# A retired port that has missed a rotation goes on selling

**Found by** following a lead of an independent test of the operator's tools.

**How it showed.** The port turned up, reached both survivors, and went on selling.

**Cause.** The signature on its removal is shown only after TLS, and neither side trusts the other's certificate any more.

**Open.** A fix was written: after TLS has objected, a node asks for its site's warrant in the clear, since that proves itself. It was left out, because it lets a stranger get an answer at the peer port, and it had been neither reviewed nor tested. It is the fix to try next.

**Test.** The script of this name.
