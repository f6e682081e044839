# A company's certificate shuts the tools out

**Found by** looking for the mistake of [the node's binding](company_certificate_makes_every_password_wrong.md) in our own client.

**How it showed.** With a certificate that was signed with SHA-384 or SHA-512, `backup` could not log in, although psql could.

**Cause.** Our client bound every login to the certificate's SHA-256, which is right for the cluster's own authority.

**Fix.** It takes the hash of the certificate's signature.

**Cost.** None.

**Test.** `tests/defects/guards/company_certificate_shuts_tools_out.py`.
