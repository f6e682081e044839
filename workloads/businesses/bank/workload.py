"""A bank whose payments look up seldom-changing rows of every other region."""

from collections import Counter

from model import Kind, Zipf, copy_rows

RATE = 1200
MAIN = "pay"
TABLES = ["accounts", "balances", "rates", "payments", "sent", "received", "reviews", "rate_changes"]

HEAD_OFFICE = "LONDON"
OPENING_WORTH = {"LONDON": 12700, "FRANKFURT": 10800, "NEWYORK": 10000, "TORONTO": 7300, "DUBAI": 2720}
REGIONS = list(OPENING_WORTH)
ACCOUNTS = 10_000  # In each region.
MERCHANTS = 50  # The first accounts, which take much of the money.
FOREIGN_SHARE = 0.25

PAYERS = Zipf(ACCOUNTS, 0.6)
PAYEES = Zipf(ACCOUNTS, 1.0)
FOREIGN_REGIONS = Zipf(len(REGIONS) - 1, 1.0)


def opening_balance(account):
    return 50_000_000 if account <= MERCHANTS else 2_000 + account * 7_919 % 500_000


def frozen_at_first(account):
    return account % 199 == 0


def others(region):
    return [other for other in REGIONS if other != region]


def load(cursor, site):
    accounts = range(1, ACCOUNTS + 1)
    copy_rows(cursor, "accounts", ((site, a, f"Customer {a}", frozen_at_first(a), 0) for a in accounts))
    copy_rows(cursor, "balances", ((site, a, opening_balance(a)) for a in accounts))
    for table in ("sent", "received"):
        copy_rows(cursor, table, ((site, other, 0, 0) for other in others(site)))
    if site == HEAD_OFFICE:
        copy_rows(cursor, "rates", ((site, region, worth, 0) for region, worth in OPENING_WORTH.items()))


# The transactions.


def choose_payment(rng, site):
    foreign = rng.random() < FOREIGN_SHARE
    return {
        "payer": PAYERS.draw(rng),
        "to_region": others(site)[FOREIGN_REGIONS.draw(rng) - 1] if foreign else site,
        "payee": PAYEES.draw(rng),
        "amount": 100 + int(rng.lognormvariate(8, 1.2)),
    }


def pay(cursor, request):
    cursor.execute(
        "SELECT pay(%(site)s, %(id)s, %(payer)s, %(to_region)s, %(payee)s, %(amount)s)", request.params
    )
    return cursor.fetchone()[0]


def choose_statement(rng, site):
    return {"account": PAYERS.draw(rng)}


def statement(cursor, request):
    """An account's balance, beside each of its latest payments."""
    cursor.execute(
        """SELECT b.balance, p.id, p.debit FROM balances b
           LEFT JOIN (SELECT id, debit FROM payments WHERE region = %(site)s AND payer = %(account)s
                      ORDER BY id DESC LIMIT 10) p ON true
           WHERE b.region = %(site)s AND b.account = %(account)s""",
        request.params,
    )
    return cursor.fetchall()


def choose_settlement(rng, site):
    return {"from_region": rng.choice(others(site))}


def settle(cursor, request):
    """Reads another region's new payments from a report copy, then credits them."""
    cursor.execute(
        """SELECT seq, payee, credit FROM payments
           WHERE region = %(from_region)s AND to_region = %(site)s
             AND seq > (SELECT seq FROM received WHERE region = %(site)s AND from_region = %(from_region)s)
           ORDER BY seq LIMIT 200""",
        request.params,
    )
    payments = cursor.fetchall()
    if not payments:
        return None
    cursor.execute(
        "SELECT settle(%s, %s, %s::bigint[], %s::integer[], %s::bigint[])",
        [request.site, request.args["from_region"], *map(list, zip(*payments))],
    )
    return payments[-1][0], cursor.fetchone()[0]


def choose_review(rng, site):
    account = PAYERS.draw(rng)
    return {"account": account, "frozen": account > MERCHANTS and rng.random() < 0.3}


def review(cursor, request):
    cursor.execute("SELECT review(%(site)s, %(id)s, %(account)s, %(frozen)s)", request.params)
    return cursor.fetchone()[0]


def choose_rate(rng, site):
    region = rng.choice(REGIONS)
    return {"currency_of": region, "worth": round(OPENING_WORTH[region] * rng.uniform(0.99, 1.01))}


def set_rate(cursor, request):
    cursor.execute("SELECT set_rate(%(id)s, %(currency_of)s, %(worth)s)", request.params)
    return cursor.fetchone()[0]


def choose_nothing(rng, site):
    return {}


def in_transit(cursor, request):
    """The money that each region has sent and the other has not yet credited."""
    cursor.execute(
        """SELECT s.region, s.to_region, s.total - r.total FROM sent s
           JOIN received r ON r.region = s.to_region AND r.from_region = s.region"""
    )
    return cursor.fetchall()


MIX = [
    Kind("pay", 58, choose_payment, pay),
    Kind("statement", 36, choose_statement, statement),
    Kind("settle", 4, choose_settlement, settle),
    Kind("review", 1, choose_review, review),
    Kind("set_rate", 0.5, choose_rate, set_rate, only_at=HEAD_OFFICE),
    Kind("in_transit", 0.5, choose_nothing, in_transit, only_at=HEAD_OFFICE),
]


