//! The metrics of `getValidatorActivity`.

use std::fmt;

use jonquil_api::{ActivityReport, ValidatorActivity};
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::gauge::ConstGauge;

pub(super) fn encode_validators(encoder: &mut DescriptorEncoder, report: &ActivityReport) -> fmt::Result {
    let totals = [
        ("jonquil_recent_certificates", "Certificates in the recent blocks.", Some(report.certificate_count)),
        (
            "jonquil_failures_to_stall",
            "Further failures of validators that stall the chain.",
            report.failures_to_stall.map(|count| count as u32),
        ),
    ];
    for (name, help, value) in totals {
        let Some(value) = value else { continue };
        ConstGauge::new(value).encode(encoder.encode_descriptor(name, help, None, MetricType::Gauge)?)?;
    }
    type GetValue = fn(&ValidatorActivity) -> Option<u32>;
    let gauges: [(_, _, GetValue); 4] = [
        ("jonquil_validator_up", "1 if the validator votes, or is connected and ready to.", |it| {
            it.state.is_up().map(u32::from)
        }),
        ("jonquil_validator_recent_votes", "Recent certificates with its precommit.", |it| {
            Some(it.vote_count)
        }),
        ("jonquil_validator_recent_proposals", "Recent blocks that it has proposed.", |it| {
            Some(it.proposal_count)
        }),
        ("jonquil_validator_suspended", "1 if the proposer election skips it.", |it| {
            Some(it.is_suspended.into())
        }),
    ];
    for (name, help, get_value) in gauges {
        let mut family = encoder.encode_descriptor(name, help, None, MetricType::Gauge)?;
        for (validator, value) in report.validators.iter().filter_map(|it| Some((it, get_value(it)?))) {
            let labels = [("name", validator.name.clone()), ("public_key", validator.public_key.to_string())];
            ConstGauge::new(value).encode(family.encode_family(&labels)?)?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use jonquil_api::ValidatorState;
    use jonquil_types::{Epoch, PublicKey};
    use prometheus_client::collector::Collector;
    use prometheus_client::registry::Registry;

    use super::*;

    #[derive(Debug)]
    struct ReportCollector(ActivityReport);

    impl Collector for ReportCollector {
        fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
            encode_validators(&mut encoder, &self.0)
        }
    }

    #[test]
    fn name_is_escaped_exactly_once() {
        let validator = ValidatorActivity {
            name: r#"a\",b=""#.into(),
            public_key: PublicKey([0; 32]),
            state: ValidatorState::Voting,
            vote_count: 0,
            last_vote_height: None,
            proposal_count: 0,
            is_suspended: false,
            suspended_until: None,
        };
        let (mut registry, mut text) = (Registry::default(), String::new());
        registry.register_collector(Box::new(ReportCollector(ActivityReport {
            epoch: Epoch::default(),
            block_count: 0,
            certificate_count: 0,
            failures_to_stall: None,
            validators: vec![validator],
        })));
        prometheus_client::encoding::text::encode(&mut text, &registry).unwrap();
        assert!(text.contains(r#"jonquil_validator_up{name="a\\\",b=\"",public_key="#), "{text}");
    }
}
