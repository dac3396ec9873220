//! The `predict` command: the load of `jonquil load` against the production engine, on virtual machines whose
//! cores, threads and costs are modelled. See `docs/simulator.md`.
//!
//! No packet arrives sooner than the delay inside a region, so within a time slice of that length the machines
//! are independent. They run in parallel, and the result does not depend on the thread count.

mod arguments;
mod client;
mod costs;
mod environment;
mod ledger;
mod load;
mod packet;
mod processor;
mod report;
mod validator;

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use jonquil_types::testing::build_genesis;
use jonquil_types::{MonotonicTime, ValidatorIndex};
use jonquil_workload::report::{Measurements, NodeFigures, OutcomeTallies, RunDescription};
use jonquil_workload::{Report, list_regions};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

pub use self::arguments::PredictArguments;
use self::arguments::parse_overrides;
use self::client::Client;
use self::costs::Costs;
use self::environment::{Environment, read_clock};
use self::load::{LOAD_START, Load};
use self::packet::{Packet, Payload};
pub use self::report::{Prediction, Usage};
use self::validator::{MachineSpecification, Validator};

struct Cluster {
    environment: Environment,
    validators: Vec<Validator>,
    /// One client machine per region.
    clients: Vec<Client>,
    load: Load,
    tallies: OutcomeTallies,
    /// The sum over the honest validators that are not frozen, for each second of the load.
    usage_per_second: Vec<Usage>,
    rng: ChaCha8Rng,
}

impl Cluster {
    fn new(arguments: &PredictArguments) -> Result<Self> {
        let config = parse_overrides(&arguments.settings).context("invalid --set")?;
        let costs: Costs = parse_overrides(&arguments.costs).context("invalid --cost")?;
        ensure!(costs.reserved_cores < arguments.cores.into(), "reserved_cores must be below --cores");
        ensure!(
            costs.mtu > 0 && costs.host_speed_spread >= 1.0,
            "mtu and host_speed_spread must be at least 1"
        );
        let network_seed = arguments.load.network_seed.unwrap_or(0);
        let state =
            arguments.load.build_allocations()?.with_fee(arguments.fee).build_genesis_state(network_seed)?;
        let block_interval = arguments
            .block_interval
            .unwrap_or(jonquil::compute_default_block_interval(arguments.validators.into()));
        let mut genesis =
            build_genesis(network_seed, arguments.validators.into(), block_interval, state.get_root());
        let sites = arguments.topology.assign_sites(arguments.validators.into());
        if let Some(region) = &arguments.faulty_region {
            ensure!(sites.contains(region), "--faulty-region {region} is the region of no validator");
        }
        let mut members = genesis.validators.as_slice().to_vec();
        members.iter_mut().zip(sites).for_each(|(member, site)| member.region = site);
        genesis.validators = members.try_into()?;
        let load = Load::new(&arguments.load, &genesis, network_seed)?;
        let environment = Environment::new(genesis, arguments.topology, &state, config, costs)?;

        let mut rng = ChaCha8Rng::seed_from_u64(arguments.load.seed);
        let cost_factors = arguments.draw_cost_factors(&environment, &mut rng);
        let fault_order = arguments.draw_fault_order(&environment, &mut rng);
        let byzantine = &fault_order[..environment.genesis.validators.get_fault_tolerance()];
        let build_validator = |(index, cost_factor)| {
            let specification = MachineSpecification {
                index,
                network_seed,
                seed: rng.random(),
                core_count: arguments.cores.into(),
                cost_factor,
                links: arguments.links,
                behavior: arguments.behavior.filter(|_| byzantine.contains(&index)),
                accomplices: byzantine.iter().map(|index| ValidatorIndex(*index as u16)).collect(),
            };
            Validator::new(specification, &state, &environment)
        };
        let mut cluster = Self {
            validators: cost_factors.into_iter().enumerate().map(build_validator).collect::<Result<_>>()?,
            clients: (0..environment.region_names.len())
                .map(|region| Client::new(region, &environment))
                .collect(),
            tallies: OutcomeTallies::new(list_regions(&environment.genesis)),
            usage_per_second: Vec::new(),
            environment,
            load,
            rng,
        };
        for index in &fault_order[..arguments.frozen.into()] {
            let time = LOAD_START + arguments.freeze_at;
            match arguments.reconnect_after {
                Some(duration) => cluster.schedule_disconnection(*index, time, duration),
                None if arguments.freeze_in_proposal => {
                    cluster.validators[*index].freezes_in_proposal_after = Some(time)
                }
                None => cluster.schedule_freeze(*index, time),
            }
        }
        Ok(cluster)
    }

