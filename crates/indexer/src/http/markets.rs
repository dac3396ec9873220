//! Trades, candles and tickers.

use axum::extract::State;
use deadpool_postgres::Pool;
use jonquil_exchange::MarketId;

use super::ApiResult;
use super::parameters::Parameters;
use super::snapshot::{ListQuery, build_whole_list};
use crate::candles::CANDLE_INTERVALS;

/// The window is the last 1,440 minutes, with the current one. Hourly candles cover it from its first whole hour on, so
/// a market takes at most 84 rows.
const TICKERS_QUERY: &str = "
    SELECT market, from_time, open, high, low, close, volume, quote_volume, trade_count,
        (SELECT close FROM candles WHERE market = listed.market AND interval_seconds = 86400
            ORDER BY time DESC LIMIT 1) AS last_price
    FROM (SELECT (jsonb_array_elements(parameters -> 'markets') -> 'market')::integer AS market,
        date_bin('1 minute', time, 'epoch') - interval '1439 minutes' AS from_time FROM chain) listed,
    date_bin('1 hour', from_time + interval '59 minutes', 'epoch') first_hour,
    LATERAL (
        SELECT (array_agg(open ORDER BY time))[1] AS open, max(high) AS high, min(low) AS low,
            (array_agg(close ORDER BY time DESC))[1] AS close, coalesce(sum(volume), 0) AS volume,
            coalesce(sum(quote_volume), 0) AS quote_volume, coalesce(sum(trade_count), 0)::bigint AS trade_count
        FROM (
            SELECT * FROM candles
            WHERE market = listed.market AND interval_seconds = 60 AND time >= from_time AND time < first_hour
            UNION ALL
            SELECT * FROM candles WHERE market = listed.market AND interval_seconds = 3600 AND time >= first_hour
        ) parts
    ) totals
    ORDER BY market";

pub async fn list_tickers(State(pool): State<Pool>, parameters: Parameters) -> ApiResult {
    parameters.check_unknown()?;
    build_whole_list(&pool, TICKERS_QUERY).await
}

pub async fn list_trades(State(pool): State<Pool>, mut parameters: Parameters) -> ApiResult {
    let (market, page) = (parameters.take_required::<MarketId>("market")?, parameters.take_page()?);
    parameters.check_unknown()?;
    let sql = format!("SELECT * FROM trades WHERE market = {market} {}", page.build_clauses("time"));
    ListQuery { market: Some(market), ..ListQuery::new(sql, page) }.build_response(&pool).await
}

pub async fn list_candles(State(pool): State<Pool>, mut parameters: Parameters) -> ApiResult {
    let (market, page) = (parameters.take_required::<MarketId>("market")?, parameters.take_page()?);
    let seconds = parameters.take_choice("interval", &CANDLE_INTERVALS)?;
    parameters.check_unknown()?;
    let sql = format!(
        "SELECT * FROM (SELECT *, extract(epoch FROM time)::bigint AS id FROM candles) candles
        WHERE market = {market} AND interval_seconds = {seconds} {}",
        page.build_clauses("time")
    );
    ListQuery { market: Some(market), is_partitioned: false, ..ListQuery::new(sql, page) }
        .build_response(&pool)
        .await
}
