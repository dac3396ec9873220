//! The configuration that both dissemination modes share: network, storage and consensus.

use std::net::{Ipv4Addr, SocketAddr};
use std::num::{NonZeroU64, NonZeroUsize};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context as _, Result};
use commonware_consensus::marshal::core::{Actor, Buffer, Mailbox, Variant};
use commonware_consensus::marshal::{self, resolver};
use commonware_consensus::simplex::elector::RoundRobin;
use commonware_consensus::simplex::scheme::ed25519::Scheme;
use commonware_consensus::simplex::types::{Activity, Context as ViewContext};
use commonware_consensus::simplex::{self, Floor, ForwardPolicy, Plan, SkipBudget, SkipPolicy};
use commonware_consensus::types::{Epoch, FixedEpocher, Height, TermLength, ViewDelta};
use commonware_consensus::{CertifiableAutomaton, Relay, Reporter};
use commonware_cryptography::certificate::{ConstantProvider, Verifier};
use commonware_cryptography::ed25519::{PrivateKey, PublicKey};
use commonware_cryptography::{ChaCha20Poly1305, Digest, Sha256, Signer};
use commonware_p2p::authenticated::lookup;
use commonware_p2p::{Address, AddressableManager};
use commonware_runtime::buffer::paged::CacheRef;
use commonware_runtime::tokio::Context;
use commonware_runtime::{Clock, Quota, Spawner, Supervisor};
use commonware_storage::archive::prunable;
use commonware_storage::translator::EightCap;
use commonware_stream::cups::{self, Cups};
use commonware_stream::sake::{self, Sake};
use commonware_utils::ordered::Map;
use commonware_utils::{NZU16, NZU32, NZU64, NZUsize, NonZeroDuration};

use crate::application::{Application, ApplicationState};
use crate::block::{Block, Mode};
use crate::schedule::MICROS_PER_SECOND;

pub const MAILBOX_SIZE: NonZeroUsize = NZUsize!(1024);
/// A run never leaves epoch 0.
pub const EPOCHER: FixedEpocher = FixedEpocher::new(NZU64!(1 << 40));

const NAMESPACE: &[u8] = b"commonware-peer";
/// The quota applies per peer and channel. A sender drops what exceeds it, and each inbox is allocated for a
/// burst per peer.
const CHANNEL_QUOTA: Quota = Quota::per_second(NZU32!(1000)).allow_burst(NZU32!(64));
const BUFFER_BYTES: NonZeroUsize = NZUsize!(1 << 20);
const RETAINED_BLOCKS: u64 = 128;
const RETAINED_VIEWS: ViewDelta = ViewDelta::new(16);
const ITEMS_PER_SECTION: NonZeroU64 = NZU64!(32);
const PRUNE_INTERVAL: Duration = Duration::from_secs(2);
const FETCH_TIMEOUT: Duration = Duration::from_secs(2);
const FETCH_RETRY_DELAY: Duration = Duration::from_millis(100);
/// Consensus orders empty blocks for this long before the first step.
const LEAD_TIME_US: u64 = 3 * MICROS_PER_SECOND;

type Channel = (lookup::Sender<PublicKey, Context>, lookup::Receiver<PublicKey>);

/// Both lists are by host index.
pub struct Committee {
    pub keys: Vec<PrivateKey>,
    pub addresses: Vec<SocketAddr>,
}

impl Committee {
    pub fn get_public_key(&self, index: usize) -> PublicKey {
        self.keys[index].public_key()
    }
}

pub struct Channels {
    /// Votes, certificates, and requests for certificates.
    pub consensus: [Channel; 3],
    pub blocks: Channel,
    pub backfill: Channel,
}

pub struct Stack<'a> {
    context: &'a Context,
    state: &'a Arc<ApplicationState>,
    public_key: PublicKey,
    scheme: Scheme,
    page_cache: CacheRef,
    pub provider: ConstantProvider<Scheme, Epoch>,
    pub oracle: lookup::Oracle<PublicKey>,
}