    /// The peers of a frozen validator end their sessions with it after the transport's timeout.
    fn schedule_freeze(&mut self, index: usize, time: MonotonicTime) {
        self.validators[index].frozen_at = time;
        let expiry = time + self.environment.config.network.transport.peer_timeout;
        for (to, peer) in self.validators.iter_mut().enumerate() {
            peer.add_arrival(expiry, Packet { from: index, to, byte_count: 0, payload: Payload::Reset });
        }
    }

    fn schedule_disconnection(&mut self, index: usize, time: MonotonicTime, duration: Duration) {
        for peer in (0..self.validators.len()).filter(|peer| *peer != index) {
            for (from, to) in [(index, peer), (peer, index)] {
                for (time, payload) in [(time, Payload::Reset), (time + duration, Payload::Connect)] {
                    self.validators[to].add_arrival(time, Packet { from, to, byte_count: 0, payload });
                }
            }
        }
    }

    fn draw_contention(&mut self) {
        let Costs { contention_share, contention_factor, .. } = self.environment.costs;
        for validator in &mut self.validators {
            let is_contended = self.rng.random::<f64>() < contention_share;
            validator.contention_factor = if is_contended { contention_factor } else { 1.0 };
        }
    }

    /// Runs until every transaction has an outcome, or `drain_timeout` after the end of the load.
    fn run_load(&mut self, drain_timeout: Duration) -> Result<RunDescription> {
        let (mut now, mut next_sample_at) = (MonotonicTime(0), LOAD_START);
        loop {
            now = next_sample_at.min(now + self.environment.delays[0][0]);
            self.run_time_slice(now)?;
            if now < next_sample_at {
                continue;
            }
            next_sample_at = now + Duration::from_secs(1);
            self.draw_contention();
            let usage = self.validators.iter_mut().filter_map(|validator| validator.take_sample(now)).sum();
            self.usage_per_second.extend((now > LOAD_START).then_some(usage));
            if let Some(run) = self.load.describe_completed_run() {
                let is_resolved = self.tallies.get_total().count_unresolved() == 0;
                let end = LOAD_START + Duration::from_micros(run.duration_us);
                if now >= end + if is_resolved { Duration::ZERO } else { drain_timeout } {
                    return Ok(run);
                }
            }
        }
    }

    /// Handles the events before `end`, and routes the packets that they send.
    fn run_time_slice(&mut self, end: MonotonicTime) -> Result<()> {
        while let Some((time, request)) = self.load.pop_request(end, &mut self.environment)? {
            self.clients[request.key.region as usize].add_request(time, request);
        }
        let environment = &self.environment;
        let mut outboxes: Vec<_> = (self.validators.par_iter_mut())
            .map(|validator| validator.run_until(end, environment))
            .collect::<Result<_>>()?;
        outboxes.extend(
            self.clients.iter_mut().map(|client| client.run_until(end, environment, &mut self.tallies)),
        );
        for (time, packet) in outboxes.into_iter().flatten() {
            match packet.payload {
                Payload::Response(response) => {
                    self.clients[packet.to].add_response(time, packet.from, response, environment)
                }
                _ => self.validators[packet.to].add_arrival(time, packet),
            }
        }
        Ok(())
    }

    fn into_prediction(self, run: RunDescription) -> Prediction {
        let (started_at, parts) = (read_clock(LOAD_START).wall, vec![self.load.get_part()]);
        let measurements = Measurements { run, started_at, parts, ..Measurements::default() };
        let observations: Vec<_> =
            self.validators.into_par_iter().filter_map(Validator::into_observation).collect();
        let nodes = NodeFigures::for_run(&observations, &measurements);
        Prediction::new(
            Report::new(self.tallies.complete_measurements(measurements), nodes),
            self.usage_per_second,
        )
    }
}

/// The result is a pure function of `arguments`. It fails on a fork, or if an honest validator halts.
pub fn predict_run(arguments: &PredictArguments) -> Result<Prediction> {
    arguments.check_values()?;
    rayon::ThreadPoolBuilder::new().num_threads(arguments.threads.unwrap_or(0)).build()?.install(|| {
        let mut cluster = Cluster::new(arguments)?;
        let run = cluster.run_load(arguments.load.drain_timeout)?;
        Ok(cluster.into_prediction(run))
    })
}

pub fn run_predict(arguments: &PredictArguments) -> Result<()> {
    arguments.load.create_report_files()?;
    let prediction = predict_run(arguments)?;
    prediction.report.write_files(&arguments.load)?;
    jonquil::print_output(arguments.load.json, &prediction, &prediction)
}
