"""A retail chain whose checkouts read the very rows that nearby warehouses keep changing."""

from collections import Counter, defaultdict

from model import Kind, Zipf, copy_rows

RATE = 900
MAIN = "checkout"
TABLES = [
    "products", "stock", "orders", "order_lines", "deliveries", "gift_cards", "redemptions", "price_changes",
]

HEAD_OFFICE = "CHICAGO"
POOLS = {"EAST": ["CHICAGO", "NEWARK", "MIAMI"], "WEST": ["SEATTLE", "LOSANGELES", "DENVER"]}
DIVISION = {warehouse: division for division, pool in POOLS.items() for warehouse in pool}
PRODUCTS = 8_000
CUSTOMERS = 200_000
CARDS = 5_000  # In each division.
CARD_VALUE = 20_000
BEST_SELLERS = 200

POPULAR_PRODUCTS = Zipf(PRODUCTS, 0.9)
POPULAR_CARDS = Zipf(CARDS, 0.5)


def is_limited(sku):
    """A limited edition is never restocked, so the warehouses race for its last units."""
    return sku % 20 == 10


def opening_stock(sku):
    return 1 if is_limited(sku) else 30 + 20_000 // sku


def list_price(sku):
    return 299 + sku * 7_919 % 120 * 100


def load(cursor, site):
    skus = range(1, PRODUCTS + 1)
    copy_rows(cursor, "stock", ((site, sku, opening_stock(sku)) for sku in skus))
    if site == HEAD_OFFICE:
        copy_rows(cursor, "products", ((site, sku, f"Product {sku}", list_price(sku), 0) for sku in skus))
    division = DIVISION[site]
    if site == POOLS[division][0]:
        copy_rows(cursor, "gift_cards", ((division, card, CARD_VALUE) for card in range(1, CARDS + 1)))


# The transactions.


def choose_basket(rng, site):
    size = rng.choices([1, 2, 3, 4, 6], [40, 27, 17, 10, 6])[0]
    skus = sorted({POPULAR_PRODUCTS.draw(rng) for _ in range(size)})
    return {
        "pool": POOLS[DIVISION[site]],
        "customer": rng.randint(1, CUSTOMERS),
        "skus": skus,
        "quantities": rng.choices([1, 2, 3], [80, 15, 5], k=len(skus)),
    }


def checkout(cursor, request):
    cursor.execute(
        "SELECT checkout(%(site)s, %(pool)s, %(id)s, %(customer)s, %(skus)s, %(quantities)s)", request.params
    )
    return cursor.fetchone()[0]


def choose_product(rng, site):
    return {"pool": POOLS[DIVISION[site]], "sku": POPULAR_PRODUCTS.draw(rng)}


def browse(cursor, request):
    cursor.execute(
        """SELECT name, price, pooled_stock(%(pool)s, sku) FROM products
           WHERE office = 'CHICAGO' AND sku = %(sku)s""",
        request.params,
    )
    return cursor.fetchone()


def choose_redemption(rng, site):
    return {"division": DIVISION[site], "card": POPULAR_CARDS.draw(rng), "bill": rng.randint(500, 6_000)}


def redeem(cursor, request):
    """The till pays what it can of a bill from a gift card, a statement at a time as an ORM would."""
    card = "division = %(division)s AND card = %(card)s"
    cursor.execute("BEGIN")
    cursor.execute(f"SELECT balance FROM gift_cards WHERE {card} FOR UPDATE", request.params)
    balance = cursor.fetchone()[0]
    amount = min(balance, request.args["bill"])
    if amount == 0:
        cursor.execute("ROLLBACK")
        return None
    params = {**request.params, "amount": amount, "left": balance - amount}
    cursor.execute(f"UPDATE gift_cards SET balance = %(left)s WHERE {card}", params)
    cursor.execute(
        "INSERT INTO redemptions VALUES (%(site)s, %(id)s, %(card)s, %(amount)s, %(left)s)", params
    )
    cursor.execute("COMMIT")
    return amount, balance - amount


def choose_delivery(rng, site):
    sku = POPULAR_PRODUCTS.draw(rng)
    return {"sku": sku + 1 if is_limited(sku) else sku, "quantity": rng.choice([12, 24, 48])}


def restock(cursor, request):
    cursor.execute("SELECT restock(%(site)s, %(id)s, %(sku)s, %(quantity)s)", request.params)
    return cursor.fetchone()[0]


def choose_price(rng, site):
    sku = POPULAR_PRODUCTS.draw(rng)
    return {"sku": sku, "price": round(list_price(sku) * rng.uniform(0.7, 1.1))}


def reprice(cursor, request):
    cursor.execute("SELECT reprice(%(id)s, %(sku)s, %(price)s)", request.params)
    return cursor.fetchone()[0]


def choose_division(rng, site):
    return {"pool": POOLS[rng.choice(list(POOLS))], "last_sku": BEST_SELLERS}


