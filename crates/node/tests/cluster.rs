//! Whole validators in one process, on loopback sockets and real files.

#[path = "../../cli/tests/support/ports.rs"]
mod ports;

use std::num::{NonZeroU64, NonZeroUsize};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use jonquil_client::{Client, ClientConfig, Outcome, TransactionSigner};
use jonquil_engine::{Action, Engine, Event, ExecutionJob, HaltReason};
use jonquil_exchange::{Allocation, Operation, Parameters, build_genesis_state};
use jonquil_node::{Home, Node, NodeConfig, Protocol, load_home, write_home};
use jonquil_types::testing::{build_genesis, derive_account_key, derive_validator_key};
use jonquil_types::{Address, ChainId, EngineStatus, Height, NodePhase, Now, Transaction};
use jonquil_workers::write_genesis_state;
use tempfile::TempDir;
use tokio::runtime::Runtime;

/// The timeout only bounds a failing test.
const TIMEOUT: Duration = Duration::from_secs(30);

struct Cluster {
    homes: Vec<Home>,
    client: Client,
    runtime: Runtime,
    _directory: TempDir,
}

fn get_address(account_index: u64) -> Address {
    derive_account_key(0, account_index).get_public_key()
}

/// Each payment has its own session, because the clusters of all tests have one chain ID.
fn sign_payment(chain_id: ChainId) -> Transaction {
    let operation = Operation::Transfer { to: get_address(1), asset: 0, amount: 1 };
    TransactionSigner::new(derive_account_key(0, 0), chain_id)
        .open_session()
        .sign_operation(operation, b"")
        .unwrap()
}

impl Cluster {
    fn create_homes(validator_count: usize) -> Self {
        let directory = TempDir::new().unwrap();
        let parameters = Parameters { asset_count: 2, market_count: 1, fee: 0, fee_account: get_address(2) };
        let allocation = Allocation { address: get_address(0), asset: 0, amount: 1_000_000 };
        let state = build_genesis_state(parameters, vec![allocation]).unwrap();
        write_genesis_state(&directory.path().join("genesis.state"), &state).unwrap();
        let genesis = build_genesis(0, validator_count, Duration::from_millis(40), state.get_root());

        let mut config =
            NodeConfig { genesis_state_file: "../genesis.state".into(), ..NodeConfig::default() };
        config.threads.verification = NonZeroUsize::new(2);
        for validator in genesis.validators.as_slice() {
            config.network.peers.insert(validator.public_key, ports::reserve_addresses(1)[0].to_string());
        }
        let create_home = |index| {
            let (key, path) =
                (derive_validator_key(0, index), directory.path().join(format!("node-{index}")));
            config.network.listen_address = config.network.peers[&key.get_public_key()].parse().unwrap();
            config.rpc.listen_address = ports::reserve_addresses(1)[0];
            write_home(&path, &config, &genesis, &key).unwrap();
            load_home(&path).unwrap()
        };
        let homes: Vec<_> = genesis.validators.iter_indexes().map(create_home).collect();
        let endpoints: Vec<_> = homes.iter().map(|home| home.config.rpc.listen_address.to_string()).collect();
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        let client =
            runtime.block_on(async { Client::new(&genesis, &endpoints, ClientConfig::default()) }).unwrap();
        Self { homes, client, runtime, _directory: directory }
    }

    fn start_node(&self, index: usize) -> Node {
        Node::start_validator(&self.homes[index], |engine| engine).unwrap()
    }

    fn wait_for_status(&self, index: usize, condition: impl Fn(&EngineStatus) -> bool) -> EngineStatus {
        let (client, deadline) = (self.client.with_endpoint_order(&[index]), Instant::now() + TIMEOUT);
        loop {
            match self.runtime.block_on(client.get_status()).map(|status| status.engine) {
                Ok(status) if condition(&status) => return status,
                result => assert!(Instant::now() < deadline, "last status of node {index}: {result:?}"),
            }
            std::thread::sleep(Duration::from_millis(20));
        }
    }

