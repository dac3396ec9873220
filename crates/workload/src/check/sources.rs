//! The `check` command: gathers [`Records`] from history files, running nodes and home directories.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use jonquil_api::ErrorKind;
use jonquil_client::{BlockDetail, Client, ClientConfig, ClientError, VerificationError};
use jonquil_node::GENESIS_FILE_NAME;
use jonquil_types::{CertifiedHeader, ChainId, Genesis, Height, ValidatorIndex};

use super::homes::{read_changes, read_homes};
use super::rate_limits::{Source, find_rpc_error, read_from_any};
use super::{BlockBody, CheckReport, NodeChain, Records, check_records};
use crate::driver::fetch_status;
use crate::{CheckArguments, History};

const CONCURRENT_NODE_COUNT: usize = 32;
const CONCURRENT_HEADER_COUNT: usize = 16;
const CONCURRENT_BODY_COUNT: usize = 16;
/// Long enough for a full block over a slow link.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(20);

/// Runs `jonquil check`. Fails if no chain can be read; a violation is part of the result.
pub async fn run_check(arguments: &CheckArguments) -> Result<CheckReport> {
    let home_genesis_path = arguments.homes.first().map(|home| home.join(GENESIS_FILE_NAME));
    let genesis_path = arguments.genesis.clone().or(home_genesis_path).context("--genesis is required")?;
    let genesis = Genesis::read_file(&genesis_path)?;
    let mut records = Records::new(genesis.to_committee());
    read_changes(&arguments.homes, &genesis, &mut records)?;
    let config = ClientConfig { request_timeout: REQUEST_TIMEOUT, ..arguments.tls.build_config() };
    let client = (!arguments.endpoints.is_empty())
        .then(|| Client::new(&genesis, &arguments.endpoints, config))
        .transpose()?;
    if let Some(client) = &client {
        fetch_changes(client, arguments.endpoints.len(), &mut records).await?;
    }
    for index in arguments.faulty.iter().copied().map(ValidatorIndex) {
        records
            .get_latest_committee()
            .validators
            .get_validator(index)
            .with_context(|| format!("--faulty {index} is not a validator"))?;
        records.faulty.insert(index);
    }
    let (history_paths, homes) = (arguments.histories.clone(), arguments.homes.clone());
    let read_files = move || {
        let mut unchecked = Vec::new();
        let histories = history_paths
            .iter()
            .map(|path| History::read_file(path, records.get_latest_committee().chain_id));
        records.histories = histories.collect::<Result<_>>()?;
        read_homes(&homes, &mut records, &mut unchecked)?;
        anyhow::Ok((records, unchecked))
    };
    let (mut records, mut unchecked) = tokio::task::spawn_blocking(read_files).await??;
    if let Some(client) = &client {
        read_endpoints(client, &arguments.endpoints, &mut records, &mut unchecked).await?;
    }
    ensure!(
        records.iter_honest_chains().any(|chain| !chain.headers.is_empty()),
        "no block of an honest node could be read{}",
        unchecked.first().map_or(String::new(), |reason| format!("; {reason}"))
    );
    let mut report = tokio::task::spawn_blocking(move || check_records(&records)).await?;
    report.unchecked.splice(0..0, unchecked);
    Ok(report)
}

/// Asks every endpoint. One that fails is reported when its chain is read; a conflict fails the command.
async fn fetch_changes(client: &Client, endpoint_count: usize, records: &mut Records) -> Result<()> {
    let fetches = (0..endpoint_count)
        .map(async |index| client.with_endpoint_order(&[index]).fetch_validator_changes().await);
    for result in join_all(fetches.collect::<Vec<_>>()).await {
        if let Err(
            error @ ClientError::Verification { error: VerificationError::ConflictingCertificates(_), .. },
        ) = result
        {
            return Err(error.into());
        }
    }
    Ok(records.add_changes(&client.get_verifier().get_history())?)
}

