#!/bin/sh
# Usage: fuzz/run.sh TARGET [SECONDS]. See docs/fuzzing.md.
set -eu
cd "$(dirname "$0")"
export FUZZ_TARGET="${1:?usage: fuzz/run.sh TARGET [SECONDS]}"
export FUZZ_SEED_DIRECTORY="$PWD/corpus/$FUZZ_TARGET"
mkdir -p "$FUZZ_SEED_DIRECTORY" artifacts
# Starts from the dependency versions of the product.
cp ../Cargo.lock .
# The product has almost no unsafe code, so a sanitizer would only cost executions.
cargo +nightly fuzz build --sanitizer none --codegen-units 16 --target-dir "${CARGO_TARGET_DIR:-target}"
# A limit on the address space also catches a large allocation that is never written.
ulimit -v 2097152
exec "${CARGO_TARGET_DIR:-target}/$(rustc --print host-tuple)/release/fuzzer" "$FUZZ_SEED_DIRECTORY" \
    -max_total_time="${2:-60}" -timeout=20 -len_control=0 \
    -artifact_prefix="artifacts/$FUZZ_TARGET-" -print_final_stats=1