    /// Waits until node `index` votes above every height that the client has seen.
    fn wait_for_vote(&self, index: usize) -> EngineStatus {
        let height = self.client.get_highest_height();
        self.wait_for_status(index, |status| {
            status.phase == NodePhase::Active && status.last_vote_height > height
        })
    }

    fn submit_transactions(&self, index: usize, transactions: Vec<Transaction>) -> Vec<Outcome> {
        let client = self.client.with_endpoint_order(&[index]);
        self.runtime.block_on(async {
            let futures: Vec<_> =
                transactions.into_iter().map(|item| client.submit_transaction(item)).collect();
            let mut outcomes = Vec::new();
            for future in futures {
                outcomes.push(tokio::time::timeout(TIMEOUT, future).await.unwrap());
            }
            outcomes
        })
    }

    fn confirm_payments(&self, index: usize, count: usize) {
        let payments = (0..count).map(|_| sign_payment(self.client.get_chain_id())).collect();
        for outcome in self.submit_transactions(index, payments) {
            assert!(matches!(outcome, Outcome::Confirmed(_)), "{outcome:?}");
        }
    }

    fn read_payee_balance(&self, index: usize) -> u128 {
        let height = self.client.get_highest_height();
        self.wait_for_status(index, |status| status.height >= height);
        let client = self.client.with_endpoint_order(&[index]);
        self.runtime.block_on(client.get_account(get_address(1))).unwrap().value.balances[0].free
    }
}

#[test]
fn cluster_confirms_payments_across_restarts() {
    let cluster = Cluster::create_homes(4);
    let mut nodes: Vec<_> = (0..4).map(|index| cluster.start_node(index)).collect();
    (0..4).for_each(|index| drop(cluster.wait_for_vote(index)));
    (0..4).for_each(|index| cluster.confirm_payments(index, 100));

    nodes.pop();
    cluster.confirm_payments(0, 100);
    nodes.push(cluster.start_node(3));
    cluster.wait_for_vote(3);
    assert_eq!(cluster.read_payee_balance(3), 500);

    nodes.clear();
    nodes.extend((0..4).map(|index| cluster.start_node(index)));
    (0..4).for_each(|index| drop(cluster.wait_for_vote(index)));
    cluster.confirm_payments(3, 100);
    for index in 0..4 {
        let counters = cluster.wait_for_vote(index).counters;
        assert_eq!(cluster.read_payee_balance(index), 600);
        assert!(counters["network_sent_bytes"] > 0);
        assert_eq!(counters.get("invalid_messages").unwrap_or(&0), &0);
    }
}

#[test]
fn forged_transaction_is_refused_beside_valid_ones() {
    let cluster = Cluster::create_homes(1);
    let _node = cluster.start_node(0);
    cluster.wait_for_status(0, |status| status.phase == NodePhase::Active && status.height > Height(0));
    let chain_id = cluster.client.get_chain_id();
    let outcomes =
        cluster.submit_transactions(0, [chain_id, ChainId([9; 32]), chain_id].map(sign_payment).into());
    let is_expected =
        matches!(outcomes[..], [Outcome::Confirmed(_), Outcome::Refused(_), Outcome::Confirmed(_)]);
    assert!(is_expected, "{outcomes:?}");
    assert_eq!(cluster.read_payee_balance(0), 2);
}

#[test]
fn second_node_on_one_data_directory_is_refused() {
    let cluster = Cluster::create_homes(1);
    let _node = cluster.start_node(0);
    let error = Node::start_validator(&cluster.homes[0], |engine| engine).err().unwrap();
    assert!(format!("{error:#}").contains("another process"), "{error:#}");
}

/// Appends the result of `build_action` to the engine's actions.
struct ActionInjector {
    engine: Engine,
    build_action: fn() -> Action,
}

impl Protocol for ActionInjector {
    fn handle_event(&mut self, event: Event, now: Now) {
        self.engine.handle_event(event, now);
    }

