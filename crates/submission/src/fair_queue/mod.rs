//! The queue in which submissions wait wherever clients compete: deficit round robin by client, and within a client
//! by flow. Each operation on an item takes constant time, or time in proportion to its weight.

mod client_id;
mod lists;
mod round;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::hash::Hash;

pub use self::client_id::ClientId;
use self::round::{Rank, Round};

/// Items that must stay in order, such as the transactions of one signer. Each has its weight.
struct Flow<Item> {
    items: VecDeque<(Item, u64)>,
    weight: u64,
    /// The weight of the items up to the last urgent one.
    urgent_weight: u64,
}

impl<Item> Default for Flow<Item> {
    fn default() -> Self {
        Self { items: VecDeque::with_capacity(1), weight: 0, urgent_weight: 0 }
    }
}

struct Client<Key, Item> {
    flows: Round<Key, Flow<Item>>,
    weight: u64,
}

impl<Key, Item> Default for Client<Key, Item> {
    fn default() -> Self {
        Self { flows: Round::default(), weight: 0 }
    }
}

/// The slot of a client, and that of one of its flows.
type Position = (usize, usize);

/// The item that [`FairQueue::pop_item`] returns next.
pub struct NextItem<'a, Item> {
    pub client: ClientId,
    pub item: &'a Item,
    /// Whether it is urgent, or precedes an urgent item of its flow.
    pub is_urgent: bool,
}

/// `Key` tells the flows of one client apart.
pub struct FairQueue<Key, Item> {
    clients: Round<ClientId, Client<Key, Item>>,
    quantum: u64,
    weight: u64,
}

impl<Key: Copy + Eq + Hash, Item> FairQueue<Key, Item> {
    /// A client or flow is served the weight `quantum` per turn. It is not 0.
    pub fn new(quantum: u64) -> Self {
        Self { clients: Round::default(), quantum, weight: 0 }
    }

    pub fn is_empty(&self) -> bool {
        self.clients.is_empty()
    }

    pub fn get_weight(&self) -> u64 {
        self.weight
    }

    /// `weight` is not 0.
    pub fn push_item(&mut self, client: ClientId, key: Key, item: Item, weight: u64) {
        self.push_urgent_item(client, key, item, weight, 0);
    }

    /// If the flow then weighs at most `max_flow_weight`, it is served up to `item` before the other flows of `client`,
    /// and evicted after them. It never passes another client.
    pub fn push_urgent_item(
        &mut self,
        client: ClientId,
        key: Key,
        item: Item,
        weight: u64,
        max_flow_weight: u64,
    ) {
        let client_slot = self.clients.find_or_insert(client);
        self.clients.set_rank(client_slot, Rank::Normal);
        let client = self.clients.get_value(client_slot);
        let flow_slot = client.flows.find_or_insert(key);
        let flow = client.flows.get_value(flow_slot);
        flow.items.push_back((item, weight));
        flow.weight += weight;
        if flow.weight <= max_flow_weight {
            flow.urgent_weight = flow.weight;
        }
        client.weight += weight;
        self.weight += weight;
        self.update_indexes((client_slot, flow_slot));
    }

