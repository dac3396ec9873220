//! Finds the region of each endpoint, and the failover order of the requests that start at it.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::join_all;
use jonquil_client::{Client, ClientConfig, ClientError, NodeStatus};
use jonquil_types::testing::get_reference_delay;
use jonquil_types::{Genesis, NodePhase};

use super::{Request, RequestContent};

const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
/// How long discovery waits for a node to be active.
const READY_TIMEOUT: Duration = Duration::from_secs(3);
const RETRY_INTERVAL: Duration = Duration::from_millis(200);

pub(super) struct Endpoints {
    /// One client per endpoint, with no failover.
    pub nodes: Vec<Client>,
    /// For each region of the genesis, one client per first endpoint. No list is empty.
    clients: Vec<Vec<Client>>,
    /// The failover order of each of `clients`.
    orders: Vec<Vec<Vec<usize>>>,
    /// The index in `nodes` of the endpoint that gets all transactions, if there is one.
    submission_node: Option<usize>,
}

/// Returns the region names in order of first appearance, which is what a record's `region` indexes.
pub fn list_regions(genesis: &Genesis) -> Vec<String> {
    let validators = genesis.validators.as_slice();
    let regions = genesis.validators.group_by_region();
    regions.iter().map(|members| validators[members[0].to_usize()].region.clone()).collect()
}

pub(crate) async fn fetch_status(node: &Client) -> Result<NodeStatus> {
    let status = tokio::time::timeout(STATUS_TIMEOUT, node.get_status()).await;
    Ok(status.with_context(|| format!("no answer to getStatus within {STATUS_TIMEOUT:?}"))??)
}

/// Returns the last status of `node` and its round trip time.
async fn wait_until_active(node: &Client) -> Result<(NodeStatus, Duration)> {
    let deadline = Instant::now() + READY_TIMEOUT;
    loop {
        let requested_at = Instant::now();
        let status = fetch_status(node).await;
        let is_active = status.as_ref().is_ok_and(|status| status.engine.phase == NodePhase::Active);
        if is_active || Instant::now() >= deadline {
            return Ok((status?, requested_at.elapsed()));
        }
        tokio::time::sleep(RETRY_INTERVAL).await;
    }
}

/// `regions` holds the endpoints of each region, nearest region first; none is empty. The order is: the
/// endpoint at `position`, the next of its region, and then one endpoint of each region in turn. Starting
/// at `position` in every region spreads the requests of a failed region over the nearest one.
pub fn build_failover_order(regions: &[&[usize]], position: usize) -> Vec<usize> {
    let mut steps = Vec::new();
    for (region_rank, members) in regions.iter().enumerate() {
        for step in 0..members.len() {
            let turn = if region_rank == 0 { step.saturating_sub(1) } else { step };
            steps.push((turn, region_rank, step, members[(position + step) % members.len()]));
        }
    }
    steps.sort_unstable();
    steps.into_iter().map(|(.., endpoint)| endpoint).collect()
}

impl Endpoints {
    /// Fails only if no endpoint answers, or one serves another chain.
    pub async fn discover_nodes(
        genesis: &Genesis,
        addresses: &[String],
        config: &ClientConfig,
        warnings: &mut Vec<String>,
    ) -> Result<Self> {
        let client = Client::new(genesis, addresses, config.clone())?;
        let nodes = Self::from_orders(|| Ok(client.clone()), addresses.len(), Vec::new())?.nodes;
        let answers = join_all(nodes.iter().map(wait_until_active)).await;
        if let Some(Err(error)) = answers.first().filter(|_| answers.iter().all(Result::is_err)) {
            bail!("none of the {} endpoints answers; {}: {error:#}", addresses.len(), addresses[0]);
        }
        let (names, validators) = (list_regions(genesis), genesis.validators.as_slice());
        // The last list is for endpoints of no known region.
        let mut members = vec![Vec::new(); names.len() + 1];
        let mut round_trips = vec![Duration::MAX; names.len() + 1];
        for (index, (address, answer)) in addresses.iter().zip(&answers).enumerate() {
            let (region, round_trip) = match answer {
                Ok((status, round_trip)) => {
                    let chain_id = status.chain_id;
                    ensure!(
                        chain_id == genesis.compute_chain_id(),
                        "{address} serves another chain, {chain_id}"
                    );
                    (Some(&status.region), *round_trip)
                }
                Err(error) => {
                    warnings.push(format!("endpoint {address} did not answer before the run: {error:#}"));
                    // A list with one endpoint per validator is taken to be in the order of the genesis.
                    ((addresses.len() == validators.len()).then(|| &validators[index].region), Duration::MAX)
                }
            };
            let region_index = names.iter().position(|name| Some(name) == region).unwrap_or(names.len());
            members[region_index].push(index);
            round_trips[region_index] = round_trips[region_index].min(round_trip);
        }
        let build_orders = |name: &String| {
            let mut region_indexes: Vec<_> =
                (0..members.len()).filter(|index| !members[*index].is_empty()).collect();
            // Outside the reference network, the nearest region is the one nearest to this machine.
            region_indexes.sort_by_key(|index| {
                let delay = names.get(*index).and_then(|other| get_reference_delay(name, other));
                (names.get(*index) != Some(name), delay.unwrap_or(Duration::MAX), round_trips[*index])
            });
            let regions: Vec<_> = region_indexes.iter().map(|index| members[*index].as_slice()).collect();
            (0..regions[0].len()).map(|position| build_failover_order(&regions, position)).collect()
        };
        Self::from_orders(|| Ok(client.clone()), addresses.len(), names.iter().map(build_orders).collect())
    }