impl<'a> Stack<'a> {
    pub fn start_network<M: Mode, V: Variant<ApplicationBlock = Block<M>>>(
        context: &'a Context,
        state: &'a Arc<ApplicationState>,
        committee: &Committee,
    ) -> Result<(Self, Channels)> {
        let key = committee.keys[state.arguments.index].clone();
        let validator_count = committee.keys.len();
        let max_message_size = commonware_p2p::max_message_size(&[
            marshal::max_payload_size::<V, Scheme>(validator_count as u32, &state.transactions.len()),
            simplex::max_payload_size::<Scheme, V::Commitment>(validator_count as u32),
        ]);
        let handshake = Sake {
            signer: key.clone(),
            synchrony_bound: Duration::from_secs(5),
            max_handshake_age: Duration::from_secs(10),
            version: sake::Version::V1,
        };
        let config = lookup::Config {
            // A machine may dial from another address than the one that its name resolves to.
            bypass_ip_check: true,
            // The library makes one attempt per period, and 500 ms would take 25 s or more for 100 peers.
            dial_frequency: Duration::from_millis(20),
            dial_timeout: Duration::from_secs(5),
            allowed_handshake_rate_per_ip: Quota::per_second(NZU32!(1000)),
            allowed_handshake_rate_per_subnet: Quota::per_second(NZU32!(1000)),
            tracked_peer_sets: NZUsize!(1),
            ..lookup::Config::local(
                Cups::<_, ChaCha20Poly1305>::new(handshake, cups::Version::V1),
                NAMESPACE,
                (Ipv4Addr::UNSPECIFIED, state.arguments.port).into(),
                NZUsize!(validator_count),
                max_message_size,
                MAILBOX_SIZE,
            )
        };
        let (mut network, mut oracle) = lookup::Network::new(context.child("network"), config);
        let addresses = committee.addresses.iter().map(|address| Address::from(*address));
        let peers = Map::from_iter_dedup(committee.keys.iter().map(Signer::public_key).zip(addresses));
        let scheme = Scheme::signer(NAMESPACE, peers.keys().clone(), key.clone())
            .context("the validator's key is not in the committee")?;
        oracle.track(0, peers);
        let [votes, certificates, requests, blocks, backfill] =
            [0, 1, 2, 3, 4].map(|channel| network.register(channel, CHANNEL_QUOTA));
        network.start();
        // 4,084 bytes and a checksum fill one page of the file system.
        let page_cache = CacheRef::new(NZU16!(4084), NZUsize!(4096));
        let provider = ConstantProvider::new(scheme.clone());
        let stack =
            Self { context, state, public_key: key.public_key(), scheme, page_cache, provider, oracle };
        Ok((stack, Channels { consensus: [votes, certificates, requests], blocks, backfill }))
    }

    fn build_archive_config<C>(&self, name: &str, codec_config: C) -> prunable::Config<EightCap, C> {
        prunable::Config {
            translator: EightCap,
            metadata_partition: format!("{name}-metadata"),
            key_partition: format!("{name}-keys"),
            key_page_cache: self.page_cache.clone(),
            value_partition: format!("{name}-values"),
            compression: None,
            codec_config,
            items_per_section: ITEMS_PER_SECTION,
            key_write_buffer: NZUsize!(1 << 16),
            value_write_buffer: BUFFER_BYTES,
            replay_buffer: BUFFER_BYTES,
        }
    }

