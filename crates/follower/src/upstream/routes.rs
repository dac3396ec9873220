//! The route from a follower to an active validator. Followers that list each other would otherwise take each other's
//! phase for proof of one.

use jonquil_types::NodePhase;

use super::Upstreams;

/// A route of this length counts as none.
pub(super) const MAX_ROUTE_LENGTH: usize = 64;

impl Upstreams {
    /// Returns the phase that counts for an upstream that claims `phase` and has sent `route`.
    pub(super) fn check_phase(&self, phase: NodePhase, route: &[u64]) -> NodePhase {
        let is_usable = route.len() < MAX_ROUTE_LENGTH && !route.contains(&self.follower_id);
        if phase == NodePhase::Active && !is_usable { NodePhase::Stalled } else { phase }
    }

    /// Returns the IDs of the followers on the shortest route from this one, if an upstream is active.
    pub(crate) fn find_route(&self) -> Option<Vec<u64>> {
        let routes = self.members.iter().filter_map(|member| {
            let state = member.state.lock();
            (state.phase == NodePhase::Active).then(|| state.route.clone())
        });
        Some([vec![self.follower_id], routes.min_by_key(Vec::len)?].concat())
    }
}
