CREATE TABLE berth_plans (port text, voyage int, open boolean, revision int, PRIMARY KEY (port, voyage));
CREATE TABLE sailings (port text, voyage int, free int CHECK (free >= 0), PRIMARY KEY (port, voyage));
CREATE TABLE bookings (port text, id int, ref text NOT NULL, customer int, spare text, PRIMARY KEY (port, id), UNIQUE (port, ref));
CREATE TABLE boxes (port text, booking int, n int, PRIMARY KEY (port, booking, n),
                    FOREIGN KEY (port, booking) REFERENCES bookings ON DELETE CASCADE);
CREATE TABLE cargo (port text, id int, weight int, papers text, PRIMARY KEY (port, id));
CREATE INDEX cargo_by_weight ON cargo (weight);
CREATE TABLE unanswered (port text, id int, papers text, PRIMARY KEY (port, id));
CREATE TABLE traffic (lane text, site text, n int, PRIMARY KEY (lane, site, n));
CREATE TABLE kinds (port text PRIMARY KEY, b boolean, s smallint, i int, l bigint, n numeric(6, 2), r real, f double precision,
                    t varchar(9), u uuid, d date, local timestamp, at timestamptz, span interval, data bytea, raw json, doc jsonb,
                    tags text[], numbers int[]) WITH (tidemark.owner_column = 'port');
CREATE TABLE customers (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, name varchar(20) UNIQUE);
CREATE TABLE keyless (remark varchar(20));
CREATE TABLE rewritten (id int PRIMARY KEY, amount int);
CREATE TABLE orders (id bigserial PRIMARY KEY, port text NOT NULL, item text) WITH (tidemark.owner_column = 'port');
CREATE SCHEMA office;
CREATE TABLE office.rates (id serial PRIMARY KEY, price numeric DEFAULT 9.50);
CREATE SEQUENCE tickets START 100 INCREMENT 5;
CREATE VIEW office.refs AS SELECT port, id, ref FROM bookings WHERE port = 'A';
COMMENT ON TABLE bookings IS 'One row a sale';

CREATE FUNCTION book(p text, i int) RETURNS text LANGUAGE plpgsql SECURITY DEFINER SET search_path = public AS $$
DECLARE made text := gen_random_uuid()::text;
BEGIN
    INSERT INTO bookings (port, id, ref, customer) VALUES (p, i, made, 1);
    RETURN made;
END $$;

CREATE USER desk PASSWORD 'desk' IN ROLE tidemark_writer;
CREATE USER auditor PASSWORD 'auditor' IN ROLE tidemark_reader;
CREATE USER chief PASSWORD 'chief' IN ROLE tidemark_admin;
CREATE ROLE tills;
CREATE USER till PASSWORD 'till' IN ROLE tills;
GRANT EXECUTE ON FUNCTION book TO tills;
GRANT SELECT, INSERT ON orders TO tills;
GRANT USAGE ON SEQUENCE orders_id_seq TO tills;
ALTER ROLE till SET tidemark.sites = 'A,B';
ALTER ROLE auditor SET statement_timeout = '90s';