    /// Starts the actor that stores, fetches and delivers finalized blocks, and the task that prunes them.
    pub async fn start_marshal<M: Mode, V>(
        &self,
        genesis: V::Block,
        buffer: impl Buffer<V, PublicKey = PublicKey>,
        backfill: Channel,
    ) -> Result<Mailbox<Scheme, V>>
    where
        V: Variant<ApplicationBlock = Block<M>, StoredBlock: commonware_codec::Read<Cfg = usize>>,
    {
        let (context, max_payload_bytes) = (self.context, self.state.transactions.len());
        let finalizations =
            self.build_archive_config("finalizations", self.scheme.certificate_codec_config());
        let blocks = self.build_archive_config("blocks", max_payload_bytes);
        let (actor, mailbox, _) = Actor::<_, V, _, _, _, _, _>::init(
            context.child("marshal"),
            prunable::Archive::init(context.child("finalizations"), finalizations).await?,
            prunable::Archive::init(context.child("blocks"), blocks).await?,
            marshal::Config {
                provider: self.provider.clone(),
                epocher: EPOCHER,
                start: marshal::Start::Genesis(genesis),
                partition_prefix: "marshal".into(),
                mailbox_size: MAILBOX_SIZE,
                view_retention: RETAINED_VIEWS,
                prunable_items_per_section: ITEMS_PER_SECTION,
                page_cache: self.page_cache.clone(),
                replay_buffer: BUFFER_BYTES,
                key_write_buffer: NZUsize!(1 << 16),
                value_write_buffer: BUFFER_BYTES,
                block_codec_config: max_payload_bytes,
                max_repair: NZUsize!(8),
                max_pending_acks: NZUsize!(8),
                strategy: self.state.strategy.clone(),
            },
        )
        .await;
        let resolver_config = resolver::p2p::Config {
            public_key: self.public_key.clone(),
            peer_provider: self.oracle.clone(),
            blocker: self.oracle.clone(),
            mailbox_size: MAILBOX_SIZE,
            fetch_timeout: NonZeroDuration::new_panic(FETCH_TIMEOUT),
            fetch_retry_delay: FETCH_RETRY_DELAY,
            priority_requests: true,
            priority_responses: false,
        };
        let resolver = resolver::p2p::init(context.child("backfill"), resolver_config, backfill);
        actor.start(Application::<M>::new(self.state.clone()), buffer, resolver);
        self.start_pruning(mailbox.clone());
        Ok(mailbox)
    }

    fn start_pruning<V: Variant>(&self, marshal: Mailbox<Scheme, V>) {
        let state = self.state.clone();
        self.context.child("prune").spawn(move |context| async move {
            loop {
                context.sleep(PRUNE_INTERVAL).await;
                let height = state.recording.lock().find_delivered_height();
                marshal.prune(Height::new(height.saturating_sub(RETAINED_BLOCKS)));
            }
        });
    }

    fn build_elector(&self, stall_timeout: Duration) -> RoundRobin<Sha256> {
        let arguments = &self.state.arguments;
        match arguments.term_length.get() {
            1 => RoundRobin::default(),
            _ => RoundRobin::default().with_term(
                TermLength::new(arguments.term_length),
                stall_timeout,
                ViewDelta::new(arguments.optimistic_views),
            ),
        }
    }

    /// Returns shortly before the first step, when all validators enter view 1 together.
    pub async fn start_consensus<D: Digest, A>(&self, automaton: A, genesis: D, channels: [Channel; 3])
    where
        A: CertifiableAutomaton<Context = ViewContext<D, PublicKey>, Digest = D>
            + Relay<Digest = D, PublicKey = PublicKey, Plan = Plan<PublicKey>>
            + Reporter<Activity = Activity<Scheme, D>>,
    {
        let ApplicationState { arguments, clock, schedule, strategy, .. } = &**self.state;
        let leader_timeout = arguments.block_interval + arguments.leader_timeout;
        let config = simplex::Config {
            scheme: self.scheme.clone(),
            elector: self.build_elector(4 * leader_timeout),
            blocker: self.oracle.clone(),
            automaton: automaton.clone(),
            relay: automaton.clone(),
            reporter: automaton,
            track_historical_votes: false,
            strategy: strategy.clone(),
            partition: "consensus".into(),
            mailbox_size: MAILBOX_SIZE,
            epoch: Epoch::zero(),
            floor: Floor::Genesis(genesis),
            replay_buffer: BUFFER_BYTES,
            write_buffer: NZUsize!(1 << 16),
            page_cache: self.page_cache.clone(),
            leader_timeout,
            certification_timeout: 2 * leader_timeout,
            timeout_retry: leader_timeout,
            view_retention: RETAINED_VIEWS,
            skip: SkipPolicy::Enabled { timeout: 3 * leader_timeout, budget: SkipBudget::Participants },
            fetch_timeout: NonZeroDuration::new_panic(FETCH_TIMEOUT),
            fetch_retry_delay: FETCH_RETRY_DELAY,
            forward: ForwardPolicy::Disabled,
        };
        // The first sleep leaves time for clock probes, which the second one uses.
        for lead_time in [LEAD_TIME_US + MICROS_PER_SECOND, LEAD_TIME_US] {
            self.context.sleep(clock.compute_delay(schedule.steps[0].started_at - lead_time)).await;
        }
        let [votes, certificates, requests] = channels;
        simplex::Engine::new(self.context.child("consensus"), config).start(votes, certificates, requests);
    }
}