# The invariants.


def check(audit):
    audit.match("pay", "payments", payment_agrees)
    audit.match("review", "reviews", revision_agrees)
    audit.match("set_rate", "rate_changes", revision_agrees)
    check_balances(audit)
    check_corridors(audit)
    check_frozen_accounts(audit)
    check_exchange(audit)
    check_declines(audit)
    check_statements(audit)


def payment_agrees(request, row):
    asked = {"payer": row.payer, "to_region": row.to_region, "payee": row.payee, "amount": row.debit}
    return (request.site, request.args, request.answer) == (row.region, asked, row.credit)


def revision_agrees(request, row):
    return row.revision == request.answer and all(getattr(row, k) == v for k, v in request.args.items())


def check_balances(audit):
    credited_to = {(r.from_region, r.region): r.seq for r in audit.tables["received"]}
    change = Counter()
    for p in audit.tables["payments"]:
        change[p.region, p.payer] -= p.debit
        if p.region == p.to_region or p.seq <= credited_to[p.region, p.to_region]:
            change[p.to_region, p.payee] += p.credit
    balances = audit.tables["balances"]
    audit.require(len(balances) == ACCOUNTS * len(REGIONS), "no account is lost", len(balances))
    for row in balances:
        expected = opening_balance(row.account) + change[row.region, row.account]
        audit.require(row.balance == expected, "a balance is the sum of its payments", (row, expected))
        audit.require(row.balance >= 0, "no account is overdrawn", row)


def check_corridors(audit):
    received = {(r.from_region, r.region): r for r in audit.tables["received"]}
    for sent in audit.tables["sent"]:
        corridor = (sent.region, sent.to_region)
        payments = sorted((p.seq, p.credit) for p in audit.tables["payments"] if p[:2] == corridor)
        numbered = [seq for seq, _ in payments] == list(range(1, sent.seq + 1))
        audit.require(numbered, "a corridor's payments are numbered without gaps", sent)
        for end in (sent, received[corridor]):
            total = sum(credit for _, credit in payments[: end.seq])
            audit.require(end.seq <= sent.seq and end.total == total, "a corridor's totals add up", end)
    for request in audit.answered("settle"):
        if request.answer:
            offered, confirmed = request.answer
            final = received[request.args["from_region"], request.site].seq
            audit.require(offered <= confirmed <= final, "a settlement stays settled", request)
    for request in audit.answered("in_transit"):
        for corridor in request.answer:
            audit.require(corridor[2] >= 0, "no report shows money arriving before it left", corridor)


def check_frozen_accounts(audit):
    frozen = {(r.region, r.account, r.revision): r.frozen for r in audit.tables["reviews"]}
    reviews = Counter((r.region, r.account) for r in audit.tables["reviews"])

    def was_frozen(region, account, revision):
        return frozen.get((region, account, revision)) if revision else frozen_at_first(account)

    for row in audit.tables["accounts"]:
        expected = (reviews[row.region, row.account], was_frozen(row.region, row.account, row.revision))
        audit.require((row.revision, row.frozen) == expected, "an account shows its last review", row)
    for p in audit.tables["payments"]:
        for party in ((p.region, p.payer, p.payer_revision), (p.to_region, p.payee, p.payee_revision)):
            audit.require(was_frozen(*party) is False, "no payment involves a frozen account", p)


def check_exchange(audit):
    worth = {(region, 0): opening for region, opening in OPENING_WORTH.items()}
    worth |= {(c.currency_of, c.revision): c.worth for c in audit.tables["rate_changes"]}
    for row in audit.tables["rates"]:
        last = max(revision for region, revision in worth if region == row.currency_of)
        current = (row.revision, row.worth) == (last, worth[row.currency_of, last])
        audit.require(current, "a rate shows its last change", row)
    for p in audit.tables["payments"]:
        expected = p.debit
        if p.region != p.to_region:
            rates = worth.get((p.region, p.from_rate_revision)), worth.get((p.to_region, p.to_rate_revision))
            expected = p.debit * rates[0] // rates[1] if all(rates) else None
        audit.require(p.credit == expected, "a payment is exchanged at published rates", p)


def check_declines(audit):
    ever_frozen = {(r.region, r.account) for r in audit.tables["reviews"] if r.frozen}
    spent = Counter()
    for p in audit.tables["payments"]:
        spent[p.region, p.payer] += p.debit
    for request in audit.answered("pay"):
        if request.answer is None:
            args = request.args
            payer, payee = (request.site, args["payer"]), (args["to_region"], args["payee"])
            short = opening_balance(args["payer"]) - spent[payer] < args["amount"]
            frozen = any(party in ever_frozen or frozen_at_first(party[1]) for party in (payer, payee))
            audit.require(short or frozen, "a payment is declined only for a reason", request)


def check_statements(audit):
    payments = {(p.region, p.payer, p.id, p.debit) for p in audit.tables["payments"]}
    for request in audit.answered("statement"):
        audit.require(request.answer, "every account has a statement", request)
        for balance, payment, debit in request.answer:
            real = payment is None or (request.site, request.args["account"], payment, debit) in payments
            audit.require(real and balance >= 0, "a statement shows real payments and no overdraft", request)
