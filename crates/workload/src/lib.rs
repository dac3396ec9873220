//! Workloads, the open-loop load driver with its report, and the checker of recorded runs.

mod allocations;
mod arguments;
pub mod check;
mod driver;
mod generator;
mod history;
mod population;
mod read_load;
pub mod report;
mod surge;
pub mod trace;
mod violation;

pub use allocations::{Allocations, FILLER_ACCOUNTS};
pub use arguments::{CheckArguments, LoadArguments, LoadOptions, Shard, TlsOptions};
pub use check::{CheckReport, check_records, run_check};
pub use driver::{
    Request, RequestContent, Schedule, ScheduledRecord, Signer, build_failover_order, list_regions, run_load,
    run_load_command,
};
pub use generator::{Generator, GeneratorConfig, HotSpot, Races, RateVariation, RestingOrders, Sweeps};
pub use history::{History, HistoryEvent, HistoryWriter, ReceiptDigest};
pub use population::DEFAULT_MARKET_COUNT;
pub use read_load::{ReadLoadArguments, ReadLoadReport, run_read_load};
pub use report::Report;
pub use surge::{Surge, SurgeKind};
pub use violation::{Violation, ViolationKind};
