//! Parses the parameters of a request. SQL is built only from the parsed values, never from a request's text.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::str::FromStr;

use axum::extract::{FromRequestParts, RawPathParams};
use axum::http::StatusCode;
use axum::http::request::Parts;
use jonquil_types::{Address, Timestamp};

use super::{ApiError, ApiResult};
use crate::values::convert_to_timestamp;

const DEFAULT_LIMIT: usize = 100;
/// A day has 1,440 candles of one minute.
pub const MAX_LIMIT: usize = 2000;

/// The parameters of the path and the query that a handler has not taken yet.
pub struct Parameters(BTreeMap<String, String>);

/// The last row of a page, written `TIME:ID`.
#[derive(Clone, Copy)]
pub struct Cursor {
    pub time: Timestamp,
    pub id: i64,
}

/// A part of a list that is ordered by time and ID. Both times are inclusive.
#[derive(Clone, Copy)]
pub struct Page {
    pub from_time: Option<Timestamp>,
    pub to_time: Option<Timestamp>,
    pub cursor: Option<Cursor>,
    pub limit: usize,
    pub is_ascending: bool,
}

impl<S: Send + Sync> FromRequestParts<S> for Parameters {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> ApiResult<Self> {
        let path = RawPathParams::from_request_parts(parts, state).await;
        let path = path.map_err(|error| ApiError::new(StatusCode::BAD_REQUEST, None, error))?;
        let mut values =
            BTreeMap::from_iter(path.iter().map(|(name, value)| (name.to_owned(), value.to_owned())));
        for (name, value) in form_urlencoded::parse(parts.uri.query().unwrap_or_default().as_bytes()) {
            if values.insert(name.to_string(), value.into_owned()).is_some() {
                return Err(ApiError::for_parameter(&name, "it is given twice"));
            }
        }
        Ok(Self(values))
    }
}

fn parse_time(text: &str) -> Result<Timestamp, &'static str> {
    let time =
        text.parse().map(Timestamp).or_else(|_| humantime::parse_rfc3339(text).map(convert_to_timestamp));
    time.map_err(|_| "expected Unix microseconds, or a time such as 2027-01-31T23:59:59Z")
}

fn parse_cursor(text: &str) -> Result<Cursor, &'static str> {
    let parse_parts =
        |(time, id): (&str, &str)| Some(Cursor { time: Timestamp(time.parse().ok()?), id: id.parse().ok()? });
    text.split_once(':').and_then(parse_parts).ok_or("expected the nextCursor of the previous page")
}

impl Parameters {
    fn take_parsed<T, E: Display>(
        &mut self,
        name: &str,
        parse: impl Fn(&str) -> Result<T, E>,
    ) -> ApiResult<Option<T>> {
        self.0
            .remove(name)
            .map(|text| parse(&text).map_err(|error| ApiError::for_parameter(name, error)))
            .transpose()
    }

    pub fn take_optional<T: FromStr<Err: Display>>(&mut self, name: &str) -> ApiResult<Option<T>> {
        self.take_parsed(name, str::parse)
    }

    pub fn take_required<T: FromStr<Err: Display>>(&mut self, name: &str) -> ApiResult<T> {
        self.take_optional(name)?.ok_or_else(|| ApiError::for_parameter(name, "it is required"))
    }

    /// Returns the value of the choice that the parameter names. The first is the default.
    pub fn take_choice<T: Copy>(&mut self, name: &str, choices: &[(&str, T)]) -> ApiResult<T> {
        let find_choice = |text: &str| {
            let names = Vec::from_iter(choices.iter().map(|(name, _)| *name));
            names
                .iter()
                .position(|name| *name == text)
                .ok_or_else(|| format!("expected one of {}", names.join(", ")))
        };
        Ok(choices[self.take_parsed(name, find_choice)?.unwrap_or(0)].1)
    }

