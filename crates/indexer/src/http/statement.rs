//! The statement of one account and asset. Each change stores the balance after it, so a balance at any time is one
//! index lookup, and retention has nothing to carry forward.

use axum::body::Body;
use axum::extract::State;
use axum::http::header;
use axum::response::IntoResponse;
use deadpool_postgres::Pool;
use futures_util::{StreamExt, stream};
use jonquil_client::csv_cells::format_memo_cell;
use jonquil_client::units::Units;
use jonquil_exchange::AssetId;
use jonquil_types::{Address, PublicKey, Timestamp};
use serde_json::json;
use tokio_postgres::Row;

use super::accounts::build_changes_query;
use super::parameters::{Page, Parameters, format_address_literal, format_time_literal};
use super::snapshot::{RowPage, Snapshot};
use super::{ApiError, ApiResult, build_json_response};
use crate::values::{Numeric, convert_to_timestamp};

const CSV_HEADER: &str = "time,kind,symbol,balance,amount,trading_fee,height,transaction_id,counterparty,trade_id,memo_cell,memo_hex\n";

struct Statement {
    asset: AssetId,
    /// Selects the account's rows of the asset.
    condition: String,
    from_time: Timestamp,
    /// At most the time of the last indexed block, so that the rows of the range are final.
    to_time: Timestamp,
    opening_balance: i128,
    closing_balance: i128,
    units: Units,
}

async fn read_balance_before(snapshot: &Snapshot<'_>, condition: &str, time: Timestamp) -> ApiResult<i128> {
    let sql = format!(
        "SELECT coalesce(
            (SELECT balance - amount FROM balance_changes WHERE {condition} AND time >= {} ORDER BY time, id LIMIT 1),
            (SELECT balance FROM balances WHERE {condition}), 0)",
        format_time_literal(time)
    );
    Ok(snapshot.query_rows(&sql).await?[0].try_get::<_, Numeric>(0)?.0)
}

fn take_subject(mut parameters: Parameters) -> ApiResult<(Address, AssetId)> {
    let subject = (parameters.take_required("address")?, parameters.take_required("asset")?);
    parameters.check_unknown().map(|()| subject)
}

impl Statement {
    async fn read_balances(
        snapshot: &Snapshot<'_>,
        (address, asset): (Address, AssetId),
        page: &Page,
    ) -> ApiResult<Self> {
        let parameters = snapshot.read_parameters().await?;
        if asset >= parameters.base.asset_count {
            return Err(ApiError::for_parameter(
                "asset",
                format!("expected one below {}", parameters.base.asset_count),
            ));
        }
        page.check_retention(snapshot.retained_from)?;
        let from_time = page.from_time.unwrap_or(snapshot.retained_from);
        if from_time > snapshot.time {
            let reason = format!("it is after the last indexed block, at {}", snapshot.time.to_rfc3339());
            return Err(ApiError::for_parameter("fromTime", reason));
        }
        let to_time = page.to_time.map_or(snapshot.time, |time| time.min(snapshot.time));
        let condition = format!("account = {} AND asset = {asset}", format_address_literal(address));
        let opening_balance = read_balance_before(snapshot, &condition, from_time).await?;
        let closing_balance = read_balance_before(snapshot, &condition, Timestamp(to_time.0 + 1)).await?;
        Ok(Self {
            asset,
            condition,
            from_time,
            to_time,
            opening_balance,
            closing_balance,
            units: Units::new(&parameters),
        })
    }

    async fn read_entries(&self, snapshot: &Snapshot<'_>, page: Page) -> ApiResult<RowPage> {
        let page = Page { from_time: Some(self.from_time), to_time: Some(self.to_time), ..page };
        page.check_retention(snapshot.retained_from)?;
        snapshot.query_page(&build_changes_query(&self.condition, &page), &page, "time").await
    }

    fn format_amount(&self, amount: i128) -> String {
        let sign = if amount < 0 { "-" } else { "" };
        format!("{sign}{}", self.units.get_asset_unit(self.asset).format_number(amount.unsigned_abs()))
    }

    /// Returns the cells of a row that has only a balance.
    fn build_balance_record(&self, time: Timestamp, kind: &str, balance: i128) -> Vec<String> {
        let symbol = self.units.get_asset_unit(self.asset).symbol;
        let mut cells = vec![time.to_rfc3339(), kind.into(), symbol.into(), self.format_amount(balance)];
        cells.resize(CSV_HEADER.split(',').count(), String::new());
        cells
    }

