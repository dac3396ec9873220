//! One thread produces all records of a run, so its rate bounds the rate of every shard.

use std::time::Duration;

use criterion::{Criterion, Throughput, criterion_group, criterion_main};
use jonquil_workload::trace::TraceReader;
use jonquil_workload::{Generator, LoadOptions};

const RECORD_COUNT: usize = 100_000;

fn measure_records(criterion: &mut Criterion) {
    let options = LoadOptions { rate: 20_000, ..LoadOptions::default() };
    let mut generator = Generator::new(options.to_generator_config(Duration::from_millis(200))).unwrap();
    let mut trace = serde_json::to_string(&generator.get_header()).unwrap();
    for record in generator.by_ref().take(RECORD_COUNT) {
        trace.extend(["\n".to_owned(), serde_json::to_string(&record).unwrap()]);
    }
    let mut group = criterion.benchmark_group("records");
    group.throughput(Throughput::Elements(RECORD_COUNT as u64)).sample_size(10);
    group.bench_function("generate", |bencher| bencher.iter(|| generator.nth(RECORD_COUNT - 1)));
    group.bench_function("parse", |bencher| {
        bencher.iter(|| TraceReader::new(trace.as_bytes(), String::new()).unwrap().last().unwrap().unwrap())
    });
    group.finish();
}

criterion_group!(benches, measure_records);
criterion_main!(benches);
