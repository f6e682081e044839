-- An ordinary application's database. PostgreSQL holds it, and what pg_dump makes of it is loaded into Tidemark.
CREATE TABLE customers (
    id serial PRIMARY KEY,
    email varchar(80) NOT NULL UNIQUE,
    country char(2) DEFAULT 'SG',
    status text NOT NULL DEFAULT 'new' CHECK (status IN ('new', 'trusted')),
    tags text[] DEFAULT '{}',
    profile jsonb,
    joined timestamptz NOT NULL DEFAULT now()
);
CREATE TABLE orders (
    id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    customer_id integer NOT NULL REFERENCES customers ON DELETE CASCADE,
    total numeric(10, 2) CHECK (total >= 0),
    weight real,
    pickup time
);
CREATE TABLE codes (code text PRIMARY KEY, label text);
CREATE TABLE audit (at date, what bytea);
CREATE INDEX orders_by_customer ON orders (customer_id, total);
CREATE SEQUENCE invoice_numbers START 1000;
CREATE VIEW totals AS
    SELECT email, count(orders.id) AS orders, sum(total) AS total
    FROM customers LEFT JOIN orders ON customer_id = customers.id GROUP BY email;
CREATE FUNCTION spent(customer integer) RETURNS numeric LANGUAGE sql STABLE
    AS 'SELECT sum(total) FROM orders WHERE customer_id = customer';
COMMENT ON TABLE customers IS 'Who pays';
COMMENT ON COLUMN orders.weight IS 'In tonnes';

INSERT INTO customers (email, tags, profile) VALUES ('ann@example.org', '{a,"b c"}', '{"vip": true}'), (E'tab\t@example.org', NULL, NULL);
INSERT INTO orders (customer_id, total, weight, pickup) VALUES (1, 10.5, 0.1, '09:30'), (1, 2, NULL, NULL);
INSERT INTO codes VALUES ('SGSIN', 'Singapore'), ('x', 'Unknown');
INSERT INTO audit VALUES ('2027-01-04', '\x00ff'), ('2027-01-04', '\x00ff');
SELECT nextval('invoice_numbers');
