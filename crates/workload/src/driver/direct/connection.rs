//! One connection's transactions, from their call to their verified outcome.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;

use futures_util::{StreamExt, stream};
use hashbrown::HashMap;
use jonquil_api::{
    Base64, ConfirmationBatch, ErrorKind, ReceiptsCommitment, SendTransactionsParameters, SubmissionResult,
    methods,
};
use jonquil_client::{Client, ClientError, Outcome, VerificationError};
use jonquil_types::{Height, Transaction, TransactionId};
use tokio::sync::mpsc;
use tokio_tungstenite::tungstenite::Message;

use super::gaps::SessionGaps;
use super::socket::{IncomingMessage, Socket, Target, encode_call};
use super::{Command, Submission};
use crate::driver::dispatch::Dispatcher;
use crate::driver::recorder::{Resolution, Step};
use crate::report::RequestKey;

/// Further transactions are refused with `QueueFull`. This also bounds the calls that wait for the socket.
const MAX_PENDING_TRANSACTIONS: usize = 1_000_000;
/// A node that sends more receipts without their certificates is disconnected.
const MAX_UNPROVEN_BYTES: usize = 256 << 20;
/// Receipts this many heights below a certificate are dropped.
const MAX_UNPROVEN_DEPTH: u64 = 256;

struct PendingTransaction {
    key: RequestKey,
    endpoint: u32,
    submitted_at_us: u64,
    accepted_at_us: Option<u64>,
}

/// The state that ends with a socket.
#[derive(Default)]
struct SocketState {
    next_sequence: u64,
    /// The transactions and skips of each unanswered call, by its `sequence`.
    calls: HashMap<u64, Vec<Transaction>>,
    pending: HashMap<TransactionId, PendingTransaction>,
    /// Early receipts, each with the size of its message.
    unproven: BTreeMap<Height, Vec<(ConfirmationBatch, usize)>>,
    unproven_bytes: usize,
}

pub(super) struct Connection {
    target: Target,
    dispatcher: Arc<Dispatcher>,
    gaps: SessionGaps,
    state: SocketState,
    /// The arrival of the message that is being handled.
    received_at_us: u64,
}

impl Connection {
    pub fn new(target: Target, dispatcher: Arc<Dispatcher>) -> Self {
        Self {
            target,
            dispatcher,
            gaps: SessionGaps::default(),
            state: SocketState::default(),
            received_at_us: 0,
        }
    }

    /// Opens a socket for the first call, and again for the first call after each failure.
    pub async fn serve_commands(mut self, mut commands: mpsc::Receiver<Command>) {
        while let Some(command) = commands.recv().await {
            let Some(submissions) = self.accept_command(command) else { continue };
            match self.target.open_socket().await {
                Ok(socket) => {
                    let Err(error) = self.serve_socket(socket, submissions, &mut commands).await;
                    self.abandon_transactions(&error);
                }
                Err(reason) => {
                    let (endpoint, reason) = (self.target.address.name.clone(), format!("{reason:#}"));
                    let error = ClientError::Unreachable { endpoint, reason };
                    self.refuse_submissions(submissions, &error);
                    // The calls that have waited for this attempt share its failure.
                    while let Ok(command) = commands.try_recv() {
                        self.refuse_submissions(self.accept_command(command).unwrap_or_default(), &error);
                    }
                }
            }
        }
    }

    /// A node that stops reading blocks only `writer`, so later calls are still encoded at their time.
    async fn serve_socket(
        &mut self,
        socket: Socket,
        first_submissions: Vec<Submission>,
        commands: &mut mpsc::Receiver<Command>,
    ) -> Result<Infallible, ClientError> {
        let ((sink, mut messages), (calls, mut call_queue)) = (socket.split(), mpsc::unbounded_channel());
        let mut writer = pin!(stream::poll_fn(|context| call_queue.poll_recv(context)).map(Ok).forward(sink));
        self.send_call(first_submissions, &calls);
        loop {
            tokio::select! {
                Err(error) = &mut writer => return Err(self.build_transport_error(error)),
                Some(command) = commands.recv() => {
                    if let Some(submissions) = self.accept_command(command) {
                        self.send_call(submissions, &calls);
                    }
                }
                message = messages.next() => match message {
                    Some(Ok(Message::Text(text))) => self.handle_message(&text).await?,
                    Some(Ok(_)) => {}
                    Some(Err(error)) => return Err(self.build_transport_error(error)),
                    None => return Err(self.build_transport_error("the node closed the connection")),
                },
            }
        }
    }

