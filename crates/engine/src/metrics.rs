//! The counters of the engine's own parts. Gossip and propagation define theirs.

jonquil_types::define_counters! {
    pub(crate) struct EngineMetrics {
        discarded_overlays,
        equivocations,
        failed_rounds,
        handshake_ms,
        invalid_blocks,
        invalid_messages,
        quarantines,
        restored_snapshots,
        rollbacks_detected,
        sync_disk_wait_ms,
        sync_download_wait_ms,
        synced_blocks,
        unlinked_snapshots,
        validator_changes,
        verification_batches,
        verification_dropped_txs,
        verification_refused_txs,
        vote_backup_certificates,
        vote_relay_additions,
        vote_relay_fallbacks,
    }
}
