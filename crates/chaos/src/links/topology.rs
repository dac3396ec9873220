//! The sites of an emulated network, with the delays between them.

use std::time::Duration;

use clap::ValueEnum;
use jonquil_types::testing::{REGION_NAMES, get_reference_delay};

/// Each site with its percentage of the validators, and its round trip to each site in milliseconds.
const UNEVEN_SITES: [(&str, usize, [u64; 6]); 6] = [
    ("frankfurt", 30, [3, 18, 93, 143, 227, 161]),
    ("london", 18, [18, 3, 78, 129, 213, 170]),
    ("virginia", 20, [93, 78, 3, 64, 150, 219]),
    ("oregon", 8, [143, 129, 64, 3, 98, 161]),
    ("tokyo", 16, [227, 213, 150, 98, 3, 71]),
    ("singapore", 8, [161, 170, 219, 161, 71, 3]),
];

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum SiteTopology {
    /// us-east, us-west, europe and asia, with equal numbers of validators
    Reference,
    /// frankfurt (30%), london (18%), virginia (20%), oregon (8%), tokyo (16%) and singapore (8%)
    Uneven,
}

impl SiteTopology {
    /// Returns the site of each validator.
    pub fn assign_sites(self, validator_count: usize) -> Vec<String> {
        let slots = match self {
            Self::Reference => REGION_NAMES.to_vec(),
            Self::Uneven => UNEVEN_SITES.iter().flat_map(|&(name, percent, _)| vec![name; percent]).collect(),
        };
        let get_site = |index: usize| slots[(2 * index + 1) * slots.len() / (2 * validator_count)].to_owned();
        (0..validator_count).map(get_site).collect()
    }

    /// Returns the one-way delay, if the topology has both sites.
    pub fn get_delay(self, from_site: &str, to_site: &str) -> Option<Duration> {
        let find_site = |site| UNEVEN_SITES.iter().position(|(name, ..)| *name == site);
        match self {
            Self::Reference => get_reference_delay(from_site, to_site),
            Self::Uneven => {
                Some(Duration::from_millis(UNEVEN_SITES[find_site(from_site)?].2[find_site(to_site)?]) / 2)
            }
        }
    }
}
