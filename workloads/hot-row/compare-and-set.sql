SELECT total, _version AS version FROM hot WHERE grp = 'ASIA' \gset
UPDATE hot SET total = :total::bigint + 1, port = :port WHERE grp = 'ASIA' AND _version = :version;