def low_stock(cursor, request):
    """The best sellers of which a division has least."""
    cursor.execute(
        """SELECT sku, sum(available) FROM stock WHERE warehouse = ANY (%(pool)s) AND sku <= %(last_sku)s
           GROUP BY sku ORDER BY sum(available), sku LIMIT 20""",
        request.params,
    )
    return cursor.fetchall()


MIX = [
    Kind("checkout", 38, choose_basket, checkout),
    Kind("browse", 52, choose_product, browse),
    Kind("redeem", 5, choose_redemption, redeem),
    Kind("restock", 4, choose_delivery, restock),
    Kind("reprice", 0.5, choose_price, reprice, only_at=HEAD_OFFICE),
    Kind("low_stock", 0.5, choose_division, low_stock, only_at=HEAD_OFFICE),
]


# The invariants.


def check(audit):
    audit.match("restock", "deliveries", delivery_agrees)
    audit.match("redeem", "redemptions", redemption_agrees)
    audit.match("reprice", "price_changes", price_change_agrees)
    check_orders(audit)
    check_stock(audit)
    check_prices(audit)
    check_gift_cards(audit)


def delivery_agrees(request, row):
    return (row.warehouse, {"sku": row.sku, "quantity": row.quantity}) == (request.site, request.args)


def redemption_agrees(request, row):
    return (row.card, row.amount, row.balance_after) == (request.args["card"], *request.answer)


def price_change_agrees(request, row):
    return (row.sku, row.price, row.revision) == (request.args["sku"], request.args["price"], request.answer)


def check_orders(audit):
    lines = defaultdict(list)
    for line in audit.tables["order_lines"]:
        lines[line.order_id].append(line)

    def order_agrees(request, order):
        basket = list(zip(request.args["skus"], request.args["quantities"]))
        saved = sorted((line.sku, line.quantity) for line in lines[order.id])
        return (order.warehouse, order.total, saved) == (request.site, request.answer, basket)

    audit.match("checkout", "orders", order_agrees)
    for order in audit.tables["orders"]:
        total = sum(line.quantity * line.price for line in lines.pop(order.id, []))
        audit.require(order.total == total, "an order's total is the sum of its lines", order)
    for orphans in lines.values():
        audit.require(False, "every line has its order", orphans)


def check_stock(audit):
    change, sold, pooled = Counter(), Counter(), Counter()
    for line in audit.tables["order_lines"]:
        change[line.warehouse, line.sku] -= line.quantity
        sold[DIVISION[line.warehouse], line.sku] += line.quantity
    for delivery in audit.tables["deliveries"]:
        change[delivery.warehouse, delivery.sku] += delivery.quantity

    stock = audit.tables["stock"]
    audit.require(len(stock) == PRODUCTS * len(DIVISION), "no stock row is lost", len(stock))
    for row in stock:
        expected = opening_stock(row.sku) + change[row.warehouse, row.sku]
        audit.require(row.available == expected, "stock is deliveries less sales", (row, expected))
        pooled[DIVISION[row.warehouse], row.sku] += row.available
    for product, available in pooled.items():
        audit.require(available >= 0, "no division sells more than it has", (product, available))

    for request in audit.answered("checkout"):
        if request.answer is None:
            division, args = DIVISION[request.site], request.args
            short = any(
                len(args["pool"]) * opening_stock(sku) - sold[division, sku] < quantity
                for sku, quantity in zip(args["skus"], args["quantities"])
            )
            audit.require(short, "a basket is declined only if something ran out", request)
    for request in audit.answered("browse"):
        audit.require(request.answer and request.answer[2] >= 0, "no page shows an oversold product", request)
    for request in audit.answered("low_stock"):
        sound = request.answer and all(available >= 0 for _, available in request.answer)
        audit.require(sound, "no report shows an oversold product", request)


def check_prices(audit):
    prices = {sku: [list_price(sku)] for sku in range(1, PRODUCTS + 1)}
    for change in sorted(audit.tables["price_changes"], key=lambda change: change.revision):
        prices[change.sku].append(change.price)
    for row in audit.tables["products"]:
        expected = (len(prices[row.sku]) - 1, prices[row.sku][-1])
        audit.require((row.revision, row.price) == expected, "a product shows its last price", row)
    for line in audit.tables["order_lines"]:
        audit.require(line.price in prices[line.sku], "only published prices are charged", line)
    for request in audit.answered("browse"):
        published = request.answer and request.answer[1] in prices[request.args["sku"]]
        audit.require(published, "only published prices are shown", request)


def check_gift_cards(audit):
    balances = defaultdict(lambda: CARD_VALUE)
    for row in sorted(audit.tables["redemptions"], key=lambda row: -row.balance_after):
        card = (DIVISION[row.warehouse], row.card)
        balances[card] -= row.amount
        audit.require(balances[card] == row.balance_after >= 0, "no gift card's money is spent twice", row)
    for row in audit.tables["gift_cards"]:
        audit.require(row.balance == balances[row.division, row.card], "a card holds what is not spent", row)
    for request in audit.answered("redeem"):
        empty = balances[request.args["division"], request.args["card"]] == 0
        audit.require(request.answer or empty, "only an empty card is declined", request)
