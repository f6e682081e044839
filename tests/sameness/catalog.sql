-- All that the generator knows of the schema, as one value. It is asked of PostgreSQL.
WITH spaces AS (
    SELECT oid, nspname FROM pg_namespace WHERE nspname IN ('public', 'ops', 'yard') OR oid = pg_my_temp_schema()
), relations AS (
    SELECT c.*, c.oid::regclass::text AS name FROM pg_class c JOIN spaces s ON s.oid = c.relnamespace
), columns AS (
    SELECT attrelid, json_agg(json_build_object(
        'name', attname, 'type', atttypid::int8, 'declared', format_type(atttypid, atttypmod),
        'is_generated', attgenerated <> '', 'is_needed', attnotnull AND NOT atthasdef AND attidentity = '') ORDER BY attnum) AS list
    FROM pg_attribute WHERE attrelid IN (SELECT oid FROM relations) AND attnum > 0 AND NOT attisdropped GROUP BY attrelid
)
SELECT json_build_object(
    'types', (SELECT json_agg(json_build_object(
        'oid', t.oid::int8, 'name', t.oid::regtype::text, 'kind', typtype, 'base', typbasetype::int8,
        'labels', (SELECT json_agg(enumlabel ORDER BY enumsortorder) FROM pg_enum WHERE enumtypid = t.oid),
        'fields', (SELECT list FROM columns WHERE attrelid = typrelid),
        'checks', (SELECT json_agg(json_build_array(conname, pg_get_expr(conbin, 0), convalidated) ORDER BY conname)
                   FROM pg_constraint WHERE contypid = t.oid)) ORDER BY t.oid)
        FROM pg_type t JOIN spaces s ON s.oid = typnamespace
        WHERE typtype IN ('e', 'd') OR typrelid IN (SELECT oid FROM relations WHERE relkind = 'c')),
    'relations', (SELECT json_agg(json_build_object(
        'name', name, 'kind', CASE relpersistence WHEN 't' THEN 't' ELSE relkind END, 'is_filled', relispopulated,
        'columns', (SELECT list FROM columns WHERE attrelid = r.oid),
        'triggers', (SELECT json_agg(tgname ORDER BY tgname) FROM pg_trigger WHERE tgrelid = r.oid AND NOT tgisinternal),
        'constraints', (SELECT json_agg(json_build_object(
            'name', conname, 'kind', contype, 'is_valid', convalidated, 'check', pg_get_expr(conbin, conrelid),
            'definition', pg_get_constraintdef(oid)) ORDER BY conname) FROM pg_constraint WHERE conrelid = r.oid),
        'indexes', (SELECT json_agg(json_build_object(
            'name', indexrelid::regclass::text, 'is_unique', indisunique, 'predicate', pg_get_expr(indpred, indrelid),
            'keys', (SELECT json_agg(pg_get_indexdef(indexrelid, k, false) ORDER BY k) FROM generate_series(1, indnkeyatts) k))
            ORDER BY indexrelid) FROM pg_index WHERE indrelid = r.oid)) ORDER BY r.oid)
        FROM relations r WHERE relkind IN ('r', 'v', 'm', 'S')),
    'functions', (SELECT json_agg(json_build_object(
        'name', CASE nspname WHEN 'public' THEN '' ELSE nspname || '.' END || proname, 'signature', p.oid::regprocedure::text,
        'arguments', proargtypes::oid[]::int8[], 'result', prorettype::int8) ORDER BY p.oid)
        FROM pg_proc p JOIN spaces s ON s.oid = pronamespace WHERE proname !~ '^uuid_'),
    'publications', (SELECT json_agg(pubname ORDER BY pubname) FROM pg_publication WHERE pubname <> 'followed'),
    'roles', (SELECT json_agg(rolname ORDER BY rolname) FROM pg_roles WHERE rolname ~ '^role_'))