async fn read_endpoints(
    client: &Client,
    addresses: &[String],
    records: &mut Records,
    unchecked: &mut Vec<String>,
) -> Result<()> {
    let chain_id = client.get_chain_id();
    let nodes: Vec<_> =
        (0..addresses.len()).map(|index| Source::new(client.with_endpoint_order(&[index]))).collect();
    let fetches = (0..nodes.len()).map(|index| fetch_chain(&nodes[index], &addresses[index], chain_id));
    let results: Vec<_> =
        stream::iter(fetches.collect::<Vec<_>>()).buffered(CONCURRENT_NODE_COUNT).collect().await;
    let mut holders: BTreeMap<Height, Vec<&Source<Client>>> = BTreeMap::new();
    for ((node, address), result) in nodes.iter().zip(addresses).zip(results) {
        match result {
            Ok((chain, _)) if !records.is_honest(chain.validator) => {}
            Ok((chain, omission)) => {
                for header in &chain.headers {
                    holders.entry(header.header.height).or_default().push(node);
                }
                unchecked.extend(omission);
                records.chains.push(chain);
            }
            Err(error) => unchecked.push(format!("the chain of {address}: {error:#}")),
        }
    }
    // The set may have changed while the headers were read.
    fetch_changes(client, addresses.len(), records).await?;
    holders.retain(|height, _| !records.bodies.contains_key(height));
    let fetches: Vec<_> = holders.into_iter().map(|(height, nodes)| fetch_body(nodes, height)).collect();
    let bodies: Vec<_> = stream::iter(fetches).buffer_unordered(CONCURRENT_BODY_COUNT).collect().await;
    records.bodies.extend(bodies.into_iter().flatten());
    Ok(())
}

/// Returns the node's headers, unverified, and a description of the heights that it did not serve.
async fn fetch_chain(
    source: &Source<Client>,
    address: &str,
    chain_id: ChainId,
) -> Result<(NodeChain, Option<String>)> {
    let status = fetch_status(&source.node).await?;
    ensure!(status.chain_id == chain_id, "it serves another chain, {}", status.chain_id);
    let heights = status.earliest_height.0.max(1)..=status.engine.height.0;
    let mut answers = stream::iter(heights)
        .map(|height| read_from_any(vec![source], move |node| fetch_header(node, Height(height))))
        .buffered(CONCURRENT_HEADER_COUNT);
    let (mut headers, mut cause) = (Vec::new(), "pruned, or before a snapshot".to_owned());
    while let Some(answer) = answers.next().await {
        match answer {
            Ok(header) => headers.push(header),
            // The history before a restored snapshot has bodies but no results, so it has no header.
            Err(error)
                if headers.is_empty()
                    && find_rpc_error(&error).is_some_and(|it| it.kind != ErrorKind::RateLimited) =>
            {
                cause = format!("{error:#}")
            }
            Err(error) => {
                cause = format!("{error:#}");
                break;
            }
        }
    }
    drop(answers);
    let missing_count = status.engine.height.0 - headers.len() as u64;
    let omission = (missing_count > 0).then(|| format!("{missing_count} heights of {address}: {cause}"));
    let evidence = source.node.get_evidence().await.ok();
    Ok((
        NodeChain { name: address.to_owned(), validator: status.validator_index, headers, evidence },
        omission,
    ))
}

async fn fetch_header(node: &Client, height: Height) -> Result<CertifiedHeader> {
    let block = node.fetch_unverified_block(height, BlockDetail::Header).await?;
    let certified = block.certified_header.context("the answer has no certifiedHeader")?.decode_value()?;
    ensure!(certified.header.height == height, "the answer for height {height} has another height");
    Ok(certified)
}

/// Asks each of `holders` in turn, starting at another one for each height.
async fn fetch_body(mut holders: Vec<&Source<Client>>, height: Height) -> Option<(Height, BlockBody)> {
    let first_index = height.0 as usize % holders.len();
    holders.rotate_left(first_index);
    let body = read_from_any(holders, |node| async move {
        let answer = node.fetch_unverified_block(height, BlockDetail::Full).await?;
        let decode_body = move || {
            let (block, receipts) = answer.contents.context("the answer has no contents")?.decode_value()?;
            Ok(BlockBody::new(&block, Some(&receipts)))
        };
        tokio::task::spawn_blocking(decode_body).await?
    });
    Some((height, body.await.ok()?))
}
