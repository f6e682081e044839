-- Ordinary SQL for `train`: bulk work, reports and screens, so that the build does not favour only short transactions.
SET statement_timeout = '10min';
CREATE TABLE customers (port text, id integer, name text NOT NULL, country text, details jsonb, PRIMARY KEY (port, id));
CREATE TABLE orders (
    port text, id bigint, customer integer NOT NULL, status text NOT NULL, amount numeric(12, 2) CHECK (amount >= 0),
    weight double precision, placed timestamptz, note text,
    PRIMARY KEY (port, id), FOREIGN KEY (port, customer) REFERENCES customers (port, id)
);
INSERT INTO customers
SELECT 'A', n, 'customer ' || md5(n::text), chr(65 + n % 20), jsonb_build_object('tier', n % 4, 'tags', jsonb_build_array('a', n))
FROM generate_series(1, 2000) n;
SELECT format($$INSERT INTO orders
    SELECT 'A', n, 1 + n * 7 %% 2000, (ARRAY['open', 'paid', 'shipped'])[1 + n %% 3], n %% 9973 / 7.0, n / 3.0,
        timestamptz '2026-01-01' + n * interval '1 minute', CASE WHEN n %% 5 > 0 THEN 'note ' || n END
    FROM generate_series(%s, %s) n$$, first, first + 4999) FROM generate_series(1, 40000, 5000) first \gexec
CREATE INDEX ON orders (port, customer, placed);
CREATE INDEX ON orders (port, status);
CREATE VIEW spending AS SELECT port, customer, count(*) AS orders, sum(amount) AS spent FROM orders GROUP BY port, customer;

SELECT count(*), count(note), min(placed), max(amount), avg(weight) FROM orders;
SELECT status, date_trunc('day', placed), count(DISTINCT customer), sum(amount) FROM orders GROUP BY 1, 2 HAVING count(*) > 1 ORDER BY 1, 2;
SELECT c.country, sum(o.amount) FROM orders o JOIN customers c ON (c.port, c.id) = (o.port, o.customer) GROUP BY 1 ORDER BY 2 DESC;
SELECT c.name, s.spent FROM customers c LEFT JOIN spending s ON s.port = c.port AND s.customer = c.id ORDER BY s.spent DESC LIMIT 20;
SELECT id, rank() OVER (PARTITION BY customer ORDER BY amount), sum(amount) OVER (ORDER BY id) FROM orders WHERE id < 10000;
SELECT count(*) FROM customers c WHERE c.id <= 20 AND NOT EXISTS (SELECT 1 FROM orders o WHERE o.port = c.port AND o.customer = c.id AND o.amount > 1400);
WITH large AS (SELECT customer FROM orders WHERE amount > 1000 UNION SELECT id FROM customers WHERE details ->> 'tier' = '0')
SELECT string_agg(upper(name), ',' ORDER BY name) FROM customers WHERE id IN (SELECT customer FROM large);
SELECT DISTINCT status, substr(note, 1, 7) FROM orders WHERE note LIKE '%12%' OR note ~ '7+3$';
SELECT format($$SELECT o.*, c.name, c.details FROM orders o JOIN customers c ON c.port = o.port AND c.id = o.customer
    WHERE o.port = 'A' AND o.customer = %s AND o.status <> 'open' ORDER BY o.placed DESC LIMIT 10$$, n) FROM generate_series(1, 1000) n \gexec
SELECT format($$INSERT INTO customers VALUES ('A', %s, 'new') ON CONFLICT (port, id) DO UPDATE SET name = excluded.name RETURNING id$$, n)
FROM generate_series(1800, 2200) n \gexec
\d orders

\copy (SELECT * FROM orders WHERE id <= 10000) TO orders.csv WITH (FORMAT csv)
DELETE FROM orders WHERE port = 'A' AND id <= 10000;
\copy orders FROM orders.csv WITH (FORMAT csv)
UPDATE orders SET amount = amount * 1.1, status = 'paid' WHERE port = 'A' AND status = 'open';
