//! The queries of one answer, which all see the tables at one height, and the JSON form of their rows.

use axum::response::Response;
use deadpool_postgres::{Object, Pool, Transaction};
use jonquil_exchange::{ChainParameters, MarketId};
use jonquil_types::Timestamp;
use serde_json::{Map, Value, json};
use tokio_postgres::Row;
use tokio_postgres::types::Type;

use super::parameters::{Cursor, Page};
use super::{ApiError, ApiResult, build_json_response};
use crate::schema::PLANNER_SETTINGS;
use crate::values::{Numeric, convert_to_timestamp};

/// The other `bytea` columns are addresses.
const HEX_COLUMNS: [&str; 2] = ["transaction_id", "memo"];

pub struct Snapshot<'a> {
    transaction: Transaction<'a>,
    height: i64,
    /// That of the last indexed block.
    pub time: Timestamp,
    pub retained_from: Timestamp,
}

pub struct RowPage {
    pub rows: Vec<Row>,
    pub next_cursor: Option<Cursor>,
}

fn convert_to_camel_case(name: &str) -> String {
    let mut words = name.split('_');
    let first_word = words.next().unwrap_or_default().to_owned();
    words.fold(first_word, |text, word| text + &word[..1].to_uppercase() + &word[1..])
}

/// As in the RPC, amounts are decimal strings, and times Unix microseconds.
fn convert_value(row: &Row, index: usize) -> anyhow::Result<Value> {
    let column = &row.columns()[index];
    Ok(match *column.type_() {
        Type::INT4 => json!(row.try_get::<_, Option<i32>>(index)?),
        Type::INT8 => json!(row.try_get::<_, Option<i64>>(index)?),
        Type::NUMERIC => json!(row.try_get::<_, Option<Numeric>>(index)?.map(|it| it.0.to_string())),
        Type::TIMESTAMPTZ => json!(convert_to_timestamp(row.try_get(index)?)),
        Type::BYTEA => match row.try_get::<_, Option<&[u8]>>(index)? {
            Some(bytes) if !HEX_COLUMNS.contains(&column.name()) => {
                json!(jonquil_types::PublicKey(bytes.try_into()?))
            }
            bytes => json!(bytes.map(hex::encode)),
        },
        _ => json!(row.try_get::<_, Option<&str>>(index)?),
    })
}

fn convert_rows(rows: &[Row]) -> anyhow::Result<Vec<Map<String, Value>>> {
    let names =
        Vec::from_iter(rows.iter().take(1).flat_map(Row::columns).map(|it| convert_to_camel_case(it.name())));
    let convert_row = |row| {
        names.iter().enumerate().map(|(index, name)| Ok((name.clone(), convert_value(row, index)?))).collect()
    };
    rows.iter().map(convert_row).collect()
}

impl<'a> Snapshot<'a> {
    pub async fn begin_snapshot(connection: &'a mut Object) -> ApiResult<Self> {
        let transaction = connection.transaction().await?;
        // The lock keeps retention from dropping a partition that the snapshot has.
        let settings = format!(
            "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ READ ONLY; SET statement_timeout = '10s';
            {PLANNER_SETTINGS} LOCK TABLE ONLY blocks IN ACCESS SHARE MODE"
        );
        transaction.batch_execute(&settings).await?;
        let row = transaction.query_one("SELECT height, time, retained_from FROM chain", &[]).await?;
        let [time, retained_from] = [1, 2].map(|index| convert_to_timestamp(row.get(index)));
        Ok(Self { transaction, height: row.get(0), time, retained_from })
    }

    pub async fn query_rows(&self, sql: &str) -> ApiResult<Vec<Row>> {
        Ok(self.transaction.query_typed(sql, &[]).await?)
    }

    /// `sql` has the clauses of `page`, and selects `time_column` and `id`.
    pub async fn query_page(&self, sql: &str, page: &Page, time_column: &str) -> ApiResult<RowPage> {
        let mut rows = self.query_rows(sql).await?;
        let last_row = (rows.len() > page.limit).then(|| &rows[page.limit - 1]);
        let next_cursor = last_row
            .map(|row| Cursor { time: convert_to_timestamp(row.get(time_column)), id: row.get("id") });
        rows.truncate(page.limit);
        Ok(RowPage { rows, next_cursor })
    }

    pub async fn read_parameters(&self) -> ApiResult<ChainParameters> {
        Ok(serde_json::from_str(self.query_rows("SELECT parameters::text FROM chain").await?[0].get(0))?)
    }

    async fn check_market(&self, market: MarketId) -> ApiResult<()> {
        let sql = format!(r#"SELECT FROM chain WHERE parameters -> 'markets' @> '[{{"market": {market}}}]'"#);
        if self.query_rows(&sql).await?.is_empty() {
            return Err(ApiError::for_parameter("market", format!("market {market} is not listed")));
        }
        Ok(())
    }

    /// Returns the members that every answer has.
    pub fn build_body(&self, RowPage { rows, next_cursor }: &RowPage) -> ApiResult<Value> {
        let next_cursor = next_cursor.map(|Cursor { time, id }| format!("{}:{id}", time.0));
        Ok(json!({"height": self.height, "time": self.time, "retainedFrom": self.retained_from,
            "items": convert_rows(rows)?, "nextCursor": next_cursor}))
    }
}

/// The query of one page of a list.
pub struct ListQuery {
    pub sql: String,
    pub page: Page,
    pub time_column: &'static str,
    /// It must be listed.
    pub market: Option<MarketId>,
    /// Whether retention deletes rows of the list.
    pub is_partitioned: bool,
}

impl ListQuery {
    /// Returns the query of a list of partitioned rows in any market.
    pub fn new(sql: String, page: Page) -> Self {
        Self { sql, page, time_column: "time", market: None, is_partitioned: true }
    }

    pub async fn build_response(self, pool: &Pool) -> ApiResult<Response> {
        let mut connection = pool.get().await?;
        let snapshot = Snapshot::begin_snapshot(&mut connection).await?;
        if let Some(market) = self.market {
            snapshot.check_market(market).await?;
        }
        if self.is_partitioned {
            self.page.check_retention(snapshot.retained_from)?;
        }
        let rows = snapshot.query_page(&self.sql, &self.page, self.time_column).await?;
        Ok(build_json_response(&snapshot.build_body(&rows)?))
    }
}

/// Answers with a list that has at most one row for each asset or market, and so needs no pages.
pub async fn build_whole_list(pool: &Pool, sql: &str) -> ApiResult<Response> {
    let mut connection = pool.get().await?;
    let snapshot = Snapshot::begin_snapshot(&mut connection).await?;
    let rows = snapshot.query_rows(sql).await?;
    Ok(build_json_response(&snapshot.build_body(&RowPage { rows, next_cursor: None })?))
}
