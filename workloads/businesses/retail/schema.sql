-- Money is in cents.

CREATE TABLE products (
    office text, sku integer,
    name text NOT NULL,
    price integer NOT NULL CHECK (price > 0),
    revision integer NOT NULL,
    PRIMARY KEY (office, sku)
);

-- A warehouse may promise more than it has, as long as its division as a whole does not.
CREATE TABLE stock (
    warehouse text, sku integer,
    available integer NOT NULL,
    PRIMARY KEY (warehouse, sku)
);

CREATE TABLE orders (
    warehouse text, id bigint,
    customer integer NOT NULL,
    total bigint NOT NULL,
    placed_at timestamptz NOT NULL DEFAULT now(),
    PRIMARY KEY (warehouse, id)
);
CREATE INDEX ON orders (customer);

CREATE TABLE order_lines (
    warehouse text, order_id bigint, sku integer,
    quantity integer NOT NULL CHECK (quantity > 0),
    price integer NOT NULL,
    PRIMARY KEY (warehouse, order_id, sku)
);

CREATE TABLE deliveries (
    warehouse text, id bigint,
    sku integer NOT NULL,
    quantity integer NOT NULL CHECK (quantity > 0),
    PRIMARY KEY (warehouse, id)
);

CREATE TABLE gift_cards (
    division text, card integer,
    balance integer NOT NULL,
    PRIMARY KEY (division, card)
);

CREATE TABLE redemptions (
    warehouse text, id bigint,
    card integer NOT NULL,
    amount integer NOT NULL CHECK (amount > 0),
    balance_after integer NOT NULL,
    PRIMARY KEY (warehouse, id)
);

CREATE TABLE price_changes (
    office text, id bigint,
    sku integer NOT NULL,
    price integer NOT NULL,
    revision integer NOT NULL,
    PRIMARY KEY (office, id)
);

-- What the given warehouses can still promise between them.
CREATE FUNCTION pooled_stock(p_pool text[], p_sku integer) RETURNS bigint LANGUAGE sql STABLE AS $$
    SELECT sum(available) FROM stock WHERE warehouse = ANY (p_pool) AND sku = p_sku
$$;

-- Takes a whole basket and returns its total, or takes nothing and returns NULL.
CREATE FUNCTION checkout(p_warehouse text, p_pool text[], p_id bigint, p_customer integer,
                         p_skus integer[], p_quantities integer[]) RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE
    v_price integer;
    v_total bigint := 0;
BEGIN
    FOR i IN 1 .. array_length(p_skus, 1) LOOP
        IF pooled_stock(p_pool, p_skus[i]) < p_quantities[i] THEN
            RETURN NULL;
        END IF;
    END LOOP;

    FOR i IN 1 .. array_length(p_skus, 1) LOOP
        SELECT price INTO v_price FROM products WHERE office = 'CHICAGO' AND sku = p_skus[i];
        UPDATE stock SET available = available - p_quantities[i]
            WHERE warehouse = p_warehouse AND sku = p_skus[i];
        INSERT INTO order_lines VALUES (p_warehouse, p_id, p_skus[i], p_quantities[i], v_price);
        v_total := v_total + v_price * p_quantities[i];
    END LOOP;

    INSERT INTO orders (warehouse, id, customer, total) VALUES (p_warehouse, p_id, p_customer, v_total);
    RETURN v_total;
END $$;

-- Books in a supplier's delivery, and returns the quantity booked.
CREATE FUNCTION restock(p_warehouse text, p_id bigint, p_sku integer, p_quantity integer)
RETURNS integer LANGUAGE plpgsql AS $$
BEGIN
    UPDATE stock SET available = available + p_quantity WHERE warehouse = p_warehouse AND sku = p_sku;
    INSERT INTO deliveries VALUES (p_warehouse, p_id, p_sku, p_quantity);
    RETURN p_quantity;
END $$;

-- Changes a price, and returns the product's new revision.
CREATE FUNCTION reprice(p_id bigint, p_sku integer, p_price integer) RETURNS integer LANGUAGE plpgsql AS $$
DECLARE
    v_revision integer;
BEGIN
    UPDATE products SET price = p_price, revision = revision + 1
        WHERE office = 'CHICAGO' AND sku = p_sku RETURNING revision INTO v_revision;
    INSERT INTO price_changes VALUES ('CHICAGO', p_id, p_sku, p_price, v_revision);
    RETURN v_revision;
END $$;