    fn build_entry_record(&self, row: &Row) -> anyhow::Result<Vec<String>> {
        let get_amount = |column| row.get::<_, Numeric>(column).0;
        let get_bytes = |column| row.get::<_, Option<&[u8]>>(column);
        let counterparty =
            get_bytes("counterparty").map(|bytes| bytes.try_into().map(PublicKey)).transpose()?;
        let memo = get_bytes("memo").unwrap_or_default();
        let mut cells = self.build_balance_record(
            convert_to_timestamp(row.get("time")),
            row.get("kind"),
            get_amount("balance"),
        );
        cells.splice(
            4..,
            [
                self.format_amount(get_amount("amount")),
                self.format_amount(get_amount("trading_fee")),
                row.get::<_, i64>("height").to_string(),
                hex::encode(get_bytes("transaction_id").unwrap_or_default()),
                counterparty.map(|it| it.to_string()).unwrap_or_default(),
                row.get::<_, Option<i64>>("trade_id").map(|it| it.to_string()).unwrap_or_default(),
                format_memo_cell(memo),
                hex::encode(memo),
            ],
        );
        Ok(cells)
    }

    /// Returns the CSV rows of `page`, and the next page. The last one ends with the closing balance.
    async fn export_page(&self, pool: &Pool, page: Page) -> ApiResult<(Vec<u8>, Option<Page>)> {
        let mut connection = pool.get().await?;
        let RowPage { rows, next_cursor } =
            self.read_entries(&Snapshot::begin_snapshot(&mut connection).await?, page).await?;
        let mut writer = csv::Writer::from_writer(Vec::new());
        if page.cursor.is_none() {
            writer.write_record(self.build_balance_record(
                self.from_time,
                "opening_balance",
                self.opening_balance,
            ))?;
        }
        for row in &rows {
            writer.write_record(self.build_entry_record(row)?)?;
        }
        if next_cursor.is_none() {
            writer.write_record(self.build_balance_record(
                self.to_time,
                "closing_balance",
                self.closing_balance,
            ))?;
        }
        Ok((writer.into_inner()?, next_cursor.map(|cursor| Page { cursor: Some(cursor), ..page })))
    }
}

pub async fn get_statement(State(pool): State<Pool>, mut parameters: Parameters) -> ApiResult {
    let (page, subject) = (parameters.take_ascending_page()?, take_subject(parameters)?);
    let mut connection = pool.get().await?;
    let snapshot = Snapshot::begin_snapshot(&mut connection).await?;
    let statement = Statement::read_balances(&snapshot, subject, &page).await?;
    let mut body = snapshot.build_body(&statement.read_entries(&snapshot, page).await?)?;
    (body["fromTime"], body["toTime"]) = (json!(statement.from_time), json!(statement.to_time));
    body["openingBalance"] = statement.opening_balance.to_string().into();
    body["closingBalance"] = statement.closing_balance.to_string().into();
    Ok(build_json_response(&body))
}

/// Streams the whole range page by page, so a slow reader holds no connection to the database. A failure aborts the
/// response before its closing balance.
pub async fn export_statement(State(pool): State<Pool>, mut parameters: Parameters) -> ApiResult {
    let (page, subject) = (parameters.take_range()?, take_subject(parameters)?);
    let mut connection = pool.get().await?;
    let statement =
        Statement::read_balances(&Snapshot::begin_snapshot(&mut connection).await?, subject, &page).await?;
    let pages = stream::try_unfold((statement, pool, Some(page)), |(statement, pool, page)| async move {
        let Some(page) = page else { return Ok::<_, String>(None) };
        let (bytes, next_page) = statement.export_page(&pool, page).await.map_err(|error| error.message)?;
        Ok(Some((bytes, (statement, pool, next_page))))
    });
    let body = Body::from_stream(stream::iter([Ok(CSV_HEADER.into())]).chain(pages));
    let headers = [
        (header::CONTENT_TYPE, "text/csv; charset=utf-8"),
        (header::CONTENT_DISPOSITION, "attachment; filename=statement.csv"),
    ];
    Ok((headers, body).into_response())
}
