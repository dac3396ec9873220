//! The renamings of earlier commands, and cancels for the orders that those signed before a step back of the clock.
//!
//! A cancel voids only orders with a lower `valid_from`. A *trailing cancel* names the others, and becomes valid directly
//! after them.

use std::fs::{self, File};
use std::io::ErrorKind;

use anyhow::{Context, Result, bail};
use futures_util::future::join_all;
use jonquil_client::session::{MissedOrders, OrderLog, Renamings, Signing, TrailingCancel, compute_capacity};
use jonquil_client::{Outcome, TransactionSigner};
use jonquil_exchange::{FormerId, Operation, Payload, PayloadView, Receipt, decode_payload};
use jonquil_types::limits::MAX_VALIDITY_WINDOW;
use jonquil_types::{Timestamp, Transaction, write_json_file};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::encode_transaction;
use crate::session::{ReservedWindow, Session};

/// Applies `update` to the value in the state file of `signer` with `extension`.
fn update_state<T: Clone + Default + PartialEq + Serialize + DeserializeOwned, R>(
    session: &Session,
    signer: &TransactionSigner,
    extension: &str,
    update: impl FnOnce(&mut T) -> R,
) -> Result<R> {
    let path =
        session.get_state_path(&format!("{}.{}.{extension}", signer.get_address(), signer.get_account()));
    let update_file = || -> Result<R> {
        let stored: Option<T> = match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Some(T::default()),
            // The content is lost either way, and an error would block each cancel.
            result => serde_json::from_slice(&result?)
                .inspect_err(|error| {
                    eprintln!(
                        "warning: state file {} is damaged ({error}), and is reset. A cancel may miss the orders of earlier \
                         commands that had a new ID or a wrong clock; check: jonquil query orders",
                        path.display()
                    )
                })
                .ok(),
        };
        let mut value = stored.clone().unwrap_or_default();
        let result = update(&mut value);
        if Some(&value) != stored.as_ref() {
            let temporary_path = path.with_added_extension("tmp");
            write_json_file(&temporary_path, &value)?;
            File::open(&temporary_path)?.sync_all()?;
            fs::rename(temporary_path, &path)?;
            File::open(path.parent().expect("a state file is in a directory"))?.sync_all()?;
        }
        Ok(result)
    };
    update_file().with_context(|| format!("state file {}", path.display()))
}

/// Records the orders of `payload`, and with `awaits_receipt` its renamings. Returns its former IDs and the orders that it
/// misses. It runs under the lock of `reserved`, so an order with a later `valid_from` is not that of a concurrent command.
pub fn record_signing(
    session: &Session,
    signer: &TransactionSigner,
    reserved: ReservedWindow,
    payload: &Payload,
    awaits_receipt: bool,
) -> Result<(Vec<FormerId>, MissedOrders)> {
    let (valid_from, operation, now) =
        (reserved.window.valid_from, &payload.operation, Timestamp::read_system_clock());
    let mut log = update_state(session, signer, "orders", |log: &mut OrderLog| log.clone())?;
    // No node accepts an order or a cancel that is further ahead.
    let step_time = now + MAX_VALIDITY_WINDOW;
    let time_before_step = log.list_orders(step_time).last().map(|it| it.valid_from).unwrap_or_default();
    log.remove_orders(step_time);
    let (ahead_orders, capacity) = (&log.list_orders(valid_from), compute_capacity(payload.to_bytes().len()));
    let signing = Signing { operation, valid_from, now, ahead_orders, time_before_step, capacity };
    let former_ids = update_state(session, signer, "renamings", |renamings: &mut Renamings| {
        let former_ids = renamings.record_signing(&signing);
        if !awaits_receipt && former_ids.is_ok() {
            // No receipt would ever end its own renamings. Its orders still count for the earlier ones.
            renamings.record_receipt(valid_from, operation, &[], &Receipt::EMPTY_SUCCESS);
        }
        former_ids
    })??;
    update_state(session, signer, "orders", |log: &mut OrderLog| {
        log.record_operation(valid_from, operation)
    })?;
    let mut missed = log.find_missed_orders(valid_from, operation, &former_ids.stated);
    missed.add_omitted_ids(valid_from, &former_ids.omitted);
    Ok((former_ids.stated, missed))
}

/// `receipt` is the verified one of `transaction`.
pub fn record_receipt(
    session: &Session,
    signer: &TransactionSigner,
    transaction: &Transaction,
    receipt: &Receipt,
) -> Result<()> {
    let PayloadView { operation, former_ids, .. } = decode_payload(transaction.get_payload())?;
    if former_ids.is_empty()
        && !operation.get_items().iter().any(|item| matches!(item, Operation::Replace { .. }))
    {
        return Ok(());
    }
    let _lock = session.reserve_window()?;
    update_state(session, signer, "renamings", |renamings: &mut Renamings| {
        renamings.record_receipt(transaction.get_window().valid_from, &operation, &former_ids, receipt)
    })
}

/// Returns and reports the trailing cancels of [`MissedOrders::list_cancels`]. `condition` says when they are needed.
pub fn sign_trailing_cancels(
    signer: &TransactionSigner,
    missed: &MissedOrders,
    receipt: Option<&Receipt>,
    condition: &str,
) -> Result<Vec<Transaction>> {
    let sign_cancel = |TrailingCancel { operation, former_ids, window }| {
        let session = signer.clone().with_former_ids(former_ids).open_session();
        let transaction = session.sign_in_window(operation, &[], window)?;
        let cause = match missed.has_omitted_ids() {
            true => "the transaction has no capacity for some former IDs",
            false => "orders were signed while the clock was ahead",
        };
        eprintln!(
            "warning: {cause}. They need a further cancel{condition}, which becomes \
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
