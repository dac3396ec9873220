//! The `localnet` command.

use std::os::unix::process::ExitStatusExt;

use anyhow::{Context, Result, bail, ensure};
use jonquil_workload::{Report, run_load};
use rustix::process::Signal;
use serde_json::json;
use tokio::signal::unix::{SignalKind, signal};
use tokio::task::JoinSet;

use crate::indexer::open_localnet_indexer;
use crate::launcher::{Localnet, LocalnetOptions, POLL_INTERVAL};
use crate::output::{build_row, format_table, print_output};
use crate::process::NodeCommand;

pub async fn run_localnet(options: LocalnetOptions) -> Result<()> {
    eprintln!("Preparing the homes");
    run_cluster(Localnet::create_homes(&options, NodeCommand::new(std::env::current_exe()?))?, &options).await
}

/// Runs the nodes of `localnet` until its load ends or a signal arrives, and prints the report.
pub async fn run_cluster(mut localnet: Localnet, options: &LocalnetOptions) -> Result<()> {
    let load = &options.load;
    ensure!(
        load.is_load_requested() || (load.report.is_none() && load.html.is_none() && load.history.is_none()),
        "--report, --html and --history need --duration or --trace"
    );
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    let mut crash_count = 0;
    let result = tokio::select! {
        result = supervise_cluster(&mut localnet, options, &mut crash_count) => result.map(Some),
        _ = interrupt.recv() => Ok(None),
        _ = terminate.recv() => Ok(None),
    };
    localnet.stop_all().await?;
    match result? {
        Some(report) => crate::print_report(&report, load.json)?,
        None => ensure!(!load.is_load_requested(), "interrupted before the load finished"),
    }
    ensure!(crash_count == 0, "{crash_count} nodes crashed");
    Ok(())
}

/// Starts the nodes and runs the load. Without a load, it returns only on an error.
async fn supervise_cluster(
    localnet: &mut Localnet,
    options: &LocalnetOptions,
    crash_count: &mut usize,
) -> Result<Report> {
    let mut indexer = JoinSet::new();
    if let Some(database_url) = &options.indexer {
        indexer.spawn(open_localnet_indexer(localnet, database_url, options.indexer_listen).await?);
    }
    eprintln!("Starting {} validators and {} followers", localnet.get_endpoints().len(), options.followers);
    localnet.start_all()?;
    localnet.wait_until_active(options.start_timeout).await?;
    print_cluster(localnet)?;
    let (genesis, endpoints) = (localnet.get_genesis().clone(), localnet.get_client_endpoints().to_vec());
    let load_options = localnet.get_load_options().clone();
    let mut load = std::pin::pin!(run_load(&load_options, &genesis, &endpoints));
    loop {
        tokio::select! {
            report = &mut load, if load_options.is_load_requested() => return report,
            Some(result) = indexer.join_next() => result?.context("the indexer has failed")?,
            () = tokio::time::sleep(POLL_INTERVAL) => {}
        }
        // The others carry on, so that a user can kill a validator and restart it with `jonquil node`.
        while let Some((status, message)) = localnet.poll_exit()? {
            eprintln!("{message}");
            *crash_count += usize::from(!status.success() && status.signal() != Some(Signal::KILL.as_raw()));
        }
        if localnet.list_running().is_empty() {
            bail!("all nodes have exited");
        }
    }
}

fn print_cluster(localnet: &Localnet) -> Result<()> {
    let (genesis, options) = (localnet.get_genesis(), localnet.get_load_options());
    let endpoints = [localnet.get_endpoints(), localnet.get_follower_endpoints()].concat();
    let genesis_path = localnet.get_genesis_path().display().to_string();
    let homes: Vec<_> =
        (0..endpoints.len()).map(|index| localnet.get_home(index).display().to_string()).collect();
    let process_ids: Vec<_> =
        (0..endpoints.len()).map(|index| localnet.get_process_id(index).unwrap_or(0)).collect();
    let rows = (0..endpoints.len()).map(|index| {
        build_row![index, localnet.get_region(index), endpoints[index], process_ids[index], homes[index]]
    });
    let table = format_table(["node", "region", "endpoint", "pid", "home"], rows);
    if options.is_load_requested() {
        // Standard output is reserved for the report.
        eprint!("{table}");
        return Ok(());
    }
    let text = format!(
        "{table}\nAll nodes are active, with {} funded accounts. Ctrl-C stops them. In another shell:\n  \
         export JONQUIL_GENESIS='{}' JONQUIL_ENDPOINTS={}\n  jonquil tx transfer --account 0 --to 1 --amount 100",
        options.accounts,
        genesis_path.replace('\'', r"'\''"),
        localnet.get_client_endpoints().chunks(4).next().unwrap_or_default().join(","),
    );
    let value = json!({"chainId": genesis.compute_chain_id(), "genesis": genesis_path, "endpoints": localnet.get_endpoints(),
        "followerEndpoints": localnet.get_follower_endpoints(),
        "homes": homes, "processIds": process_ids, "accountCount": options.accounts});
    print_output(options.json, &value, text)
}
