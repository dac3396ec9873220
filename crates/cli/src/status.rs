//! The `status` command. It fails unless at least one endpoint answers for this chain.

mod links;
mod watch;

use std::time::Duration;

use anyhow::{Result, ensure};
use clap::Args;
use futures_util::future::join_all;
use jonquil_client::{BlockDetail, Client, NodeStatus};
use jonquil_types::{Header, Height};
use serde_json::json;

use crate::output::{build_row, format_table};
use crate::session::{Session, SessionOptions};

const MIN_WATCH_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Debug, Args)]
pub struct StatusArguments {
    /// List each validator's links to the others: transport, round trip, loss and recovered messages
    #[arg(long, conflicts_with = "watch")]
    links: bool,
    /// Follow the chain: height, round, proposer, commit gap, tx/s and stalls, one line per interval
    #[arg(long)]
    watch: bool,
    /// Time between the lines of --watch
    #[arg(long, value_name = "DURATION", default_value = "1s", requires = "watch", value_parser = parse_interval)]
    interval: Duration,
    /// Exit after this many lines of --watch
    #[arg(long, requires = "watch")]
    count: Option<u64>,
    #[command(flatten)]
    session: SessionOptions,
}

fn parse_interval(text: &str) -> Result<Duration> {
    let interval = humantime::parse_duration(text)?;
    ensure!(interval >= MIN_WATCH_INTERVAL, "expected at least {MIN_WATCH_INTERVAL:?}");
    Ok(interval)
}

fn format_height(height: Option<Height>) -> String {
    height.map_or("none".to_owned(), |height| height.to_string())
}

/// Returns what the node reports, and its latest header if it serves a valid certificate for it.
async fn fetch_status(client: Client) -> Result<(NodeStatus, Option<Header>)> {
    let status = client.get_status().await?;
    ensure!(
        status.chain_id == client.get_chain_id(),
        "the node runs chain {}, not that of the genesis file",
        status.chain_id
    );
    // The phase reports this node's lag, so the view keeps it from the session's warning about all endpoints.
    let block =
        client.with_read_tracking().with_min_height(Height(0)).get_block(None, BlockDetail::Header).await;
    let header = block.ok().map(|block| block.header.header.clone());
    client.raise_highest_height(header.as_ref().map_or(Height(0), |header| header.height));
    Ok((status, header))
}

pub async fn run_status(arguments: StatusArguments) -> Result<()> {
    let options = &arguments.session;
    let session = Session::new(options)?;
    if arguments.watch {
        return watch::watch_chain(&session, &arguments).await;
    }
    if arguments.links {
        return links::print_links(&session, options).await;
    }
    let requests =
        (0..options.endpoints.len()).map(|index| fetch_status(session.client.with_endpoint_order(&[index])));
    let (mut values, mut rows, mut errors) = (Vec::new(), Vec::new(), Vec::new());
    for (endpoint, result) in options.endpoints.iter().zip(join_all(requests).await) {
        match result {
            Ok((status, header)) => {
                let height = header.map(|header| header.height);
                values.push(json!({"endpoint": endpoint, "verifiedHeight": height, "status": status}));
                rows.push(build_row![
                    endpoint,
                    status.region.escape_debug(),
                    format!("{:?}", status.engine.phase).to_lowercase(),
                    format_height(height),
                    status.engine.reachable_validator_count,
                    status.engine.pending_transaction_count,
                    format_height(status.engine.halt_height),
                ]);
            }
            Err(error) => {
                values.push(json!({"endpoint": endpoint, "error": error.to_string()}));
                errors.push(format!("{endpoint}: {error}"));
            }
        }
    }
    ensure!(!rows.is_empty(), "no endpoint answered for this chain:\n{}", errors.join("\n"));
    let table = format_table(
        ["endpoint", "region", "phase", "verified height", "reachable", "pending", "halt height"],
        rows,
    );
    session.print_result(&json!(values), table + &errors.join("\n"))
}
