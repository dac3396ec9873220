//! The lists of one account.

use axum::extract::State;
use deadpool_postgres::Pool;
use jonquil_exchange::MarketId;

use super::ApiResult;
use super::parameters::{Page, Parameters, format_address_literal};
use super::snapshot::{ListQuery, build_whole_list};

fn take_account(parameters: &mut Parameters) -> ApiResult<String> {
    parameters.take_required("address").map(format_address_literal)
}

/// Returns the optional `market`, and its part of a `WHERE` clause.
fn take_market_filter(parameters: &mut Parameters) -> ApiResult<(Option<MarketId>, String)> {
    let market = parameters.take_optional("market")?;
    Ok((market, market.map_or(String::new(), |market| format!("AND market = {market}"))))
}

/// Returns the query of a page of the balance changes that meet `condition`, each with its transaction's ID and memo.
pub fn build_changes_query(condition: &str, page: &Page) -> String {
    format!(
        "SELECT change.*, cause.transaction_id, cause.memo
        FROM (SELECT * FROM balance_changes WHERE {condition} {}) change
        LEFT JOIN LATERAL (
            SELECT id AS transaction_id, CASE WHEN change.kind IN ('transfer', 'mint', 'burn') THEN memo END AS memo
            FROM transactions WHERE time = change.time AND index = change.transaction_index LIMIT 1
        ) cause ON true {}",
        page.build_clauses("time"),
        page.build_order("time")
    )
}

pub async fn list_balances(State(pool): State<Pool>, mut parameters: Parameters) -> ApiResult {
    let account = take_account(&mut parameters)?;
    parameters.check_unknown()?;
    build_whole_list(
        &pool,
        &format!("SELECT asset, balance FROM balances WHERE account = {account} ORDER BY asset"),
    )
    .await
}

pub async fn list_fills(State(pool): State<Pool>, mut parameters: Parameters) -> ApiResult {
    let (account, page) = (take_account(&mut parameters)?, parameters.take_page()?);
    let (market, filter) = take_market_filter(&mut parameters)?;
    parameters.check_unknown()?;
    let clauses = page.build_clauses("time");
    let sql = format!(
        "SELECT *, CASE side WHEN 'buy' THEN market + 1 ELSE 0 END AS fee_asset,
            CASE side WHEN 'buy' THEN 0 ELSE market + 1 END AS rebate_asset
        FROM (
            (SELECT time, id, height, transaction_id, market, price, quantity, quote_amount, 'taker' AS role,
                taker_side AS side, taker_order_id AS order_id, taker_fee AS fee, 0 AS rebate
            FROM trades WHERE taker = {account} {filter} {clauses})
            UNION ALL
            (SELECT time, id, height, transaction_id, market, price, quantity, quote_amount, 'maker',
                CASE taker_side WHEN 'buy' THEN 'sell' ELSE 'buy' END, maker_order_id, maker_fee, maker_rebate
            FROM trades WHERE maker = {account} {filter} {clauses})
        ) fills {}",
        page.build_order("time")
    );
    ListQuery { market, ..ListQuery::new(sql, page) }.build_response(&pool).await
}

pub async fn list_orders(State(pool): State<Pool>, mut parameters: Parameters) -> ApiResult {
    let (account, page) = (take_account(&mut parameters)?, parameters.take_page()?);
    let (market, filter) = take_market_filter(&mut parameters)?;
    let is_ended = parameters.take_choice("status", &[("open", false), ("ended", true)])?;
    parameters.check_unknown()?;
    let (table, time_column) = if is_ended { ("ended_orders", "time") } else { ("open_orders", "placed_at") };
    let sql = format!(
        "SELECT * FROM {table} WHERE account = {account} {filter} {}",
        page.build_clauses(time_column)
    );
    ListQuery { sql, page, time_column, market, is_partitioned: is_ended }.build_response(&pool).await
}

pub async fn list_transfers(State(pool): State<Pool>, mut parameters: Parameters) -> ApiResult {
    let (account, page) = (take_account(&mut parameters)?, parameters.take_page()?);
    parameters.check_unknown()?;
    let sql =
        build_changes_query(&format!("account = {account} AND kind IN ('transfer', 'mint', 'burn')"), &page);
    ListQuery::new(sql, page).build_response(&pool).await
}