    fn get_client(&self) -> &Client {
        &self.dispatcher.endpoints.nodes[self.target.node_index]
    }

    fn build_transport_error(&self, reason: impl ToString) -> ClientError {
        ClientError::NoResponse { endpoint: self.target.address.name.clone(), reason: reason.to_string() }
    }

    fn build_verification_error(&self, error: VerificationError) -> ClientError {
        ClientError::Verification { endpoint: self.target.address.name.clone(), error }
    }

    /// Returns the submissions of `command`, which count as offered from now on.
    fn accept_command(&self, command: Command) -> Option<Vec<Submission>> {
        match command {
            Command::Send(submissions) => {
                for Submission { key, transaction, .. } in &submissions {
                    let transaction = Some((transaction.get_id(), transaction.get_size()));
                    self.dispatcher.report_step(*key, Step::Sent { transaction });
                }
                Some(submissions)
            }
            Command::Synchronize(reply) => {
                reply.send(()).ok();
                None
            }
        }
    }

    fn register_submissions(&mut self, submissions: &[Submission]) {
        let submitted_at_us = self.dispatcher.shared.clock.read_elapsed_us();
        for &Submission { key, endpoint, ref transaction } in submissions {
            let pending = PendingTransaction { key, endpoint, submitted_at_us, accepted_at_us: None };
            self.state.pending.insert(transaction.get_id(), pending);
        }
    }

    fn refuse_submissions(&mut self, submissions: Vec<Submission>, error: &ClientError) {
        self.register_submissions(&submissions);
        submissions
            .iter()
            .for_each(|submission| self.refuse_transaction(&submission.transaction, error.clone()));
    }

    fn send_call(&mut self, submissions: Vec<Submission>, calls: &mpsc::UnboundedSender<Message>) {
        if self.state.pending.len() >= MAX_PENDING_TRANSACTIONS {
            return self.refuse_submissions(
                submissions,
                &ClientError::QueueFull { endpoint: self.target.address.name.clone() },
            );
        }
        self.register_submissions(&submissions);
        let mut transactions = Vec::with_capacity(submissions.len());
        for Submission { key, transaction, .. } in submissions {
            if let Some((position, window)) = self.gaps.close_gap(&transaction) {
                let skip = self.dispatcher.shared.signer.sign_in_session(key.account, position, window, &[]);
                transactions.push(skip.expect("after precedes valid_from by less than MAX_VALIDITY_WINDOW"));
            }
            transactions.push(transaction);
        }
        let sequence = self.state.next_sequence;
        let parameters = SendTransactionsParameters {
            transactions: transactions
                .iter()
                .map(|transaction| Base64::from_bytes(transaction.as_bytes()))
                .collect(),
            sequence: Some(sequence),
        };
        self.state.next_sequence += 1;
        self.state.calls.insert(sequence, transactions);
        calls.send(encode_call(sequence, methods::SEND_TRANSACTIONS, parameters)).ok();
    }

    async fn handle_message(&mut self, text: &str) -> Result<(), ClientError> {
        self.received_at_us = self.dispatcher.shared.clock.read_elapsed_us();
        let message: IncomingMessage =
            serde_json::from_str(text).map_err(|error| self.build_transport_error(error))?;
        if let Some(notification) = message.params {
            return self.handle_confirmations(notification.result, text.len()).await;
        }
        let transactions = message.id.and_then(|id| self.state.calls.remove(&id));
        let transactions =
            transactions.ok_or_else(|| self.build_transport_error("a response has an unknown id"))?;
        let results = match message.error {
            Some(error) => vec![SubmissionResult::Error(error); transactions.len()],
            None => message.result.unwrap_or_default(),
        };
        if results.len() != transactions.len() {
            return Err(
                self.build_verification_error(VerificationError::WrongSubject("another number of results"))
            );
        }
        for (transaction, result) in transactions.iter().zip(results) {
            match result {
                SubmissionResult::Result(result) => {
                    if let Some(pending) = self.state.pending.get_mut(&transaction.get_id()) {
                        pending.accepted_at_us = Some(self.received_at_us);
                    }
                    if let Some(batch) = result.confirmation {
                        self.handle_confirmations(batch, text.len()).await?;
                    }
                }
                SubmissionResult::Error(error) => {
                    let endpoint = self.target.address.name.clone();
                    self.refuse_transaction(transaction, ClientError::Rpc { endpoint, error });
                }
            }
        }
        Ok(())
    }

