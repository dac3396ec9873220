//! Merges new trades into the candles of every interval.

use std::collections::BTreeMap;

use anyhow::Result;
use jonquil_types::Timestamp;
use tokio_postgres::Transaction;

use crate::rows::TradeRow;
use crate::values::{Numeric, convert_to_system_time};

/// Each has a name and a length in seconds.
pub const CANDLE_INTERVALS: [(&str, i32); 6] =
    [("1m", 60), ("5m", 300), ("15m", 900), ("1h", 3600), ("4h", 14_400), ("1d", 86_400)];

struct Candle {
    open: u64,
    high: u64,
    low: u64,
    close: u64,
    volume: i128,
    quote_volume: i128,
    trade_count: i64,
}

fn compute_interval_start(time: Timestamp, interval_seconds: i32) -> Timestamp {
    Timestamp(time.0 - time.0 % (interval_seconds as u64 * 1_000_000))
}

/// `trades` are in execution order, and follow all stored ones.
pub async fn update_candles(transaction: &Transaction<'_>, trades: &[TradeRow]) -> Result<()> {
    let mut candles = BTreeMap::new();
    for TradeRow { origin, taker, fill, quote_amount, .. } in trades {
        let price = fill.price;
        for (_, seconds) in CANDLE_INTERVALS {
            let empty = Candle {
                open: price,
                high: price,
                low: price,
                close: price,
                volume: 0,
                quote_volume: 0,
                trade_count: 0,
            };
            let key = (i32::from(taker.market), seconds, compute_interval_start(origin.time, seconds));
            let candle = candles.entry(key).or_insert(empty);
            (candle.high, candle.low, candle.close) = (candle.high.max(price), candle.low.min(price), price);
            candle.volume += i128::from(fill.quantity);
            candle.quote_volume += quote_amount;
            candle.trade_count += 1;
        }
    }
    let list_amounts =
        |select: fn(&Candle) -> i128| Vec::from_iter(candles.values().map(select).map(Numeric));
    transaction
        .execute(
            "INSERT INTO candles AS old SELECT * FROM unnest($1::integer[], $2::integer[], $3::timestamptz[],
                $4::numeric[], $5::numeric[], $6::numeric[], $7::numeric[], $8::numeric[], $9::numeric[], $10::bigint[])
            ON CONFLICT (market, interval_seconds, time) DO UPDATE SET high = greatest(old.high, excluded.high),
                low = least(old.low, excluded.low), close = excluded.close, volume = old.volume + excluded.volume,
                quote_volume = old.quote_volume + excluded.quote_volume,
                trade_count = old.trade_count + excluded.trade_count",
            &[
                &Vec::from_iter(candles.keys().map(|key| key.0)),
                &Vec::from_iter(candles.keys().map(|key| key.1)),
                &Vec::from_iter(candles.keys().map(|key| convert_to_system_time(key.2))),
                &list_amounts(|candle| candle.open.into()),
                &list_amounts(|candle| candle.high.into()),
                &list_amounts(|candle| candle.low.into()),
                &list_amounts(|candle| candle.close.into()),
                &list_amounts(|candle| candle.volume),
                &list_amounts(|candle| candle.quote_volume),
                &Vec::from_iter(candles.values().map(|candle| candle.trade_count)),
            ],
        )
        .await?;
    Ok(())
}
