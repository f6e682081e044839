"""TPC-C: its initial rows, its five transactions as pgbench scripts, and its consistency conditions."""

import random
from dataclasses import dataclass
from decimal import Decimal

SITES = ["EAST", "NORTH", "WEST"]
DISTRICTS = range(1, 11)
LINES_MAX = 15
LOADED_AT = "2020-01-01 00:00:00+00"
SYLLABLES = "BAR OUGHT ABLE PRI PRES ESE ANTI CALLY ATION EING".split()
MIX = {"new_order": 45, "payment": 43, "order_status": 4, "delivery": 4, "stock_level": 4}


@dataclass(frozen=True)
class Size:
    """The specification has 100,000 items, and 3,000 customers in a district."""

    warehouses: int  # at each site
    items: int
    customers: int

    @property
    def names(self):
        return self.customers // 3

    @property
    def delivered(self):
        """How many of a district's first orders, one for each customer, have been delivered."""
        return self.customers * 7 // 10


def rows(site, size):
    """Yields each table's name and the rows that `site` starts with."""
    dice = random.Random(site)
    warehouses, customers = range(1, size.warehouses + 1), range(1, size.customers + 1)
    districts = [(site, w, d) for w in warehouses for d in DISTRICTS]

    def text(least, most):
        return dice.randbytes(dice.randint(least, most) // 2).hex()

    def name(customer):
        number = customer - 1 if customer <= size.names else dice.randrange(size.names)
        return SYLLABLES[number // 100] + SYLLABLES[number // 10 % 10] + SYLLABLES[number % 10]

    def fraction(most):
        return dice.randint(0, most) / 10_000

    def line_count(order):
        return 5 + order * 7 % 11

    def order_line(key, order, number):
        is_new = order > size.delivered
        date, amount = (None, dice.randint(1, 999_999) / 100) if is_new else (LOADED_AT, 0)
        return *key, order, number, dice.randint(1, size.items), key[1], date, 5, amount, text(24, 24)

    items = range(1, size.items + 1)
    if site == SITES[0]:
        yield "item", ((site, i, i % 10_000, text(14, 24), dice.randint(100, 10_000) / 100, text(26, 50)) for i in items)
    yield "warehouse", ((site, w, text(6, 10), text(40, 70), fraction(2000), 100 * size.customers) for w in warehouses)
    yield "district", (
        (*key, text(6, 10), text(40, 70), fraction(2000), 10 * size.customers, size.customers + 1) for key in districts
    )
    yield "customer", (
        (*key, c, text(8, 16), name(c), text(60, 90), "GC" if c % 10 else "BC", fraction(5000), -10, 10, 1, 0, text(300, 500))
        for key in districts
        for c in customers
    )
    yield "history", ((*key, c, 1, *key[1:], LOADED_AT, 10, text(12, 24)) for key in districts for c in customers)
    yield "orders", (
        (*key, o, c, LOADED_AT, dice.randint(1, 10) if o <= size.delivered else None, line_count(o), True)
        for key in districts
        for o, c in enumerate(dice.sample(customers, size.customers), 1)
    )
    yield "new_order", ((*key, o) for key in districts for o in customers if o > size.delivered)
    yield "order_line", (order_line(key, o, n + 1) for key in districts for o in customers for n in range(line_count(o)))
    yield "stock", (
        (site, w, i, dice.randint(10, 100), text(240, 240), 0, 0, 0, text(26, 50)) for w in warehouses for i in items
    )


def skewed(spread, least, most):
    """The specification's NURand."""
    return f"((random(0, {spread}) | random({least}, {most})) + 42) % {most - least + 1} + {least}"


def inputs(kind, size):
    """The pgbench commands that draw a transaction's inputs. Each client keeps to one warehouse."""
    other = f"(:w + random(0, {max(size.warehouses - 2, 0)})) % {size.warehouses} + 1"
    customer = skewed(1023, 1, size.customers)
    by_name = {"c": f"CASE WHEN random(1, 100) <= 60 THEN 0 ELSE {customer} END", "n": skewed(255, 0, size.names - 1)}
    drawn = {"w": f":client_id % {size.warehouses} + 1", "d": "random(1, 10)"}
    if kind == "new_order":
        drawn |= {"c": customer, "lines": "random(5, 15)", "is_wrong": "random(1, 100) = 1"}
        for n in range(1, LINES_MAX + 1):
            drawn[f"i{n}"] = f"CASE WHEN :is_wrong AND :lines = {n} THEN 0 ELSE {skewed(8191, 1, size.items)} END"
            drawn[f"s{n}"] = f"CASE WHEN random(1, 100) = 1 THEN {other} ELSE :w END"
            drawn[f"q{n}"] = "random(1, 10)"
    elif kind == "payment":
        drawn["cw"] = f"CASE WHEN random(1, 100) <= 15 THEN {other} ELSE :w END"
        drawn |= {"cd": "CASE WHEN :cw = :w THEN :d ELSE random(1, 10) END", **by_name, "cents": "random(100, 500000)"}
    else:
        drawn |= {"order_status": by_name, "delivery": {"carrier": "random(1, 10)"}}.get(kind, {"least": "random(10, 20)"})
    return "".join(f"\\set {name} {value}\n" for name, value in drawn.items())


def functions(site):
    """Each transaction as one call."""
    arrays = ", ".join(f"ARRAY[{', '.join(f':{x}{n}::integer' for n in range(1, LINES_MAX + 1))}]" for x in "isq")
    return {
        "new_order": f"SELECT new_order('{site}', :w, :d, :c, :lines, {arrays});\n",
        "payment": f"SELECT payment('{site}', :w, :d, :cw, :cd, :c, :n, :cents);\n",
        "order_status": f"SELECT order_status('{site}', :w, :d, :c, :n);\n",
        "delivery": f"SELECT delivery('{site}', :w, :carrier);\n",
        "stock_level": f"SELECT stock_level('{site}', :w, :d, :least);\n",
    }


def blocks(site):
    """Each transaction as an application would send it: a statement at a time, between BEGIN and COMMIT."""
    warehouse = f"site = '{site}' AND w_id = :w"
    district = f"{warehouse} AND d_id = :d"
    order, payer = f"{district} AND o_id = :o", f"site = '{site}' AND w_id = :cw AND d_id = :cd AND c_id = :c"

    def line(n):
        stock = f"site = '{site}' AND w_id = :s{n} AND i_id = :i{n}"
        return f"""\\if :lines >= {n} AND :i{n} > 0
            SELECT i_price AS price, i_name, i_data FROM item WHERE site = '{SITES[0]}' AND i_id = :i{n} \\gset
            SELECT s_quantity AS left, s_data, substr(s_dist, :d * 24 - 23, 24) AS info FROM stock WHERE {stock} FOR UPDATE \\gset
            \\set left :left - :q{n} + CASE WHEN :left - :q{n} < 10 THEN 91 ELSE 0 END
            \\set remote CASE WHEN :s{n} = :w THEN 0 ELSE 1 END
            UPDATE stock SET s_quantity = :left, s_ytd = s_ytd + :q{n}, s_order_cnt = s_order_cnt + 1,
                s_remote_cnt = s_remote_cnt + :remote WHERE {stock};
            INSERT INTO order_line VALUES ('{site}', :w, :d, :o, {n}, :i{n}, :s{n}, NULL, :q{n},
                :price::numeric * :q{n}::integer, :info);
            \\endif
            """

    def deliver(d):
        return f"""\\set d {d}
            \\set o 0
            SELECT o_id AS o FROM new_order WHERE {district} ORDER BY o_id LIMIT 1 \\aset
            \\if :o > 0
            DELETE FROM new_order WHERE {order};
            UPDATE orders SET o_carrier_id = :carrier WHERE {order} RETURNING c_id AS c \\gset
            UPDATE order_line SET ol_delivery_d = now() WHERE {order};
            SELECT sum(ol_amount) AS total FROM order_line WHERE {order} \\gset
            UPDATE customer SET c_balance = c_balance + :total, c_delivery_cnt = c_delivery_cnt + 1
                WHERE {district} AND c_id = :c;
            \\endif
            """

    def find_customer(w, d):
        return f"\\if :c = 0\nSELECT customer_named('{site}', :{w}, :{d}, :n) AS c \\gset\n\\endif"

    lines = range(1, LINES_MAX + 1)
    return {
        "new_order": f"""\\set is_local {" AND ".join(f"(:lines < {n} OR :s{n} = :w)" for n in lines)}
            BEGIN;
            SELECT w_tax FROM warehouse WHERE {warehouse};
            SELECT c_discount, c_last, c_credit FROM customer WHERE {district} AND c_id = :c;
            SELECT d_next_o_id AS o, d_tax FROM district WHERE {district} FOR UPDATE \\gset
            UPDATE district SET d_next_o_id = d_next_o_id + 1 WHERE {district};
            INSERT INTO orders VALUES ('{site}', :w, :d, :o, :c, now(), NULL, :lines, :is_local);
            INSERT INTO new_order VALUES ('{site}', :w, :d, :o);
            {"".join(map(line, lines))}\\if :is_wrong
            ROLLBACK;
            \\else
            COMMIT;
            \\endif
            """,
        "payment": f"""BEGIN;
            UPDATE warehouse SET w_ytd = w_ytd + :cents * 0.01 WHERE {warehouse} RETURNING w_name, w_address \\gset
            UPDATE district SET d_ytd = d_ytd + :cents * 0.01 WHERE {district} RETURNING d_name, d_address \\gset
            {find_customer("cw", "cd")}
            SELECT c_first, c_address, c_credit, c_balance, c_payment_cnt + 1 AS payments FROM customer
                WHERE {payer} FOR UPDATE \\gset
            UPDATE customer SET c_balance = c_balance - :cents * 0.01, c_ytd_payment = c_ytd_payment + :cents * 0.01,
                c_payment_cnt = :payments,
                c_data = CASE WHEN c_credit = 'BC' THEN substr(:c || ' ' || :cents || ' ' || c_data, 1, 500) ELSE c_data END
                WHERE {payer};
            INSERT INTO history VALUES ('{site}', :cw, :cd, :c, :payments, :w, :d, now(), :cents * 0.01,
                :w_name || '    ' || :d_name);
            COMMIT;
            """,
        "order_status": f"""BEGIN READ ONLY;
            {find_customer("w", "d")}
            SELECT c_first, c_last, c_balance FROM customer WHERE {district} AND c_id = :c;
            SELECT o_id AS o, o_entry_d FROM orders WHERE {district} AND c_id = :c ORDER BY o_id DESC LIMIT 1 \\gset
            SELECT i_id, ol_supply_w_id, ol_quantity, ol_amount, ol_delivery_d FROM order_line WHERE {order};
            COMMIT;
            """,
        "delivery": f"BEGIN;\n{''.join(map(deliver, DISTRICTS))}COMMIT;\n",
        "stock_level": f"""BEGIN READ ONLY;
            SELECT d_next_o_id AS o FROM district WHERE {district} \\gset
            SELECT array_agg(DISTINCT i_id) AS items FROM order_line WHERE {district} AND o_id >= :o - 20 AND o_id < :o \\gset
            SELECT count(*) FROM stock WHERE {warehouse} AND i_id = ANY (:items) AND s_quantity < :least;
            COMMIT;
            """,
    }


def scripts(site, size, style):
    """The name, weight and text of each pgbench script. `style` is "functions" or "blocks"."""
    texts = {"functions": functions, "blocks": blocks}[style](site)
    return [(kind, weight, inputs(kind, size) + texts[kind]) for kind, weight in MIX.items()]


def check(query, site, size):
    """The consistency conditions that do not hold at `site`, by their numbers in clause 3.3.2. `query` returns rows of text."""
    wrong = []
    for w in range(1, size.warehouses + 1):
        wrong += [f"{site}, warehouse {w}: {condition}" for condition in check_warehouse(query, site, w, size)]
    ordered = query(f"SELECT sum(ol_quantity), count(*) FROM order_line WHERE site = '{site}' AND o_id > {size.customers}")
    taken = query(f"SELECT nullif(sum(s_ytd), 0), sum(s_order_cnt) FROM stock WHERE site = '{site}'")
    return wrong + [f"{site}: the stock that was taken is what was ordered"] * (ordered != taken)


def check_warehouse(query, site, w, size):
    def by(keys, value, table, condition="true", column="w_id"):
        """A number for each group of the warehouse's rows."""
        where = f"site = '{site}' AND {column} = {w} AND {condition}"
        found = query(f"SELECT {keys}, {value} FROM {table} WHERE {where} GROUP BY {keys}")
        return {tuple(map(int, row[:-1])): Decimal(row[-1]) for row in found}

    district, order, customer = "d_id", "d_id, o_id", "d_id, c_id"
    w_ytd, d_ytd = by("w_id", "sum(w_ytd)", "warehouse"), by(district, "sum(d_ytd)", "district")
    last_order, orders = by(district, "max(d_next_o_id) - 1", "district"), by(district, "count(*)", "orders")
    new_orders = by(district, "count(*)", "new_order")
    undelivered = by(order, "count(*)", "orders", "o_carrier_id IS NULL")
    line_counts = by(order, "sum(o_ol_cnt)", "orders")
    deliveries = by(district, "sum(c_delivery_cnt)", "customer")
    paid = by("c_d_id, c_id", "sum(h_amount)", "history", column="c_w_id")
    buyers, bought = by(order, "max(c_id)", "orders"), dict.fromkeys(paid, 0)
    for key, amount in by(order, "sum(ol_amount)", "order_line", "ol_delivery_d IS NOT NULL").items():
        bought[key[0], int(buyers[key])] += amount
    conditions = {
        "1, its takings are those of its districts": w_ytd[(w,)] == sum(d_ytd.values()),
        "2, a district's next order follows its last": last_order == by(district, "max(o_id)", "orders")
        and by(district, "max(o_id)", "new_order").items() <= last_order.items(),
        "3, new orders have no gaps": new_orders == by(district, "max(o_id) - min(o_id) + 1", "new_order"),
        "4 and 6, an order has the lines that it counts": line_counts == by(order, "count(*)", "order_line"),
        "5, the new orders are those without a carrier": undelivered == by(order, "count(*)", "new_order"),
        "7, the undelivered lines are those of the new orders": {key: line_counts[key] for key in undelivered}
        == by(order, "count(*)", "order_line", "ol_delivery_d IS NULL"),
        "8, its takings are in the history": w_ytd == by("w_id", "sum(h_amount)", "history"),
        "9, a district's takings are in the history": d_ytd == by(district, "sum(h_amount)", "history"),
        "10, a balance is what was delivered less what was paid": {key: bought[key] - paid[key] for key in paid}
        == by(customer, "sum(c_balance)", "customer"),
        # As written, condition 11 holds only until the first delivery.
        "11, the orders that are not new have been delivered": all(
            orders[key] - new_orders.get(key, 0) == size.delivered + deliveries[key] for key in orders
        ),
        "12, a balance and the payments add up to what was delivered": bought
        == by(customer, "sum(c_balance + c_ytd_payment)", "customer"),
    }
    return [name for name, holds in conditions.items() if not holds]
