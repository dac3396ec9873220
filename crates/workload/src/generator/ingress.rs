//! The region and the endpoint through which each account sends.

use super::GeneratorConfig;
use crate::population::{build_zipf_weights, compute_quantile, select_weighted_index};

/// Further regions repeat these weights.
const REGION_WEIGHTS: [f64; 4] = [0.40, 0.15, 0.25, 0.20];
const ENDPOINTS_PER_REGION: u32 = 25;
const HOT_ENDPOINT_COUNT: u32 = 3;

#[derive(Clone)]
pub(super) struct IngressMap {
    config: GeneratorConfig,
    region_weights: Vec<f64>,
    endpoint_weights: Vec<f64>,
    /// `hot_ingress_share` among the accounts other than the hot one.
    hot_threshold: f64,
}

impl IngressMap {
    pub fn new(config: GeneratorConfig) -> Self {
        let hot_rate = config.hot_ingress_share * f64::from(config.rate) - f64::from(config.hot_account_rate);
        let region_count = REGION_WEIGHTS.len().max(config.region_count as usize);
        Self {
            config,
            region_weights: REGION_WEIGHTS.into_iter().cycle().take(region_count).collect(),
            endpoint_weights: build_zipf_weights(ENDPOINTS_PER_REGION),
            hot_threshold: hot_rate / f64::from(config.rate - config.hot_account_rate).max(1.0),
        }
    }

    /// An account keeps its endpoint until the hot region changes, because it has one client session per endpoint.
    pub fn select_ingress(&self, account: u32, at_us: u64) -> (u32, u32) {
        let config = &self.config;
        let is_hot_account = config.hot_account_rate > 0 && account == config.get_hot_account();
        if is_hot_account || compute_quantile(account, 2f64.sqrt()) < self.hot_threshold {
            let change_count =
                config.hot_region_interval_s.map_or(0, |interval_s| at_us / 1_000_000 / interval_s);
            return (
                (config.hot_region + change_count as u32) % config.region_count,
                account % HOT_ENDPOINT_COUNT,
            );
        }
        (
            select_weighted_index(&self.region_weights, compute_quantile(account, 3f64.sqrt())),
            select_weighted_index(&self.endpoint_weights, compute_quantile(account, 7f64.sqrt())),
        )
    }
}
