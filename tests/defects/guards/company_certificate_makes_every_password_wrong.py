"""After a reload with a company's certificate that is signed with RSA-PSS and SHA-384 or SHA-512, every libpq login gets "password authentication failed".

Class: promise
Promise: docs/secrets.md: "Client ports can show a certificate from any authority, with intermediates."
Cause: crates/front/src/config.rs, Tls::new, expects pgwire's configure_certificate to fail for a kind of certificate that it cannot bind a login
to. It does not: compute_cert_signature (api/auth/sasl/scram.rs) knows seven signature algorithms, and takes SHA-256 for any other. RFC 5929 and
libpq take the signature's own hash, which RSASSA-PSS has in its parameters. So the node offers SCRAM-SHA-256-PLUS, libpq takes it by default, and
the two hashes differ. Microsoft's certificate services sign so with AlternateSignatureAlgorithm. The log says that the reload went well.
Right outcome: logins work, with the signature's own hash. Or the node does not offer -PLUS with such a certificate, or refuses it at the reload.
"""

import os
import signal
import subprocess
import tempfile
import time

import psycopg2
from defaults import cluster, connect, not_staged, verdict

PSS = ["-sigopt", "rsa_padding_mode:pss", "-sigopt", "rsa_pss_saltlen:digest"]
CONTROLS = {"RSA with SHA-384": ["-sha384"], "PSS with SHA-256": ["-sha256", *PSS]}
TRIGGERS = {"PSS with SHA-384": ["-sha384", *PSS], "PSS with SHA-512": ["-sha512", *PSS]}

with cluster("[sites]\nA = 1\n", "--tls") as (folder, sites), tempfile.TemporaryDirectory() as tmp:
    node, tls = sites["A"]["nodes"][0], f"{folder}/tls/A-1"

    def openssl(words, *more):
        subprocess.run(["openssl", *words.split(), *more], cwd=tmp, check=True, capture_output=True)

    def login(**options):
        try:
            connect(sites["A"], sslmode="verify-full", sslrootcert=f"{tmp}/root.pem", **options).close()
            return "logs in"
        except psycopg2.OperationalError as error:
            return str(error).strip().split(":")[-1].strip()

    def reloads():
        return open(node["log"]).read().count("reloaded the certificates")

    openssl("req -x509 -newkey rsa:2048 -nodes -keyout root.key -out root.pem -subj /CN=company -days 30")
    openssl("req -newkey rsa:2048 -nodes -out node.csr -subj /CN=node -keyout", f"{tls}/company.key")
    os.chmod(f"{tls}/company.key", 0o600)
    open(f"{tmp}/names", "w").write(f"subjectAltName = IP:{node['host']}\n")
    seen = {}
    for name, options in (CONTROLS | TRIGGERS).items():
        openssl(
            "x509 -req -in node.csr -CA root.pem -CAkey root.key -days 30 -extfile names -out", f"{tls}/company.pem", *options
        )
        before = reloads()
        os.kill(node["pid"], signal.SIGHUP)
        time.sleep(1.5)
        seen[name] = login(channel_binding="prefer") if reloads() > before else "is refused at the reload"
    unbound = login(channel_binding="disable")
if any(seen[name] != "logs in" for name in CONTROLS):
    not_staged(seen)
verdict(any("failed" in seen[name] for name in TRIGGERS), f"{seen}; the last with channel_binding=disable: {unbound}")
