-- The tables and transactions of TPC-C. Every key starts with the site that owns the row. Runs unchanged on PostgreSQL 15.

CREATE TABLE item (
    site text, i_id integer, i_im_id integer NOT NULL, i_name text NOT NULL, i_price numeric(5, 2) NOT NULL,
    i_data text NOT NULL,
    PRIMARY KEY (site, i_id)
);
CREATE TABLE warehouse (
    site text, w_id integer, w_name text NOT NULL, w_address text NOT NULL, w_tax numeric(4, 4) NOT NULL,
    w_ytd numeric(12, 2) NOT NULL,
    PRIMARY KEY (site, w_id)
);
CREATE TABLE district (
    site text, w_id integer, d_id integer, d_name text NOT NULL, d_address text NOT NULL, d_tax numeric(4, 4) NOT NULL,
    d_ytd numeric(12, 2) NOT NULL, d_next_o_id integer NOT NULL,
    PRIMARY KEY (site, w_id, d_id)
);
CREATE TABLE customer (
    site text, w_id integer, d_id integer, c_id integer, c_first text NOT NULL, c_last text NOT NULL,
    c_address text NOT NULL, c_credit text NOT NULL, c_discount numeric(4, 4) NOT NULL, c_balance numeric(12, 2) NOT NULL,
    c_ytd_payment numeric(12, 2) NOT NULL, c_payment_cnt integer NOT NULL, c_delivery_cnt integer NOT NULL,
    c_data text NOT NULL,
    PRIMARY KEY (site, w_id, d_id, c_id)
);
CREATE INDEX customer_by_name ON customer (site, w_id, d_id, c_last, c_first);

-- The specification gives it no key. Here a row is its customer's h_number-th payment.
CREATE TABLE history (
    site text, c_w_id integer, c_d_id integer, c_id integer, h_number integer, w_id integer NOT NULL, d_id integer NOT NULL,
    h_date timestamptz NOT NULL, h_amount numeric(6, 2) NOT NULL, h_data text NOT NULL,
    PRIMARY KEY (site, c_w_id, c_d_id, c_id, h_number)
);
CREATE TABLE orders (
    site text, w_id integer, d_id integer, o_id integer, c_id integer NOT NULL, o_entry_d timestamptz NOT NULL,
    o_carrier_id integer, o_ol_cnt integer NOT NULL, o_all_local boolean NOT NULL,
    PRIMARY KEY (site, w_id, d_id, o_id)
);
CREATE INDEX orders_by_customer ON orders (site, w_id, d_id, c_id, o_id);
CREATE TABLE new_order (
    site text, w_id integer, d_id integer, o_id integer,
    PRIMARY KEY (site, w_id, d_id, o_id)
);
CREATE TABLE order_line (
    site text, w_id integer, d_id integer, o_id integer, ol_number integer, i_id integer NOT NULL,
    ol_supply_w_id integer NOT NULL, ol_delivery_d timestamptz, ol_quantity integer NOT NULL,
    ol_amount numeric(6, 2) NOT NULL, ol_dist_info text NOT NULL,
    PRIMARY KEY (site, w_id, d_id, o_id, ol_number)
);
-- s_dist has the ten districts' texts, of 24 characters each.
CREATE TABLE stock (
    site text, w_id integer, i_id integer, s_quantity integer NOT NULL, s_dist text NOT NULL, s_ytd integer NOT NULL,
    s_order_cnt integer NOT NULL, s_remote_cnt integer NOT NULL, s_data text NOT NULL,
    PRIMARY KEY (site, w_id, i_id)
);

CREATE FUNCTION last_name(n integer) RETURNS text AS $$
DECLARE
    syllables text[] := '{BAR,OUGHT,ABLE,PRI,PRES,ESE,ANTI,CALLY,ATION,EING}';
BEGIN
    RETURN syllables[n / 100 + 1] || syllables[n / 10 % 10 + 1] || syllables[n % 10 + 1];
END $$ LANGUAGE plpgsql IMMUTABLE;

-- The middle one, by first name, of the customers with last name number n.
CREATE FUNCTION customer_named(here text, w integer, d integer, n integer) RETURNS integer AS $$
DECLARE
    wanted text := last_name(n);
    ids integer[];
BEGIN
    SELECT array_agg(c_id ORDER BY c_first) INTO ids FROM customer
        WHERE site = here AND w_id = w AND d_id = d AND c_last = wanted;
    RETURN ids[(cardinality(ids) + 1) / 2];
END $$ LANGUAGE plpgsql STABLE;

-- Orders the first `lines` of the items, and returns the total. If an item does not exist, it writes nothing and returns NULL.
CREATE FUNCTION new_order(here text, w integer, d integer, c integer, lines integer, items integer[], suppliers integer[],
                          quantities integer[]) RETURNS numeric AS $$
DECLARE
    prices numeric[] := '{}';
    price numeric;
    total numeric := 0;
    is_local boolean := true;
    warehouse_tax numeric;
    district_tax numeric;
    discount numeric;
    o integer;
    info text;
