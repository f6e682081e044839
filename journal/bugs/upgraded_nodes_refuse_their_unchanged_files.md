# Upgraded nodes refuse their unchanged files

**Found by** an independent test of upgrades. After one from `d723344f`, no node started if the cluster had ever been changed.

**Cause.** A node knew its last file by a digest of the encoded `Settings`. Those had gained fields, so the same file counted as edited.

**Fix.** A node also notes a digest of the file's text, and never refuses the same text. The digest of the terms still excuses an edit that changes none of them.
In a folder with no digest of the text, a file with the last start's placement number counts as unedited.

**Cost.** If an outdated file is edited just before the first start on this release, the edit is passed over and not refused.

**Not done.** A folder is still marked with the new format before its file is checked. The handshake still compares digests of the encoded placement, which are not stored.

**Test.** `tests/defects/takeover/earlier_releases_digest_is_no_edit.py`. It puts another digest into the folder, and does not run `d723344f`'s program.