    fn drain_actions(&mut self) -> Vec<Action> {
        self.engine.drain_actions().into_iter().chain([(self.build_action)()]).collect()
    }

    fn get_engine(&self) -> &Engine {
        &self.engine
    }
}

#[test]
fn halt_worker_error_and_panic_stop_the_node_with_their_cause() {
    let cases: [(fn() -> Action, _); 3] = [
        (|| Action::Halt(HaltReason::ConflictingChain { height: Height(7) }), "block at height 7"),
        (|| Action::Execute(ExecutionJob::FinishRestore), "the execution thread failed: a snapshot"),
        (|| panic!("injected"), "the engine thread failed: panic"),
    ];
    for (build_action, expected) in cases {
        let cluster = Cluster::create_homes(1);
        let node = Node::start_validator(&cluster.homes[0], |engine| ActionInjector { engine, build_action })
            .unwrap();
        let error = node
            .run_until(async { tokio::time::timeout(TIMEOUT, std::future::pending()).await? })
            .unwrap_err();
        assert!(format!("{error:#}").contains(expected), "{error:#}");
    }
}

const HALT_HEIGHT: Height = Height(20);

/// Delays the job that installs the state of `HALT_HEIGHT` until `is_released`, as a slow execution thread does.
struct StateDelay {
    engine: Engine,
    delayed_actions: Vec<Action>,
    is_released: Arc<AtomicBool>,
}

impl Protocol for StateDelay {
    fn handle_event(&mut self, event: Event, now: Now) {
        self.engine.handle_event(event, now);
    }

    fn drain_actions(&mut self) -> Vec<Action> {
        let is_delayed = |action: &Action| match action {
            Action::Execute(ExecutionJob::Commit(certified)) => certified.block.get_height() == HALT_HEIGHT,
            action => matches!(action, Action::Execute(ExecutionJob::FinishRestore)),
        };
        let is_released = self.is_released.load(Ordering::Relaxed);
        let actions =
            std::mem::take(&mut self.delayed_actions).into_iter().chain(self.engine.drain_actions());
        let due_actions;
        (due_actions, self.delayed_actions) = actions.partition(|action| is_released || !is_delayed(action));
        due_actions
    }

    fn get_engine(&self) -> &Engine {
        &self.engine
    }

    fn get_status(&self) -> EngineStatus {
        let mut status = self.engine.get_status();
        status.counters.insert("is_engine_halted".into(), (status.phase == NodePhase::Halted).into());
        status
    }
}

#[test]
fn node_recovers_only_when_the_state_has_the_height_of_the_engine() {
    for snapshot_threshold in [5, 1000] {
        let mut cluster = Cluster::create_homes(4);
        for Home { config, .. } in &mut cluster.homes {
            config.engine.halt_height = Some(HALT_HEIGHT);
            config.engine.sync.snapshot_threshold = Some(snapshot_threshold);
            config.storage.checkpoint_interval = NonZeroU64::new(HALT_HEIGHT.0);
        }
        let _nodes = [0, 1, 2].map(|index| cluster.start_node(index));
        (0..3).for_each(|index| drop(cluster.wait_for_status(index, |status| status.height == HALT_HEIGHT)));
        let is_released = Arc::new(AtomicBool::new(false));
        let wrap_engine =
            |engine| StateDelay { engine, delayed_actions: Vec::new(), is_released: is_released.clone() };
        let _late_node = Node::start_validator(&cluster.homes[3], wrap_engine).unwrap();

        let status = cluster.wait_for_status(3, |status| status.counters.get("is_engine_halted") == Some(&1));
        assert_eq!(status.phase, NodePhase::Recovering, "snapshot_threshold {snapshot_threshold}");
        assert!(status.height < HALT_HEIGHT, "height {} exceeds that of the state", status.height);
        is_released.store(true, Ordering::Relaxed);
        assert_eq!(
            cluster.wait_for_status(3, |status| status.phase == NodePhase::Halted).height,
            HALT_HEIGHT
        );
    }
}
