-- Money is in the smallest unit of its region's currency.

-- What other regions may know of an account. It seldom changes.
CREATE TABLE accounts (
    region text, account integer,
    holder text NOT NULL,
    frozen boolean NOT NULL,
    revision integer NOT NULL,
    PRIMARY KEY (region, account)
);

CREATE TABLE balances (
    region text, account integer,
    balance bigint NOT NULL,
    PRIMARY KEY (region, account)
);

-- The worth of each region's currency, in a common unit.
CREATE TABLE rates (
    region text, currency_of text,
    worth bigint NOT NULL CHECK (worth > 0),
    revision integer NOT NULL,
    PRIMARY KEY (region, currency_of)
);

-- Payments from one region to another are numbered without gaps. One that stays
-- in its region is numbered by its id. The revisions are kept for the auditors.
CREATE TABLE payments (
    region text, to_region text, seq bigint,
    id bigint NOT NULL,
    payer integer NOT NULL,
    payee integer NOT NULL,
    debit bigint NOT NULL CHECK (debit > 0),
    credit bigint NOT NULL,
    payer_revision integer NOT NULL,
    payee_revision integer NOT NULL,
    from_rate_revision integer,
    to_rate_revision integer,
    made_at timestamptz NOT NULL DEFAULT now(),
    PRIMARY KEY (region, to_region, seq)
);
CREATE INDEX ON payments (payer, id);

-- The two ends of each corridor between regions. Totals are in the payee's currency.
CREATE TABLE sent (
    region text, to_region text,
    seq bigint NOT NULL,
    total bigint NOT NULL,
    PRIMARY KEY (region, to_region)
);

CREATE TABLE received (
    region text, from_region text,
    seq bigint NOT NULL,
    total bigint NOT NULL,
    PRIMARY KEY (region, from_region)
);

CREATE TABLE reviews (
    region text, id bigint,
    account integer NOT NULL,
    frozen boolean NOT NULL,
    revision integer NOT NULL,
    PRIMARY KEY (region, id)
);

CREATE TABLE rate_changes (
    region text, id bigint,
    currency_of text NOT NULL,
    worth bigint NOT NULL,
    revision integer NOT NULL,
    PRIMARY KEY (region, id)
);

-- Returns what the payee gets, or NULL if the payment is declined.
CREATE FUNCTION pay(p_region text, p_id bigint, p_payer integer, p_to_region text,
                    p_payee integer, p_amount bigint) RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE
    v_payer_revision integer;
    v_payee_revision integer;
    v_from_worth bigint;
    v_from_revision integer;
    v_to_worth bigint;
    v_to_revision integer;
    v_credit bigint := p_amount;
    v_seq bigint := p_id;
BEGIN
    SELECT revision INTO v_payer_revision FROM accounts
        WHERE region = p_region AND account = p_payer AND NOT frozen;
    SELECT revision INTO v_payee_revision FROM accounts
        WHERE region = p_to_region AND account = p_payee AND NOT frozen;
    IF v_payer_revision IS NULL OR v_payee_revision IS NULL THEN
        RETURN NULL;
    END IF;

    UPDATE balances SET balance = balance - p_amount
        WHERE region = p_region AND account = p_payer AND balance >= p_amount;
    IF NOT FOUND THEN
        RETURN NULL;
    END IF;

    IF p_to_region = p_region THEN
        UPDATE balances SET balance = balance + v_credit
            WHERE region = p_region AND account = p_payee;
    ELSE
        SELECT worth, revision INTO v_from_worth, v_from_revision FROM rates
            WHERE region = 'LONDON' AND currency_of = p_region;
        SELECT worth, revision INTO v_to_worth, v_to_revision FROM rates
            WHERE region = 'LONDON' AND currency_of = p_to_region;
        v_credit := p_amount * v_from_worth / v_to_worth;
        UPDATE sent SET seq = seq + 1, total = total + v_credit
            WHERE region = p_region AND to_region = p_to_region RETURNING seq INTO v_seq;
    END IF;

    INSERT INTO payments (region, to_region, seq, id, payer, payee, debit, credit, payer_revision,
                          payee_revision, from_rate_revision, to_rate_revision)
        VALUES (p_region, p_to_region, v_seq, p_id, p_payer, p_payee, p_amount, v_credit,
                v_payer_revision, v_payee_revision, v_from_revision, v_to_revision);
    RETURN v_credit;
END $$;

-- Credits a run of another region's payments, skipping those that are credited
-- already. Returns the number of the last one credited so far.
CREATE FUNCTION settle(p_region text, p_from_region text, p_seqs bigint[], p_payees integer[],
                       p_credits bigint[]) RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE
    v_seq bigint;
    v_total bigint;
BEGIN
    SELECT seq, total INTO v_seq, v_total FROM received
        WHERE region = p_region AND from_region = p_from_region;
    FOR i IN 1 .. array_length(p_seqs, 1) LOOP
        IF p_seqs[i] = v_seq + 1 THEN
            UPDATE balances SET balance = balance + p_credits[i]
                WHERE region = p_region AND account = p_payees[i];
            v_seq := v_seq + 1;
            v_total := v_total + p_credits[i];
        END IF;
    END LOOP;
    UPDATE received SET seq = v_seq, total = v_total
        WHERE region = p_region AND from_region = p_from_region;
    RETURN v_seq;
END $$;

-- Freezes or clears an account, and returns its new revision.
CREATE FUNCTION review(p_region text, p_id bigint, p_account integer, p_frozen boolean)
RETURNS integer LANGUAGE plpgsql AS $$
DECLARE
    v_revision integer;
BEGIN
    UPDATE accounts SET frozen = p_frozen, revision = revision + 1
        WHERE region = p_region AND account = p_account RETURNING revision INTO v_revision;
    INSERT INTO reviews VALUES (p_region, p_id, p_account, p_frozen, v_revision);
    RETURN v_revision;
END $$;

-- Publishes an exchange rate, and returns its new revision.
CREATE FUNCTION set_rate(p_id bigint, p_currency_of text, p_worth bigint)
RETURNS integer LANGUAGE plpgsql AS $$
DECLARE
    v_revision integer;
BEGIN
    UPDATE rates SET worth = p_worth, revision = revision + 1
        WHERE region = 'LONDON' AND currency_of = p_currency_of RETURNING revision INTO v_revision;
    INSERT INTO rate_changes VALUES ('LONDON', p_id, p_currency_of, p_worth, v_revision);
    RETURN v_revision;
END $$;
