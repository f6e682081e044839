-- What came with format 12. Each paragraph is a transaction.
CREATE TYPE office.stage AS ENUM ('open', 'booked');
CREATE DOMAIN office.teu AS int CHECK (VALUE > 0);
CREATE TYPE office.stop AS (town text, days int);

CREATE TABLE office.parcels (id int PRIMARY KEY, stage office.stage, size office.teu, stop office.stop, history office.stage[],
                             doubled int GENERATED ALWAYS AS (size * 2) STORED);
CREATE TABLE office.parcel_log (id int PRIMARY KEY);
CREATE UNIQUE INDEX parcels_by_town ON office.parcels (lower((stop).town)) WHERE id > 0;
CREATE FUNCTION office.log_parcel() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    IF NEW.id = 13 THEN RAISE 'unlucky'; END IF;
    INSERT INTO office.parcel_log VALUES (NEW.id);
    RETURN NEW;
END $$;
CREATE TRIGGER logged BEFORE INSERT ON office.parcels FOR EACH ROW EXECUTE FUNCTION office.log_parcel();
CREATE PUBLICATION warehouse FOR TABLE office.parcels;

INSERT INTO office.parcels VALUES (1, 'open', 2, '(Oslo,5)', '{booked}'), (2, 'booked', 1, '(Lima,)', '{open,NULL}'), (3, NULL, NULL, NULL, NULL);

ALTER TYPE office.stage RENAME VALUE 'open' TO 'held';

CREATE MATERIALIZED VIEW office.parcel_count AS SELECT count(*) AS parcels FROM office.parcels;
