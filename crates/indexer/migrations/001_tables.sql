-- Amounts, prices, quantities and order IDs are integers in the chain's smallest units. Accounts are 32-byte keys.
-- An `id` counts the rows of its kind from the genesis on, so every indexer of a chain assigns the same ones.

-- The cursor. Its one row changes in the same transaction as the rows of the blocks up to `height`.
CREATE TABLE chain (
    chain_id bytea NOT NULL,
    height bigint NOT NULL DEFAULT 0,
    block_id bytea NOT NULL,
    time timestamptz NOT NULL DEFAULT 'epoch',
    rules_version integer NOT NULL DEFAULT 0,
    trade_count bigint NOT NULL DEFAULT 0,
    order_count bigint NOT NULL DEFAULT 0,
    change_count bigint NOT NULL,
    -- The partitioned tables have every row from this time on.
    retained_from timestamptz NOT NULL DEFAULT 'epoch',
    -- The result of getParameters, at least as new as the last indexed change.
    parameters jsonb NOT NULL
);
CREATE UNIQUE INDEX ON chain ((true));

-- Each partitioned table has the partition TABLE_number for each of these rows.
CREATE TABLE partitions (
    number bigint PRIMARY KEY,
    end_time timestamptz NOT NULL
);

CREATE TABLE blocks (
    time timestamptz NOT NULL,
    height bigint NOT NULL,
    id bytea NOT NULL,
    proposer integer NOT NULL,
    rules_version integer NOT NULL,
    transaction_count integer NOT NULL,
    state_root bytea NOT NULL
) PARTITION BY RANGE (time);
CREATE INDEX ON blocks (height);

CREATE TABLE transactions (
    time timestamptz NOT NULL,
    height bigint NOT NULL,
    index integer NOT NULL,
    id bytea NOT NULL,
    signer bytea NOT NULL,
    -- The account that it acted for, which differs from `signer` for an authorized trade key.
    account bytea NOT NULL,
    -- The sponsor if that paid, or else `account`. `fee`, `deposit` and `refund` are its amounts of asset 0.
    payer bytea NOT NULL,
    -- An operation's name, 'skip' or 'malformed'.
    operation text NOT NULL,
    -- NULL unless the whole transaction failed.
    failure_reason text,
    fee numeric NOT NULL,
    deposit numeric NOT NULL,
    refund numeric NOT NULL,
    memo bytea NOT NULL
) PARTITION BY RANGE (time);
-- A node's getTransaction finds both by ID. An index on `id` would add a quarter to the time of the writer.
CREATE INDEX ON transactions (time, index);

CREATE TABLE trades (
    time timestamptz NOT NULL,
    id bigint NOT NULL,
    height bigint NOT NULL,
    transaction_index integer NOT NULL,
    market integer NOT NULL,
    transaction_id bytea NOT NULL,
    taker_side text NOT NULL,
    price numeric NOT NULL,
    quantity numeric NOT NULL,
    quote_amount numeric NOT NULL,
    taker bytea NOT NULL,
    taker_order_id numeric NOT NULL,
    maker bytea NOT NULL,
    maker_order_id numeric NOT NULL,
    -- Each fee is in the asset that its side receives, and the rebate in that of `taker_fee`.
    taker_fee numeric NOT NULL,
    maker_fee numeric NOT NULL,
    maker_rebate numeric NOT NULL
) PARTITION BY RANGE (time);
CREATE INDEX ON trades (market, time, id);
CREATE INDEX ON trades (taker, time, id);
CREATE INDEX ON trades (maker, time, id);

-- A replacement that keeps `order_id` continues its row.
CREATE TABLE open_orders (
    -- The last change.
    time timestamptz NOT NULL,
    id bigint NOT NULL,
    placed_at timestamptz NOT NULL,
    market integer NOT NULL,
    account bytea NOT NULL,
    order_id numeric NOT NULL,
    side text NOT NULL,
    time_in_force text NOT NULL,
    price numeric NOT NULL,
    filled_quantity numeric NOT NULL,
    filled_quote_amount numeric NOT NULL,
    remaining_quantity numeric NOT NULL,
    -- 'open', or the reason of the order's end.
    status text NOT NULL
);
CREATE TABLE ended_orders (LIKE open_orders) PARTITION BY RANGE (time);
ALTER TABLE open_orders ADD PRIMARY KEY (id);
CREATE INDEX ON open_orders (account, placed_at, id);
CREATE INDEX ON ended_orders (account, time, id);
CREATE VIEW orders AS SELECT * FROM open_orders UNION ALL SELECT * FROM ended_orders;

-- Changes of free plus held. Holds and deposits do not change that sum.
CREATE TABLE balance_changes (
    time timestamptz NOT NULL,
    id bigint NOT NULL,
    height bigint NOT NULL,
    -- NULL for the kinds 'genesis' and 'fee_income'.
    transaction_index integer,
    asset integer NOT NULL,
    account bytea NOT NULL,
    -- 'genesis', 'transfer', 'mint', 'burn', 'trade', 'fee' or 'fee_income'.
    kind text NOT NULL,
    -- The signed change, after `trading_fee`, which is negative for a rebate.
    amount numeric NOT NULL,
    trading_fee numeric NOT NULL,
    -- The balance after this change.
    balance numeric NOT NULL,
    counterparty bytea,
    trade_id bigint
) PARTITION BY RANGE (time);
CREATE INDEX ON balance_changes (account, asset, time, id);
CREATE INDEX ON balance_changes (account, time, id) WHERE kind IN ('transfer', 'mint', 'burn');

-- Free plus held at chain.height. The spare room lets an update stay in its page, and so skip the index.
CREATE TABLE balances (
    account bytea NOT NULL,
    asset integer NOT NULL,
    balance numeric NOT NULL,
    PRIMARY KEY (account, asset)
) WITH (fillfactor = 70);

-- An interval without a trade has no row.
CREATE TABLE candles (
    market integer NOT NULL,
    interval_seconds integer NOT NULL,
    time timestamptz NOT NULL,
    open numeric NOT NULL,
    high numeric NOT NULL,
    low numeric NOT NULL,
    close numeric NOT NULL,
    volume numeric NOT NULL,
    quote_volume numeric NOT NULL,
    trade_count bigint NOT NULL,
    PRIMARY KEY (market, interval_seconds, time)
) WITH (fillfactor = 70);

-- Returns the key in a bech32m address. It does not verify the checksum.
CREATE FUNCTION decode_address(address text) RETURNS bytea LANGUAGE sql IMMUTABLE STRICT AS $$
    SELECT substring(varbit_send(string_agg(
        (strpos('qpzry9x8gf2tvdw0s3jn54khce6mua7l', substr(lower(address), n, 1)) - 1)::bit(5)::text, '' ORDER BY n
    )::varbit) FROM 5 FOR 32)
    FROM generate_series(4, 55) n
$$;
