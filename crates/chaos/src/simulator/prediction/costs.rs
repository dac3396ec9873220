//! What each operation costs on a host of mean speed. `journal/prediction.md` gives the source of each value.

use serde::Deserialize;

/// Times are microseconds of one core, unless their name ends in `delay`.
#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(super) struct Costs {
    /// The slowest host needs this multiple of the CPU time of the fastest.
    pub host_speed_spread: f64,
    /// In this share of its seconds, a host's other guests multiply its costs by `contention_factor`.
    pub contention_share: f64,
    pub contention_factor: f64,
    /// Cores that the hypervisor and the kernel take from each machine.
    pub reserved_cores: f64,
    /// A thread pays this when it starts to work after it was idle.
    pub wake_up: f64,
    /// The kernel and the tunnel pay this for a packet in either direction, with its share of the ACKs.
    pub packet: f64,
    pub packet_byte: f64,
    pub mtu: usize,
    pub socket_write: f64,
    pub socket_read: f64,
    /// Encoding, encryption and copying.
    pub sent_byte: f64,
    /// Copying, decryption, and decoding with the hashes of transactions.
    pub received_byte: f64,
    pub vote_signature: f64,
    /// A batch of `n` transaction signatures costs `signature * n ^ signature_batch_exponent`.
    pub signature: f64,
    pub signature_batch_exponent: f64,
    pub engine_event: f64,
    /// The engine pays this for each transaction that it receives from a peer.
    pub received_transaction: f64,
    pub pool_insert: f64,
    /// Selection or reconstruction, and the check of the block.
    pub block_transaction: f64,
    /// A commit records the nonces at once, and removes the transactions from the pool afterwards.
    pub pool_commit: f64,
    pub pool_removal: f64,
    /// The fee worker pays this for each transaction that it reads.
    pub fee_check: f64,
    pub executed_transaction: f64,
    /// One batch item, fill or cancelled order.
    pub execution_step: f64,
    /// The share of execution that helper threads can take part in.
    pub parallel_execution_share: f64,
    /// Applying an overlay costs this share of its execution.
    pub apply_share: f64,
    pub fsync: f64,
    pub fsync_delay: f64,
    pub logged_byte: f64,
    pub rpc_message: f64,
    pub rpc_transaction: f64,
    pub rpc_read: f64,
    pub notified_transaction: f64,
    pub indexed_transaction: f64,
    /// A client verifies a notification in `notification_delay`, plus `confirmation_delay` per transaction.
    pub notification_delay: f64,
    pub confirmation_delay: f64,
}

/// A larger batch of signatures is no cheaper per signature.
const MAX_EFFICIENT_BATCH: usize = 1024;

impl Default for Costs {
    fn default() -> Self {
        Self {
            host_speed_spread: 2.0,
            contention_share: 0.2,
            contention_factor: 1.25,
            reserved_cores: 0.2,
            wake_up: 25.0,
            packet: 100.0,
            packet_byte: 0.004,
            mtu: 60_000,
            socket_write: 15.0,
            socket_read: 10.0,
            sent_byte: 0.001,
            received_byte: 0.003,
            vote_signature: 28.0,
            signature: 36.0,
            signature_batch_exponent: 0.76,
            engine_event: 3.0,
            received_transaction: 0.4,
            pool_insert: 2.0,
            block_transaction: 0.5,
            pool_commit: 0.2,
            pool_removal: 0.8,
            fee_check: 0.3,
            executed_transaction: 3.7,
            execution_step: 4.0,
            parallel_execution_share: 0.35,
            apply_share: 0.15,
            fsync: 150.0,
            fsync_delay: 2000.0,
            logged_byte: 0.002,
            rpc_message: 60.0,
            rpc_transaction: 8.0,
            rpc_read: 45.0,
            notified_transaction: 2.0,
            indexed_transaction: 2.2,
            notification_delay: 3000.0,
            confirmation_delay: 8.0,
        }
    }
}

impl Costs {
    pub fn compute_signature_cost(&self, signature_count: usize) -> f64 {
        let batch_size = signature_count.clamp(1, MAX_EFFICIENT_BATCH) as f64;
        signature_count as f64 * self.signature * batch_size.powf(self.signature_batch_exponent - 1.0)
    }

    pub fn compute_tunnel_cost(&self, byte_count: usize) -> f64 {
        byte_count.div_ceil(self.mtu).max(1) as f64 * self.packet + byte_count as f64 * self.packet_byte
    }
}
