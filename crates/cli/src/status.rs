//! The `status` command. It fails unless at least one endpoint answers for this chain.

use anyhow::{Result, ensure};
use futures_util::future::join_all;
use jonquil_client::{BlockDetail, Client, NodeStatus};
use jonquil_types::Height;
use serde_json::json;

use crate::output::{build_row, format_table};
use crate::session::{Session, SessionOptions};

/// Returns what the node reports, and its latest height if it serves a valid certificate for it.
async fn fetch_status(client: Client) -> Result<(NodeStatus, Option<Height>)> {
    let status = client.get_status().await?;
    ensure!(
        status.chain_id == client.get_chain_id(),
        "the node runs chain {}, not that of the genesis file",
        status.chain_id
    );
    let block = client.with_min_height(Height(0)).get_block(None, BlockDetail::Header).await;
    let height = block.ok().map(|block| block.header.get_height());
    client.raise_highest_height(height.unwrap_or_default());
    Ok((status, height))
}

pub async fn run_status(options: SessionOptions) -> Result<()> {
    let session = Session::new(&options)?;
    let requests =
        (0..options.endpoints.len()).map(|index| fetch_status(session.client.with_endpoint_order(&[index])));
    let (mut values, mut rows, mut errors) = (Vec::new(), Vec::new(), Vec::new());
    for (endpoint, result) in options.endpoints.iter().zip(join_all(requests).await) {
        match result {
            Ok((status, height)) => {
                values.push(json!({"endpoint": endpoint, "verifiedHeight": height, "status": status}));
                rows.push(build_row![
                    endpoint,
                    status.region.escape_debug(),
                    format!("{:?}", status.engine.phase).to_lowercase(),
                    height.map_or("none".to_owned(), |height| height.to_string()),
                    status.engine.reachable_validator_count,
                    status.engine.pending_transaction_count,
                ]);
            }
            Err(error) => {
                values.push(json!({"endpoint": endpoint, "error": error.to_string()}));
                errors.push(format!("{endpoint}: {error}"));
            }
        }
    }
    ensure!(!rows.is_empty(), "no endpoint answered for this chain:\n{}", errors.join("\n"));
    let table =
        format_table(["endpoint", "region", "phase", "verified height", "reachable", "pending"], rows);
    session.print_result(&json!(values), table + &errors.join("\n"))
}
