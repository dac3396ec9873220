//! Cancels for the orders that earlier commands signed before a step back of the clock.
//!
//! A cancel voids only orders with a lower `valid_from`. A *trailing cancel* names the others, and becomes valid directly
//! after them.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::Path;

use anyhow::{Context, Result, bail};
use futures_util::future::join_all;
use jonquil_client::session::{MissedOrders, OrderLog};
use jonquil_client::{Outcome, TransactionSigner};
use jonquil_exchange::{Operation, Receipt};
use jonquil_types::limits::MAX_VALIDITY_WINDOW;
use jonquil_types::{Timestamp, Transaction, write_json_file};

use super::encode_transaction;
use crate::session::{ReservedWindow, Session};

/// Adds the orders of `operation` to the log in `path`, and returns the log without them.
fn record_orders(path: &Path, valid_from: Timestamp, operation: &Operation) -> Result<OrderLog> {
    let stored: OrderLog = match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => OrderLog::default(),
        result => serde_json::from_slice(&result?)?,
    };
    let mut log = stored.clone();
    log.record_operation(valid_from, operation);
    if log != stored {
        let temporary_path = path.with_added_extension("tmp");
        write_json_file(&temporary_path, &log)?;
        File::open(&temporary_path)?.sync_all()?;
        fs::rename(temporary_path, path)?;
    }
    Ok(stored)
}

/// Records the orders of `operation`, and returns those that it misses. It runs under the
/// lock of `reserved`, so an order with a later `valid_from` is not that of a concurrent command.
pub fn find_missed_orders(
    session: &Session,
    signer: &TransactionSigner,
    reserved: ReservedWindow,
    operation: &Operation,
) -> Result<MissedOrders> {
    let valid_from = reserved.window.valid_from;
    let path = session.get_state_path(&format!("{}.{}.orders", signer.get_address(), signer.get_account()));
    let mut log = record_orders(&path, valid_from, operation)
        .with_context(|| format!("state file {}", path.display()))?;
    // No node accepts an order or a cancel that is further ahead.
    log.remove_orders(Timestamp::read_system_clock() + MAX_VALIDITY_WINDOW);
    Ok(log.find_missed_orders(valid_from, operation, &[]))
}

/// Returns and reports the trailing cancels of [`MissedOrders::list_cancels`]. `condition` says when they are needed.
pub fn sign_trailing_cancels(
    signer: &TransactionSigner,
    missed: &MissedOrders,
    receipt: Option<&Receipt>,
    condition: &str,
) -> Result<Vec<Transaction>> {
    let sign_cancel = |(cancel, window)| {
        let transaction = signer.open_session().sign_in_window(cancel, &[], window)?;
        eprintln!(
            "warning: orders were signed while the clock was ahead. They need a further cancel{condition}, which becomes \
             valid in {} s; unless this command confirms it, continue with: jonquil tx submit {}",
            (transaction.get_window().valid_from - Timestamp::read_system_clock()).as_secs(),
            encode_transaction(&transaction)
        );
        Ok(transaction)
    };
    missed.list_cancels(receipt).into_iter().map(sign_cancel).collect()
}

/// Succeeds when each of `cancels` has removed or voided its orders.
pub async fn submit_trailing_cancels(session: &Session, cancels: Vec<Transaction>) -> Result<()> {
    let outcomes = join_all(cancels.into_iter().map(|cancel| session.client.submit_transaction(cancel)));
    for outcome in outcomes.await {
        let cause = match outcome {
            Outcome::Confirmed(confirmation) => match confirmation.decode_receipt()?.get_failure_reason() {
                Some(reason) => reason.to_string(),
                None => continue,
            },
            Outcome::Expired => "it has expired".to_owned(),
            Outcome::Refused(error) | Outcome::Unknown(error) => error.to_string(),
        };
        bail!("the further cancel failed, so its orders may be open: {cause}");
    }
    Ok(())
}
