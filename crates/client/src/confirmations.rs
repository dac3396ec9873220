//! Turns the notifications of the connections into confirmations.
//!
//! A node sends receipts when it has executed their block. They wait here, invisible to callers, until any
//! connection delivers the certificate of that height.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use jonquil_api::ConfirmationBatch;
use jonquil_types::Height;
use tokio::time::Instant;

use crate::client::Context;
use crate::connection::Connection;
use crate::connector::Confirmations;
use crate::endpoint::Endpoint;
use crate::routing::{EndpointIndex, Event};
use crate::verification::{UnprovenReceipts, prove_batch};
use crate::{ClientError, Confirmation, Delivery, VerificationError, VerifiedHeader};

/// Limit on the unproven receipts of one endpoint. Exceeding it closes its connection, which resends its transactions.
const MAX_UNPROVEN_BYTES: usize = 64 << 20;
/// Receipts this many heights below a certificate are dropped. Their node has skipped their commit.
const MAX_UNPROVEN_DEPTH: u64 = 256;

#[derive(Default)]
pub(crate) struct UnprovenStore {
    receipts: BTreeMap<Height, Vec<(EndpointIndex, UnprovenReceipts)>>,
    byte_counts: BTreeMap<EndpointIndex, usize>,
}

impl UnprovenStore {
    /// If `endpoint` exceeds its limit, drops all of its receipts and fails.
    fn insert_receipts(
        &mut self,
        endpoint: EndpointIndex,
        height: Height,
        receipts: UnprovenReceipts,
    ) -> Result<(), VerificationError> {
        let byte_count = self.byte_counts.entry(endpoint).or_default();
        *byte_count += receipts.estimate_size();
        if *byte_count <= MAX_UNPROVEN_BYTES {
            self.receipts.entry(height).or_default().push((endpoint, receipts));
            return Ok(());
        }
        *byte_count = 0;
        self.receipts.values_mut().for_each(|list| list.retain(|(source, _)| *source != endpoint));
        self.receipts.retain(|_, list| !list.is_empty());
        Err(VerificationError::WrongSubject("too many unproven receipts"))
    }

    fn take_receipts(&mut self, height: Height) -> Vec<(EndpointIndex, UnprovenReceipts)> {
        let retained = self.receipts.split_off(&(height - MAX_UNPROVEN_DEPTH));
        let dropped = std::mem::replace(&mut self.receipts, retained);
        let taken = self.receipts.remove(&height).unwrap_or_default();
        for (endpoint, receipts) in dropped.values().flatten().chain(&taken) {
            *self.byte_counts.entry(*endpoint).or_default() -= receipts.estimate_size();
        }
        taken
    }
}

impl Endpoint {
    async fn handle_notification(
        &self,
        connection: &Connection,
        mut batch: ConfirmationBatch,
    ) -> Result<(), ClientError> {
        self.attach_header(connection, &mut batch).await?;
        let (height, delivery) =
            (batch.height, Delivery { endpoint: self.index, received_at: Instant::now().into() });
        if let Some(commitment) = batch.unproven {
            UnprovenReceipts::from_batch(&batch, commitment)
                .and_then(|receipts| {
                    self.context.unproven.lock().insert_receipts(self.index, height, receipts)
                })
                .map_err(|error| self.reject_answer(error))?;
            if let Some(header) = self.context.chain.verifier.get_cached_header(height) {
                self.prove_receipts(&header, delivery);
            }
            return Ok(());
        }
        let header =
            self.verify_answer(|verifier| verifier.resolve_header(height, &batch.certified_header)).await?;
        self.context.certificates.arrival_signal.notify_waiters();
        if !batch.transactions.is_empty() {
            let confirmations = prove_batch(&batch, &header).map_err(|error| self.reject_answer(error))?;
            self.report_confirmations(confirmations, delivery);
        }
        self.prove_receipts(&header, delivery);
        self.report_height(height);
        Ok(())
    }

    /// Reports the receipts that any endpoint has sent for the height of `header`.
    fn prove_receipts(&self, header: &Arc<VerifiedHeader>, delivery: Delivery) {
        let taken = self.context.unproven.lock().take_receipts(header.get_height());
        for (source, receipts) in taken {
            // An honest node also executes blocks that lose their round.
            if let Ok(confirmations) = receipts.prove_with(header) {
                self.context.get_endpoint(source).report_confirmations(confirmations, delivery);
            }
        }
    }

    fn report_confirmations(&self, confirmations: Vec<Confirmation>, delivery: Delivery) {
        self.context.raise_highest_height(confirmations.first().map_or(Height(0), Confirmation::get_height));
        let confirmations = confirmations.into_iter().map(|item| (item.transaction_id, item)).collect();
        self.context
            .handle_delivery(Event::Confirmed { endpoint: self.index, confirmations }, Some(delivery));
    }
}

/// Verifies each notification and wakes its submissions, until the connection ends or the node lies.
/// Holds weak references, so that dropping the last client closes the connection.
pub(crate) async fn receive_confirmations(
    context: Weak<Context>,
    index: EndpointIndex,
    connection: Weak<Connection>,
    mut subscription: Confirmations,
) {
    let get_endpoint = || Some(context.upgrade()?.get_endpoint(index));
    while let Ok(Ok(batch)) = subscription.receive_notification().await {
        let Some(endpoint) = get_endpoint() else { return };
        let Some(connection) = connection.upgrade() else { return };
        if let Err(error) = endpoint.handle_notification(&connection, batch).await {
            tracing::warn!(endpoint = endpoint.get_name(), %error, "a confirmation failed verification");
            break;
        }
    }
    if let Some(endpoint) = get_endpoint() {
        endpoint.close_connection(&connection);
    }
}
