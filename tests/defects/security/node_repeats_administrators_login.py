#!/usr/bin/python3
"""A node that has been taken over repeats, at an admin site, the login of an administrator other than the founder who has called it.

Such a role has one SCRAM verifier at all sites, and one proof with the verifier gives the key for every later login.
And psql gives its password to a server that asks for it.
"""
import runpy, sys
from pathlib import Path

sys.argv.append("--other-administrator")
runpy.run_path(Path(__file__).parents[1] / "backups/node_repeats_founders_login.py")
