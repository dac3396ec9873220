//! Replaces damaged blocks. The block log prefers the newest copy of a height, so a repair only appends.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use jonquil_client::{BlockDetail, Client, ClientConfig};
use jonquil_node::load_config;
use jonquil_storage::{BlockLog, BlockReader, StorageResult, discard_damage};
use jonquil_types::{BlockRecord, CertifiedBlock, ExecutionOutput, Height, ValidatorHistory};
use rayon::prelude::*;
use serde_json::json;

use super::StoppedNode;
use crate::output::print_output;

const MAX_PRINTED_HEIGHTS: usize = 20;

/// Returns `None` if any part of the commit at `height` is unreadable.
fn read_record(reader: &BlockReader, height: Height) -> StorageResult<Option<BlockRecord>> {
    let certified = discard_damage(reader.read_block(height))?.flatten();
    let output = discard_damage(reader.read_output(height))?;
    Ok(certified
        .zip(output)
        .map(|(certified, output)| BlockRecord::Commit { certified, output: output.map(Arc::new) }))
}

fn find_damaged_heights(reader: &BlockReader, first: Height, last: Height) -> StorageResult<Vec<Height>> {
    let check_height = |height| read_record(reader, height).map(|record| record.is_none().then_some(height));
    (first.0..=last.0).into_par_iter().filter_map(|height| check_height(Height(height)).transpose()).collect()
}

async fn fetch_record(client: &Client, history: &ValidatorHistory, height: Height) -> Result<BlockRecord> {
    let verified = client.get_block(Some(height), BlockDetail::Full).await?;
    let (block, receipts) = verified.contents.context("the answer has no contents")?;
    // The client keeps no certificate, and the log must hold one that peers will accept.
    let answer = client.fetch_unverified_block(height, BlockDetail::Header).await?;
    let certified = answer.certified_header.context("the answer has no certificate")?.decode_value()?;
    history.verify_header(&certified)?;
    ensure!(certified.header == *block.get_header(), "the certificate is for another block");
    let output = Some(Arc::new(ExecutionOutput { result: certified.result, receipts }));
    Ok(BlockRecord::Commit {
        certified: CertifiedBlock { block, certificate: certified.certificate },
        output,
    })
}

pub async fn repair_blocks(home: &Path, endpoints: &[String], is_json: bool) -> Result<()> {
    let StoppedNode { genesis, history, disk } = StoppedNode::open_home(home)?;
    let mut log = BlockLog::open_log(disk, load_config(home)?.storage.segment_bytes)?;
    let reader = log.get_reader().clone();
    let (first, mut last) =
        reader.get_earliest_height().zip(reader.get_last_height()).context("no block is stored")?;
    // An interrupted repair has written a lower height last.
    while !matches!(reader.read_commit(last + 1), Ok(None)) {
        last = last + 1;
    }
    let damaged = find_damaged_heights(&reader, first, last)?;
    let is_repairing = !endpoints.is_empty() && !damaged.is_empty();
    if is_repairing {
        let client = Client::new(&genesis, endpoints, ClientConfig::default())?;
        let fetch_block = async |height| {
            fetch_record(&client, &history, height)
                .await
                .with_context(|| format!("cannot fetch block {height}"))
        };
        let last_record = match read_record(&reader, last)? {
            Some(record) => record,
            None => fetch_block(last).await?,
        };
        let append_blocks = async {
            for &height in damaged.iter().filter(|height| **height != last) {
                log.append_record(&fetch_block(height).await?)?;
            }
            anyhow::Ok(())
        };
        let result = append_blocks.await;
        // Also after a failure: the commit that was written last is the log's last height.
        log.append_record(&last_record)?;
        log.sync_records()?;
        result?;
    }
    let printed: String =
        damaged.iter().take(MAX_PRINTED_HEIGHTS).map(|height| format!(" {height}")).collect();
    let verb = if is_repairing { "repaired" } else { "damaged" };
    let text = format!(
        "read the blocks {first} to {last}; {} {verb}{}{printed}",
        damaged.len(),
        if damaged.is_empty() { "" } else { ", from:" }
    );
    let result = json!({"firstHeight": first, "lastHeight": last, "damagedHeights": damaged, "repaired": is_repairing});
    print_output(is_json, &result, text)?;
    ensure!(is_repairing || damaged.is_empty(), "pass --endpoints to fetch the damaged blocks");
    Ok(())
}
