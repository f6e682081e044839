# A connection became an administrator's without a certificate

**How it showed.** By asking what the manual's "terminate a role's connections after you make it an administrator" excused.

**Cause.** The certificate was checked only at login, and rights at each statement. So a node that had learned a password could keep a connection open, and wait.

**Fix.** A login remembers that it lacked the certificate, and its statements get `42501` while its role is an administrator.

**Test.** `crates/tidemark/tests/deploy/secrets.rs`.
