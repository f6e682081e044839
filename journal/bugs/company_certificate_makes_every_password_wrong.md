# A company's certificate makes every password wrong

**Found by** an independent test of the guards.

**How it showed.** With a certificate that was signed with RSA-PSS and SHA-384 or SHA-512, every libpq login got "password authentication failed".

**Cause.** A bound login covers a hash of the certificate. libpq takes the signature's hash. pgwire takes SHA-256 for any signature that it does not know, where we expected it to fail.

**Fix.** The node offers SCRAM-SHA-256-PLUS only for the signatures on which the two agree. pgwire cannot be given a hash, so the others cannot be bound.

**Cost.** With such a certificate, `channel_binding=require` fails, and says that binding was not offered.

**Test.** `tests/defects/guards/company_certificate_makes_every_password_wrong.py`.
