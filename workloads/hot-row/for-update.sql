BEGIN;
SELECT total FROM hot WHERE grp = 'ASIA' FOR UPDATE \gset
UPDATE hot SET total = :total::bigint + 1, port = :port WHERE grp = 'ASIA';
COMMIT;