    fn from_orders(
        create_client: impl Fn() -> Result<Client, ClientError>,
        endpoint_count: usize,
        orders: Vec<Vec<Vec<usize>>>,
    ) -> Result<Self> {
        let build_views = |orders: &Vec<Vec<usize>>| {
            create_client()
                .map(|client| orders.iter().map(|order| client.with_endpoint_order(order)).collect())
        };
        let nodes = build_views(&(0..endpoint_count).map(|index| vec![index]).collect())?;
        Ok(Self {
            nodes,
            clients: orders.iter().map(build_views).collect::<Result<_, _>>()?,
            orders,
            submission_node: None,
        })
    }

    pub fn with_submission_node(self, submission_node: Option<usize>) -> Result<Self> {
        let (index, count) = (submission_node.unwrap_or(0), self.nodes.len());
        ensure!(index < count, "--submit-to {index} is not below the number of endpoints, {count}");
        Ok(Self { submission_node, ..self })
    }

    /// Returns a copy that opens its own connections. So does each region, which would otherwise get its certificates
    /// from another region without the delay between them.
    pub fn create_copy(
        &self,
        genesis: &Genesis,
        addresses: &[String],
        config: &ClientConfig,
    ) -> Result<Self> {
        let create_client = || Client::new(genesis, addresses, config.clone());
        Self::from_orders(create_client, addresses.len(), self.orders.clone())?
            .with_submission_node(self.submission_node)
    }

    /// `region` is an index of [`list_regions`]. A region with no endpoint uses the nearest one's.
    pub fn select_client(&self, region: u32, endpoint: u32) -> &Client {
        let clients = &self.clients[region as usize];
        &clients[endpoint as usize % clients.len()]
    }

    pub fn select_submission_client(&self, region: u32, endpoint: u32) -> &Client {
        self.submission_node.map_or_else(|| self.select_client(region, endpoint), |index| &self.nodes[index])
    }

    /// Returns the index in `nodes` of the first endpoint that `request` is sent to.
    pub fn get_node_index(&self, request: &Request) -> usize {
        let orders = &self.orders[request.key.region as usize];
        let submission_node =
            self.submission_node.filter(|_| matches!(request.content, RequestContent::Transaction(_)));
        submission_node.unwrap_or_else(|| orders[request.endpoint as usize % orders.len()][0])
    }

    /// Returns a client in the region after `region`, for a second opinion.
    pub fn select_remote_client(&self, region: u32, endpoint: u32) -> &Client {
        self.select_client((region + 1) % self.clients.len() as u32, endpoint.wrapping_add(1))
    }
}

#[cfg(test)]
mod tests {
    use super::build_failover_order;

    #[test]
    fn failover_goes_to_the_next_endpoint_and_then_to_the_nearest_region() {
        assert_eq!(build_failover_order(&[&[0, 1, 2], &[6, 7], &[3]], 2), [2, 0, 6, 3, 1, 7]);
        assert_eq!(build_failover_order(&[&[4], &[5, 6]], 0), [4, 5, 6]);
    }
}
