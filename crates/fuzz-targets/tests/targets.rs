//! Runs every fuzz target on its seeds and on seeded mutations of them.

use jonquil_fuzz_targets::{Edit, TARGETS, Target};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

fn run_mutations(target: &Target) {
    let seeds = (target.build_seeds)();
    for (index, seed) in seeds.iter().enumerate() {
        assert!((target.run_input)(seed), "target {} rejects seed {index}", target.name);
    }
    let is_slow = ["engine", "config", "genesis", "data_directory", "signature"].contains(&target.name);
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    for _ in 0..if is_slow { 60 } else { 1000 } {
        let mut input = seeds.choose(&mut rng).expect("every target has a seed").clone();
        for _ in 0..rng.random_range(1..4) {
            Edit { operation: rng.random(), offset: rng.random(), value: rng.random() }.apply_to(&mut input);
        }
        let outcome = std::panic::catch_unwind(|| (target.run_input)(&input));
        assert!(outcome.is_ok(), "target {} fails on input {}", target.name, hex::encode(&input));
    }
}

#[test]
fn every_target_accepts_its_seeds_and_survives_their_mutations() {
    std::thread::scope(|scope| {
        for target in TARGETS {
            // A panic message names its thread.
            let thread = std::thread::Builder::new().name(target.name.to_owned());
            thread.spawn_scoped(scope, || run_mutations(target)).unwrap();
        }
    });
}
