"""With a company's certificate that is signed with ECDSA and SHA-512, `backup` and the other tools cannot connect, although libpq can.

Class: promise
Promise: docs/secrets.md: "Client ports can show a certificate from any authority", and it names "RSA or ECDSA and SHA-256, SHA-384 or SHA-512".
Cause: the tools verify with rustls's ring provider, which has no ecdsa-with-SHA512 and no P-521. So 4237421f's arm for it is never reached.
Right outcome: the backup succeeds with each certificate. SHA-256 and SHA-384 are the control.
"""

import itertools
import os
import signal
import subprocess
import tempfile
import time
from pathlib import Path

from defaults import cluster, connect, not_staged, tidemark, verdict

with cluster("[sites]\nA = 1\n", "--tls") as (folder, sites), tempfile.TemporaryDirectory() as tmp:
    node, tls = sites["A"]["nodes"][0], f"{folder}/tls"

    def openssl(words, file):
        subprocess.run(["openssl", *words.split(), file], cwd=tmp, check=True, capture_output=True)

    def reloads():
        return Path(node["log"]).read_text().count("reloaded the certificates")

    def trust_new_root(curve):
        openssl(
            f"req -x509 -newkey ec -pkeyopt ec_paramgen_curve:{curve} -nodes -keyout root.key -subj /CN=company -out", "root.pem"
        )
        Path(tls, "authority.pem").write_text(own + Path(tmp, "root.pem").read_text())

    own = Path(tls, "authority.pem").read_text()
    openssl(
        "req -newkey ec -pkeyopt ec_paramgen_curve:P-384 -nodes -out node.csr -subj /CN=node -keyout", f"{tls}/A-1/company.key"
    )
    os.chmod(f"{tls}/A-1/company.key", 0o600)
    Path(tmp, "names").write_text(f"subjectAltName = IP:{node['host']}\n")
    failed = {}
    for n, (curve, signature) in enumerate(itertools.product(["P-256", "P-384", "P-521"], ["-sha256", "-sha384", "-sha512"])):
        trust_new_root(curve)
        openssl(f"x509 -req -in node.csr -CA root.pem -CAkey root.key -extfile names {signature} -out", f"{tls}/A-1/company.pem")
        before, deadline = reloads(), time.monotonic() + 60
        os.kill(node["pid"], signal.SIGHUP)
        while reloads() == before:
            if time.monotonic() > deadline:
                not_staged(f"the node has not loaded the certificate with {signature}")
            time.sleep(0.1)
        connect(sites["A"], sslmode="verify-full", channel_binding="require").close()
        if (backup := tidemark(folder, "backup", f"{tmp}/{n}")).returncode:
            failed[curve + signature] = backup.stderr.strip()[:90]
        trust_new_root(curve)
        if "invalid peer certificate" not in tidemark(folder, "backup", f"{tmp}/other{n}").stderr:
            failed[f"{curve}{signature}, under another root of that name"] = "it was not refused"
if "P-256-sha256" in failed:
    not_staged(failed)
verdict(bool(failed), f"the backups that failed: {failed}")
