CREATE TABLE voyages (port text, voyage integer, free integer CHECK (free >= 0), PRIMARY KEY (port, voyage));

-- Each port's answer for a shipment. It is never deleted, so a request that comes again, however late, gets the same answer.
CREATE TABLE legs (port text, shipment text, voyage integer, state text, PRIMARY KEY (port, shipment));

-- At the first port: what has still to be asked of the second.
CREATE TABLE pending (port text, shipment text, hub text, onward integer, PRIMARY KEY (port, shipment));

CREATE FUNCTION book_leg(here text, id text, wanted integer) RETURNS text LANGUAGE plpgsql AS $$
DECLARE
    answer text := (SELECT state FROM legs WHERE port = here AND shipment = id);
BEGIN
    IF answer IS NULL THEN
        UPDATE voyages SET free = free - 1 WHERE port = here AND voyage = wanted AND free > 0;
        answer := CASE WHEN FOUND THEN 'booked' ELSE 'full' END;
        INSERT INTO legs VALUES (here, id, wanted, answer);
    END IF;
    RETURN answer;
END $$;

CREATE FUNCTION hold_first_leg(here text, id text, wanted integer, next_port text, next_voyage integer) RETURNS text LANGUAGE plpgsql AS $$
BEGIN
    IF NOT EXISTS (SELECT 1 FROM legs WHERE port = here AND shipment = id) THEN
        IF book_leg(here, id, wanted) = 'booked' THEN
            UPDATE legs SET state = 'held' WHERE port = here AND shipment = id;
            INSERT INTO pending VALUES (here, id, next_port, next_voyage);
        END IF;
    END IF;
    RETURN (SELECT state FROM legs WHERE port = here AND shipment = id);
END $$;

CREATE FUNCTION settle_first_leg(here text, id text, onward_answer text) RETURNS text LANGUAGE plpgsql AS $$
BEGIN
    DELETE FROM pending WHERE port = here AND shipment = id;
    IF FOUND THEN
        UPDATE legs SET state = onward_answer WHERE port = here AND shipment = id;
        IF onward_answer = 'full' THEN
            UPDATE voyages SET free = free + 1
            WHERE port = here AND voyage = (SELECT voyage FROM legs WHERE port = here AND shipment = id);
        END IF;
    END IF;
    RETURN (SELECT state FROM legs WHERE port = here AND shipment = id);
END $$;