    pub fn peek_item(&mut self) -> Option<NextItem<'_, Item>> {
        let position = self.find_next()?;
        let (client, flow) = (self.clients.get_key(position.0), self.get_flow(position));
        Some(NextItem { client, item: &flow.items[0].0, is_urgent: flow.urgent_weight > 0 })
    }

    /// Returns `None` if every client that has items is suspended.
    pub fn pop_item(&mut self) -> Option<Item> {
        let position = self.find_next()?;
        self.pop_at(position)
    }

    /// Returns the first item of one flow out of its turn, even if `client` is suspended.
    pub fn pop_flow_item(&mut self, client: ClientId, key: Key) -> Option<Item> {
        let client_slot = self.clients.find_slot(client)?;
        let flow_slot = self.clients.get_value(client_slot).flows.find_slot(key)?;
        self.pop_at((client_slot, flow_slot))
    }

    fn pop_at(&mut self, position @ (client_slot, flow_slot): Position) -> Option<Item> {
        let flow = self.get_flow(position);
        let (item, weight) = flow.items.pop_front()?;
        flow.urgent_weight = flow.urgent_weight.saturating_sub(weight);
        self.clients.add_debt(client_slot, weight);
        self.clients.get_value(client_slot).flows.add_debt(flow_slot, weight);
        self.subtract_weight(position, weight);
        Some(item)
    }

    /// Passes over the client of the next item until it pushes another, or until [`Self::resume_clients`].
    pub fn suspend_next_client(&mut self) {
        if let Some(slot) = self.clients.find_next(self.quantum) {
            self.clients.set_rank(slot, Rank::Suspended);
        }
    }

    pub fn resume_clients(&mut self) {
        while let Some(slot) = self.clients.find_first(Rank::Suspended) {
            self.clients.set_rank(slot, Rank::Normal);
        }
    }

    /// If the queue weighs more than `max_weight`, removes the last item of the largest flow of the largest client.
    pub fn evict_excess(&mut self, max_weight: u64) -> Option<Item> {
        let position = self.find_largest().filter(|_| self.weight > max_weight)?;
        let (item, weight) = self.get_flow(position).items.pop_back()?;
        self.subtract_weight(position, weight);
        Some(item)
    }

    /// Whether the item that [`Self::evict_excess`] would remove next is urgent.
    pub fn is_next_eviction_urgent(&mut self) -> bool {
        self.find_largest().is_some_and(|position| {
            let flow = self.get_flow(position);
            flow.urgent_weight == flow.weight
        })
    }

    fn find_largest(&mut self) -> Option<Position> {
        let client_slot = self.clients.find_largest()?;
        Some((client_slot, self.clients.get_value(client_slot).flows.find_largest()?))
    }

    /// Removes each flow for whose first item `is_removed` holds, and returns their items. It visits every flow.
    pub fn remove_flows(&mut self, is_removed: impl Fn(&Item) -> bool) -> Vec<Item> {
        let (mut positions, mut items) = (Vec::new(), Vec::new());
        for (client_slot, client) in self.clients.iter_values() {
            let flows = client.flows.iter_values().filter(|(_, flow)| is_removed(&flow.items[0].0));
            positions.extend(flows.map(|(flow_slot, flow)| ((client_slot, flow_slot), flow.weight)));
        }
        for (position, weight) in positions {
            items.extend(self.get_flow(position).items.drain(..).map(|(item, _)| item));
            self.subtract_weight(position, weight);
        }
        items
    }

    fn find_next(&mut self) -> Option<Position> {
        let client_slot = self.clients.find_next(self.quantum)?;
        Some((client_slot, self.clients.get_value(client_slot).flows.find_next(self.quantum)?))
    }

    fn get_flow(&mut self, (client_slot, flow_slot): Position) -> &mut Flow<Item> {
        self.clients.get_value(client_slot).flows.get_value(flow_slot)
    }

    fn subtract_weight(&mut self, position: Position, weight: u64) {
        let flow = self.get_flow(position);
        flow.weight -= weight;
        flow.urgent_weight = flow.urgent_weight.min(flow.weight);
        self.clients.get_value(position.0).weight -= weight;
        self.weight -= weight;
        self.update_indexes(position);
    }

    /// Follows a change of the weights at `position`. No empty flow or client remains.
    fn update_indexes(&mut self, (client_slot, flow_slot): Position) {
        let Client { flows, weight: client_weight } = self.clients.get_value(client_slot);
        let Flow { weight, urgent_weight, .. } = *flows.get_value(flow_slot);
        if weight == 0 {
            flows.remove_member(flow_slot);
        } else {
            flows.set_rank(flow_slot, if urgent_weight > 0 { Rank::Urgent } else { Rank::Normal });
            flows.set_size(flow_slot, weight - urgent_weight);
        }
        match *client_weight {
            0 => self.clients.remove_member(client_slot),
            size => self.clients.set_size(client_slot, size),
        }
    }
}