    /// Returns the first ascending page between `fromTime` and `toTime`.
    pub fn take_range(&mut self) -> ApiResult<Page> {
        let (from_time, to_time) =
            (self.take_parsed("fromTime", parse_time)?, self.take_parsed("toTime", parse_time)?);
        if to_time.is_some() && to_time < from_time {
            return Err(ApiError::for_parameter("toTime", "it precedes fromTime"));
        }
        Ok(Page { from_time, to_time, cursor: None, limit: MAX_LIMIT, is_ascending: true })
    }

    pub fn take_ascending_page(&mut self) -> ApiResult<Page> {
        let parse_limit = |text: &str| {
            let limit = text.parse().ok().filter(|limit| (1..=MAX_LIMIT).contains(limit));
            limit.ok_or_else(|| format!("expected an integer from 1 to {MAX_LIMIT}"))
        };
        let limit = self.take_parsed("limit", parse_limit)?.unwrap_or(DEFAULT_LIMIT);
        Ok(Page { cursor: self.take_parsed("cursor", parse_cursor)?, limit, ..self.take_range()? })
    }

    pub fn take_page(&mut self) -> ApiResult<Page> {
        let is_ascending = self.take_choice("order", &[("desc", false), ("asc", true)])?;
        Ok(Page { is_ascending, ..self.take_ascending_page()? })
    }

    /// Refuses a parameter that nothing has taken.
    pub fn check_unknown(self) -> ApiResult<()> {
        self.0
            .keys()
            .next()
            .map_or(Ok(()), |name| Err(ApiError::for_parameter(name, "this path has no such parameter")))
    }
}

pub fn format_time_literal(time: Timestamp) -> String {
    format!("'{}'::timestamptz", time.to_rfc3339())
}

pub fn format_address_literal(address: Address) -> String {
    format!(r"'\x{}'::bytea", hex::encode(address.0))
}

impl Page {
    /// Returns the bounds on the time, which the cursor narrows.
    fn get_bounds(&self) -> (Option<Timestamp>, Timestamp) {
        let to_time = self.to_time.unwrap_or(Timestamp(u64::MAX));
        match self.cursor {
            Some(cursor) if self.is_ascending => (self.from_time.max(Some(cursor.time)), to_time),
            Some(cursor) => (self.from_time, to_time.min(cursor.time)),
            None => (self.from_time, to_time),
        }
    }

    /// Refuses a page that asks for deleted rows, whose absence would look like inactivity.
    pub fn check_retention(&self, retained_from: Timestamp) -> ApiResult<()> {
        let (from_time, to_time) = self.get_bounds();
        if from_time.unwrap_or(to_time).min(to_time) < retained_from {
            let message = format!("retention has deleted the history before {}", retained_from.to_rfc3339());
            return Err(ApiError::new(StatusCode::GONE, None, message));
        }
        Ok(())
    }

    /// Returns the `ORDER BY` and `LIMIT` clauses. One further row shows whether a next page exists.
    pub fn build_order(&self, time_column: &str) -> String {
        let direction = if self.is_ascending { "ASC" } else { "DESC" };
        format!("ORDER BY {time_column} {direction}, id {direction} LIMIT {}", self.limit + 1)
    }

    /// Returns the rest of a `WHERE` clause, and [`Self::build_order`].
    pub fn build_clauses(&self, time_column: &str) -> String {
        let (from_time, to_time) = self.get_bounds();
        let [from_time, to_time] = [from_time.unwrap_or_default(), to_time].map(format_time_literal);
        let comparison = if self.is_ascending { ">" } else { "<" };
        let after_cursor = self.cursor.map_or(String::new(), |Cursor { time, id }| {
            format!("AND ({time_column}, id) {comparison} ({}, {id})", format_time_literal(time))
        });
        format!(
            "AND {time_column} BETWEEN {from_time} AND {to_time} {after_cursor} {}",
            self.build_order(time_column)
        )
    }
}
