# A certificate signed with ECDSA and SHA-512 shuts the tools out

**Found by** an independent test of the operator's tools.

**How it showed.** With such a company's certificate on the client port, `backup` failed with `UnsupportedSignatureAlgorithmContext`, although libpq connected.

**Cause.** ring cannot check ECDSA with SHA-512, nor any signature by a P-521 key.

**Fix.** The tools' client checks those on certificates with the crates `p256`, `p384` and `p521`. What nodes accept is unchanged.

**Cost.** Fifteen more crates to build, all in Rust.

**Test.** `tests/defects/guards/ecdsa_sha512_certificate_shuts_tools_out.py`.