    async fn handle_confirmations(
        &mut self,
        batch: ConfirmationBatch,
        byte_count: usize,
    ) -> Result<(), ClientError> {
        let mut result = self.verify_certificate(&batch);
        // The validator set may have changed.
        if matches!(result, Err(VerificationError::Certificate(_)))
            && self.get_client().fetch_validator_changes().await.is_ok()
        {
            result = self.verify_certificate(&batch);
        }
        let result = result.and_then(|()| self.add_receipts(batch, byte_count));
        result.map_err(|error| self.build_verification_error(error))
    }

    fn verify_certificate(&self, batch: &ConfirmationBatch) -> Result<(), VerificationError> {
        let Some(certified) = &batch.certified_header else { return Ok(()) };
        self.get_client().get_verifier().verify_header(certified.decode_value()?).map(drop)
    }

    /// Confirms the receipts of `batch` and the earlier ones of its height, or stores them until that is certified.
    fn add_receipts(&mut self, batch: ConfirmationBatch, byte_count: usize) -> Result<(), VerificationError> {
        let height = batch.height;
        if batch.unproven.is_some() {
            self.state.unproven.entry(height).or_default().push((batch, byte_count));
            self.state.unproven_bytes += byte_count;
            if self.state.unproven_bytes > MAX_UNPROVEN_BYTES {
                return Err(VerificationError::WrongSubject("too many unproven receipts"));
            }
        } else if !batch.transactions.is_empty() {
            self.confirm_receipts(&batch)?;
        }
        let Some(header) = self.get_client().get_verifier().get_cached_header(height) else { return Ok(()) };
        let is_decided = |other: &Height, _: &mut _| *other == height || *other < height - MAX_UNPROVEN_DEPTH;
        let decided: Vec<_> =
            self.state.unproven.extract_if(.., is_decided).flat_map(|(_, batches)| batches).collect();
        for (batch, byte_count) in decided {
            self.state.unproven_bytes -= byte_count;
            // An honest node also executes blocks that lose their round.
            if batch.unproven == Some(ReceiptsCommitment::new(&header.header, &header.result)) {
                self.confirm_receipts(&batch)?;
            }
        }
        Ok(())
    }

    fn confirm_receipts(&mut self, batch: &ConfirmationBatch) -> Result<(), VerificationError> {
        for confirmation in self.get_client().get_verifier().verify_confirmations(batch)? {
            self.resolve_transaction(confirmation.transaction_id, Outcome::Confirmed(confirmation));
        }
        Ok(())
    }

    fn refuse_transaction(&mut self, transaction: &Transaction, error: ClientError) {
        if !transaction.is_skip() {
            self.gaps.record_refusal(transaction);
            self.resolve_transaction(transaction.get_id(), Outcome::Refused(error));
        } else if error.get_rpc_error().is_some_and(|error| error.kind == ErrorKind::PredecessorMissing) {
            self.gaps.record_missing_predecessor(transaction);
        }
    }

    /// Ignores a skip, and a transaction that already has its outcome.
    fn resolve_transaction(&mut self, id: TransactionId, outcome: Outcome) {
        let Some(PendingTransaction { key, endpoint, submitted_at_us, accepted_at_us }) =
            self.state.pending.remove(&id)
        else {
            return;
        };
        let delivery = Some((self.target.node_index, self.received_at_us));
        let resolution =
            Resolution { abandonment_reason: None, id, outcome, submitted_at_us, accepted_at_us, delivery };
        self.dispatcher.report_resolution(key, endpoint, resolution);
    }

    /// The transactions of a failed socket may or may not execute.
    fn abandon_transactions(&mut self, error: &ClientError) {
        for id in Vec::from_iter(self.state.pending.keys().copied()) {
            self.resolve_transaction(id, Outcome::Unknown(error.clone()));
        }
        self.state = SocketState::default();
    }
}
