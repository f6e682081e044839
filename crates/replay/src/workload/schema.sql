-- Runs unchanged on Tidemark and on PostgreSQL. The first four tables have the freight workload's names, so that its
-- cluster files give them copies.
--
-- Every insert or update of a table with a `tx` column sets that column to the number of its request. The change feed
-- then shows whether and where that request committed, even if its client never heard.

-- Rarely changed, and read by every booking at the owner's partners.
CREATE TABLE berth_plans (port text, voyage integer, open boolean NOT NULL, revision bigint NOT NULL, tx bigint,
    PRIMARY KEY (port, voyage));
-- Counters that change with every booking. Partners mostly ask only whether there is room.
CREATE TABLE sailings (port text, voyage integer, free integer CHECK (free >= 0), tx bigint, PRIMARY KEY (port, voyage));
CREATE TABLE bookings (port text, voyage integer, id bigint, boxes integer NOT NULL, seen bigint, tx bigint,
    PRIMARY KEY (port, voyage, id));
-- Owned by groups.
CREATE TABLE pools (port text, kind integer, free bigint NOT NULL CHECK (free >= 0), tx bigint, PRIMARY KEY (port, kind));
-- Has indexes, gains columns, and takes every kind of statement.
CREATE TABLE cargo (port text, id integer, customer integer NOT NULL DEFAULT 0, tag integer, weight numeric(12, 3),
    label text, tx bigint, PRIMARY KEY (port, id), UNIQUE (port, tag));
CREATE INDEX ON cargo (customer);
CREATE INDEX ON cargo (id) INCLUDE (customer) WHERE customer = 3;
CREATE INDEX ON cargo (weight, (customer % 3)) WHERE weight IS NOT NULL;
-- Takes what a writer has read, and a row from each transaction that would otherwise leave no `tx` behind.
CREATE TABLE ledger (port text, id bigint, seen text, tx bigint, PRIMARY KEY (port, id));
-- Many rows at once.
CREATE TABLE manifests (port text, id integer, line text, tx bigint, PRIMARY KEY (port, id));
CREATE INDEX ON manifests (tx);
-- Large values.
CREATE TABLE documents (port text, id integer, body text, PRIMARY KEY (port, id));
-- These have no `tx`, since a cascade would not set it.
CREATE TABLE shipments (port text, id integer, PRIMARY KEY (port, id));
CREATE TABLE parcels (port text, id integer, shipment integer NOT NULL, follows integer, PRIMARY KEY (port, id),
    FOREIGN KEY (port, shipment) REFERENCES shipments ON DELETE CASCADE ON UPDATE CASCADE,
    FOREIGN KEY (port, follows) REFERENCES parcels DEFERRABLE INITIALLY DEFERRED);
-- Its ids differ from PostgreSQL's.
CREATE TABLE tickets (port text, id integer GENERATED ALWAYS AS IDENTITY, PRIMARY KEY (port, id));
-- Their home is the first site.
CREATE TABLE notices (id integer PRIMARY KEY, body text, rank integer DEFAULT 0);
CREATE TABLE codes (id integer PRIMARY KEY, code integer);
CREATE SEQUENCE marks;
CREATE TABLE remarks (notice integer CONSTRAINT about REFERENCES notices ON DELETE SET NULL, body text);
CREATE VIEW remarked AS SELECT id, body FROM notices WHERE id IN (SELECT notice FROM remarks);

-- Sells one slot if every partner's berth is open and its ship has any room.
CREATE FUNCTION book(here text, v integer, partners text[], ticket bigint, request bigint) RETURNS text AS $$
DECLARE
    stop text;
    is_open boolean;
    rev bigint;
    revs bigint := 0;
BEGIN
    FOREACH stop IN ARRAY partners || here LOOP
        SELECT open, revision INTO is_open, rev FROM berth_plans WHERE port = stop AND voyage = v;
        IF NOT FOUND OR NOT is_open THEN
            RETURN 'berth closed at ' || stop;
        END IF;
        revs := revs + rev;
        IF NOT EXISTS (SELECT 1 FROM sailings WHERE port = stop AND voyage = v AND free > 0) THEN
            RETURN 'no room at ' || stop;
        END IF;
    END LOOP;
    UPDATE sailings SET free = free - 1, tx = request WHERE port = here AND voyage = v;
    INSERT INTO bookings VALUES (here, v, ticket, 1, revs, request);
    RETURN 'booked ' || revs;
END $$ LANGUAGE plpgsql;

-- Sells several, if the partner has room for as many.
CREATE FUNCTION book_many(here text, v integer, partner text, wanted integer, ticket bigint, request bigint)
RETURNS boolean AS $$
BEGIN
    PERFORM 1 FROM sailings WHERE port = partner AND voyage = v AND free >= wanted;
    IF NOT FOUND THEN
        RAISE NOTICE 'note: % lacks room for %', partner, wanted;
        RETURN false;
    END IF;
    UPDATE sailings SET free = free - wanted, tx = request WHERE port = here AND voyage = v AND free >= wanted;
    IF FOUND THEN
        INSERT INTO bookings VALUES (here, v, ticket, wanted, NULL, request);
    END IF;
    RETURN FOUND;
END $$ LANGUAGE plpgsql;

-- Keeps the partner's exact count.
CREATE FUNCTION book_exact(here text, v integer, partner text, ticket bigint, request bigint) RETURNS integer AS $$
DECLARE
    room integer;
BEGIN
    SELECT free INTO room FROM sailings WHERE port = partner AND voyage = v;
    UPDATE sailings SET free = free - 1, tx = request WHERE port = here AND voyage = v AND free > 0;
    IF FOUND THEN
        INSERT INTO bookings VALUES (here, v, ticket, 1, room, request);
    END IF;
    RETURN room;
END $$ LANGUAGE plpgsql;

CREATE FUNCTION cancel(here text, v integer, request bigint) RETURNS bigint AS $$
DECLARE
    hit bigint;
    returned integer;
BEGIN
    SELECT id, boxes INTO hit, returned FROM bookings WHERE port = here AND voyage = v ORDER BY id LIMIT 1;
    IF NOT FOUND THEN
        RETURN NULL;
    END IF;
    UPDATE sailings SET free = free + returned, tx = request WHERE port = here AND voyage = v;
    IF FOUND THEN
        DELETE FROM bookings WHERE port = here AND voyage = v AND id = hit;
    END IF;
    RETURN hit;
END $$ LANGUAGE plpgsql;

CREATE FUNCTION lease(grp text, k integer, boxes integer, request bigint) RETURNS bigint AS $$
    UPDATE pools SET free = free - boxes, tx = request WHERE port = grp AND kind = k AND free >= boxes RETURNING free
$$ LANGUAGE sql;

CREATE FUNCTION next_customer(here text) RETURNS integer AS $$
BEGIN
    RETURN (SELECT coalesce(sum(customer), 0) % 8 FROM cargo WHERE port = here);
END $$ LANGUAGE plpgsql;

CREATE FUNCTION note(here text, ticket bigint, request bigint) RETURNS bigint AS $$
    INSERT INTO ledger VALUES (here, ticket, 'noted', request) RETURNING id
$$ LANGUAGE sql;

-- These three are replaced again and again. Some versions of `charge` write, and others do not.
CREATE VIEW tariff AS SELECT 0::bigint AS cents;
CREATE FUNCTION fee() RETURNS bigint AS 'SELECT 0::bigint' LANGUAGE sql;
CREATE FUNCTION charge(here text, ticket bigint, request bigint) RETURNS bigint AS 'SELECT 0::bigint' LANGUAGE sql;