BEGIN
    FOR line IN 1..lines LOOP
        SELECT i_price INTO price FROM item WHERE site = 'EAST' AND i_id = items[line];
        IF NOT FOUND THEN
            RETURN NULL;
        END IF;
        prices := prices || price;
        is_local := is_local AND suppliers[line] = w;
    END LOOP;
    SELECT w_tax INTO warehouse_tax FROM warehouse WHERE site = here AND w_id = w;
    SELECT c_discount INTO discount FROM customer WHERE site = here AND w_id = w AND d_id = d AND c_id = c;
    UPDATE district SET d_next_o_id = d_next_o_id + 1 WHERE site = here AND w_id = w AND d_id = d
        RETURNING d_next_o_id - 1, d_tax INTO o, district_tax;
    INSERT INTO orders VALUES (here, w, d, o, c, now(), NULL, lines, is_local);
    INSERT INTO new_order VALUES (here, w, d, o);
    FOR line IN 1..lines LOOP
        UPDATE stock SET
            s_quantity = s_quantity - quantities[line] + CASE WHEN s_quantity - quantities[line] < 10 THEN 91 ELSE 0 END,
            s_ytd = s_ytd + quantities[line], s_order_cnt = s_order_cnt + 1,
            s_remote_cnt = s_remote_cnt + CASE WHEN suppliers[line] = w THEN 0 ELSE 1 END
            WHERE site = here AND w_id = suppliers[line] AND i_id = items[line]
            RETURNING substr(s_dist, d * 24 - 23, 24) INTO info;
        price := prices[line] * quantities[line];
        INSERT INTO order_line VALUES (here, w, d, o, line, items[line], suppliers[line], NULL, quantities[line], price, info);
        total := total + price;
    END LOOP;
    RETURN total * (1 - discount) * (1 + warehouse_tax + district_tax);
END $$ LANGUAGE plpgsql;

-- Returns the customer's new balance. If c is 0, the customer is the one with last name number n.
CREATE FUNCTION payment(here text, w integer, d integer, cw integer, cd integer, c integer, n integer, cents integer)
RETURNS numeric AS $$
DECLARE
    amount numeric := cents * 0.01;
    warehouse_name text;
    district_name text;
    balance numeric;
    payments integer;
BEGIN
    IF c = 0 THEN
        c := customer_named(here, cw, cd, n);
    END IF;
    UPDATE warehouse SET w_ytd = w_ytd + amount WHERE site = here AND w_id = w RETURNING w_name INTO warehouse_name;
    UPDATE district SET d_ytd = d_ytd + amount WHERE site = here AND w_id = w AND d_id = d RETURNING d_name INTO district_name;
    UPDATE customer SET c_balance = c_balance - amount, c_ytd_payment = c_ytd_payment + amount, c_payment_cnt = c_payment_cnt + 1,
        c_data = CASE WHEN c_credit = 'BC' THEN substr(c::text || ' ' || cents::text || ' ' || c_data, 1, 500) ELSE c_data END
        WHERE site = here AND w_id = cw AND d_id = cd AND c_id = c RETURNING c_balance, c_payment_cnt INTO balance, payments;
    INSERT INTO history VALUES (here, cw, cd, c, payments, w, d, now(), amount, warehouse_name || '    ' || district_name);
    RETURN balance;
END $$ LANGUAGE plpgsql;

-- Describes the customer's latest order.
CREATE FUNCTION order_status(here text, w integer, d integer, c integer, n integer) RETURNS text AS $$
DECLARE
    balance numeric;
    o integer;
BEGIN
    IF c = 0 THEN
        c := customer_named(here, w, d, n);
    END IF;
    SELECT c_balance INTO balance FROM customer WHERE site = here AND w_id = w AND d_id = d AND c_id = c;
    SELECT o_id INTO o FROM orders WHERE site = here AND w_id = w AND d_id = d AND c_id = c ORDER BY o_id DESC LIMIT 1;
    RETURN balance::text || ': ' || (SELECT string_agg(i_id::text || ' ' || ol_quantity::text || ' ' || ol_amount::text, ', ')
        FROM order_line WHERE site = here AND w_id = w AND d_id = d AND o_id = o);
END $$ LANGUAGE plpgsql;

-- Delivers the oldest new order of each district, and returns how many there were.
CREATE FUNCTION delivery(here text, w integer, carrier integer) RETURNS integer AS $$
DECLARE
    delivered integer := 0;
    o integer;
    c integer;
    total numeric;
BEGIN
    FOR d IN 1..10 LOOP
        SELECT o_id INTO o FROM new_order WHERE site = here AND w_id = w AND d_id = d ORDER BY o_id LIMIT 1;
        CONTINUE WHEN NOT FOUND;
        DELETE FROM new_order WHERE site = here AND w_id = w AND d_id = d AND o_id = o;
        UPDATE orders SET o_carrier_id = carrier WHERE site = here AND w_id = w AND d_id = d AND o_id = o RETURNING c_id INTO c;
        UPDATE order_line SET ol_delivery_d = now() WHERE site = here AND w_id = w AND d_id = d AND o_id = o;
        SELECT sum(ol_amount) INTO total FROM order_line WHERE site = here AND w_id = w AND d_id = d AND o_id = o;
        UPDATE customer SET c_balance = c_balance + total, c_delivery_cnt = c_delivery_cnt + 1
            WHERE site = here AND w_id = w AND d_id = d AND c_id = c;
        delivered := delivered + 1;
    END LOOP;
    RETURN delivered;
END $$ LANGUAGE plpgsql;

-- How many of the items in the district's last 20 orders are short.
CREATE FUNCTION stock_level(here text, w integer, d integer, threshold integer) RETURNS bigint AS $$
DECLARE
    o integer;
    items integer[];
BEGIN
    SELECT d_next_o_id INTO o FROM district WHERE site = here AND w_id = w AND d_id = d;
    SELECT array_agg(DISTINCT i_id) INTO items FROM order_line
        WHERE site = here AND w_id = w AND d_id = d AND o_id >= o - 20 AND o_id < o;
    RETURN (SELECT count(*) FROM stock WHERE site = here AND w_id = w AND i_id = ANY (items) AND s_quantity < threshold);
END $$ LANGUAGE plpgsql;
