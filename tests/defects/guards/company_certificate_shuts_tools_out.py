"""With a company's certificate that is signed with SHA-384 or SHA-512, `backup` and the other tools cannot log in, although psql can.

Class: promise
Promise: docs/secrets.md: "Client ports can show a certificate from any authority, with intermediates."
Cause: crates/harness/src/scram.rs binds every login to the certificate's SHA-256. The node takes the signature's own hash.
Right outcome: the backup succeeds with each certificate.
"""

import os
import signal
import subprocess
import tempfile
import time
from pathlib import Path

from defaults import cluster, not_staged, tidemark, verdict

PSS = "-sigopt rsa_padding_mode:pss -sigopt rsa_pss_saltlen:digest"

with cluster("[sites]\nA = 1\n", "--tls") as (folder, sites), tempfile.TemporaryDirectory() as tmp:
    node, tls = sites["A"]["nodes"][0], f"{folder}/tls"

    def openssl(words, file):
        subprocess.run(["openssl", *words.split(), file], cwd=tmp, check=True, capture_output=True)

    def reloads():
        return Path(node["log"]).read_text().count("reloaded the certificates")

    openssl("req -x509 -newkey rsa:2048 -nodes -keyout root.key -subj /CN=company -days 30 -out", "root.pem")
    openssl("req -newkey rsa:2048 -nodes -out node.csr -subj /CN=node -keyout", f"{tls}/A-1/company.key")
    os.chmod(f"{tls}/A-1/company.key", 0o600)
    Path(tmp, "names").write_text(f"subjectAltName = IP:{node['host']}\n")
    with open(f"{tls}/authority.pem", "a") as trusted:
        trusted.write(Path(tmp, "root.pem").read_text())
    failed = {}
    for n, signature in enumerate(["-sha256", "-sha384", "-sha512", f"-sha384 {PSS}"]):
        openssl(f"x509 -req -in node.csr -CA root.pem -CAkey root.key -extfile names {signature} -out", f"{tls}/A-1/company.pem")
        before, deadline = reloads(), time.monotonic() + 60
        os.kill(node["pid"], signal.SIGHUP)
        while reloads() == before:
            if time.monotonic() > deadline:
                not_staged(f"the node has not loaded the certificate with {signature}")
            time.sleep(0.1)
        if (backup := tidemark(folder, "backup", f"{tmp}/{n}")).returncode:
            failed[signature] = backup.stderr.strip()
if "-sha256" in failed:
    not_staged(failed)
verdict(bool(failed), f"the backups that failed: {failed}")
