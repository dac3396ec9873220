//! The rule that no committed block has a replayed transaction, one outside its window, or one out of its session's order.

mod block_records;
mod set;
mod validator;

pub(crate) use self::block_records::{BlockRecords, NonceRecord, get_id_head};
pub use self::set::ReplaySet;
pub(crate) use self::set::convert_expiry_to_floor;
pub(crate) use self::validator::find_branch_expiry;
pub use self::validator::{BlockValidityError, CheckedBlock, ReplayValidator};
