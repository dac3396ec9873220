//! Runs the target that `FUZZ_TARGET` names, after writing its seeds to `FUZZ_SEED_DIRECTORY` if that is set.
#![no_main]

use std::path::Path;
use std::sync::LazyLock;
use std::{env, fs};

use jonquil_fuzz_targets::{TARGETS, Target, find_target};

static TARGET: LazyLock<&Target> = LazyLock::new(|| {
    env::var("FUZZ_TARGET").ok().and_then(|name| find_target(&name)).unwrap_or_else(|| {
        let names: Vec<_> = TARGETS.iter().map(|target| target.name).collect();
        eprintln!("FUZZ_TARGET must be one of: {}", names.join(" "));
        std::process::exit(2)
    })
});

fn write_seeds() {
    let seeds = (TARGET.build_seeds)();
    let Some(directory) = env::var_os("FUZZ_SEED_DIRECTORY") else { return };
    for (index, seed) in seeds.iter().enumerate() {
        let path = Path::new(&directory).join(format!("seed-{index}"));
        fs::write(path, seed).expect("FUZZ_SEED_DIRECTORY is writable");
    }
}

libfuzzer_sys::fuzz_target!(init: write_seeds(), |input: &[u8]| {
    (TARGET.run_input)(input);
});
