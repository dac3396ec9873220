//! Follows a chain into PostgreSQL, and serves market data and statements from it. See `docs/indexer.md`.
//!
//! `source` fetches verified blocks, `rows` converts them without I/O, and [`Writer`] commits the rows together with
//! its cursor. After any failure, the writer and the source start again from that cursor.

mod candles;
mod http;
mod indexer;
mod orders;
mod partitions;
mod replay;
mod rows;
mod schema;
mod source;
mod tables;
mod values;
mod writer;

pub use http::build_router;
pub use indexer::{Indexer, Progress};
pub use source::SourceBlock;
pub use tokio_postgres::Config as DatabaseConfig;
pub use writer::{Writer, WriterConfig};
