//! Virtual time, the queue of future tasks, and the run's only source of randomness.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::RangeInclusive;
use std::rc::Rc;
use std::time::Duration;

use jonquil_engine::Event;
use jonquil_storage::SimulatedDisk;
use jonquil_types::MonotonicTime;
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

/// Position in `Simulation::nodes`. The two nodes of a Twins validator have different ones.
pub(super) type NodeIndex = usize;

pub(super) enum Task {
    /// Dropped unless the process with this start count still runs.
    Input {
        node: NodeIndex,
        start_count: u32,
        input: Input,
    },
    Connect(NodeIndex, NodeIndex),
    RefreshSessions,
    Restart(NodeIndex),
    Resume(NodeIndex),
    /// Replaces the node's disk with this earlier copy.
    RollBack(NodeIndex, SimulatedDisk, super::Fault),
    InjectFault,
    Heal,
    StepClient,
    StepSessions,
    CheckProgress,
}

/// What wakes a process.
pub(super) enum Input {
    Timer(MonotonicTime),
    Frame { peer: NodeIndex, session: u64, event: Rc<Event> },
    Disconnect { peer: NodeIndex, session: u64 },
    Event(Box<Event>),
    Work(Worker),
}

#[derive(Clone, Copy, Debug)]
pub(super) enum Worker {
    VoteLog,
    BlockLog,
    Execution,
    Checkpoint,
}

/// Tasks of equal time leave in the order in which they were added.
pub(super) struct TaskQueue<T> {
    /// The time, the sequence number and the slot of each task.
    queue: BinaryHeap<Reverse<(MonotonicTime, u64, usize)>>,
    slots: Vec<Option<T>>,
    free_slots: Vec<usize>,
    task_count: u64,
}

pub(super) struct Scheduler {
    pub now: MonotonicTime,
    pub rng: ChaCha8Rng,
    tasks: TaskQueue<Task>,
}

impl<T> Default for TaskQueue<T> {
    fn default() -> Self {
        Self { queue: BinaryHeap::new(), slots: Vec::new(), free_slots: Vec::new(), task_count: 0 }
    }
}

impl<T> TaskQueue<T> {
    pub fn push_task(&mut self, time: MonotonicTime, task: T) {
        let slot = self.free_slots.pop().unwrap_or_else(|| {
            self.slots.push(None);
            self.slots.len() - 1
        });
        self.slots[slot] = Some(task);
        self.task_count += 1;
        self.queue.push(Reverse((time, self.task_count, slot)));
    }

    pub fn get_next_time(&self) -> Option<MonotonicTime> {
        self.queue.peek().map(|Reverse((time, ..))| *time)
    }

    pub fn pop_task(&mut self) -> Option<(MonotonicTime, T)> {
        let Reverse((time, _, slot)) = self.queue.pop()?;
        self.free_slots.push(slot);
        Some((time, self.slots[slot].take()?))
    }
}

impl Scheduler {
    pub fn new(rng: ChaCha8Rng) -> Self {
        Self { now: MonotonicTime(0), rng, tasks: TaskQueue::default() }
    }

    pub fn schedule_at(&mut self, time: MonotonicTime, task: Task) {
        self.tasks.push_task(time.max(self.now), task);
    }

    /// Advances the time to the next task.
    pub fn pop_task(&mut self) -> Option<Task> {
        let (time, task) = self.tasks.pop_task()?;
        self.now = time;
        Some(task)
    }

    pub fn get_task_count(&self) -> u64 {
        self.tasks.task_count
    }

    pub fn draw_delay(&mut self, max_delay: Duration) -> Duration {
        Duration::from_micros(self.rng.random_range(0..=max_delay.as_micros() as u64))
    }

    /// Returns a time that is a uniform number of `milliseconds` from now.
    pub fn draw_time(&mut self, milliseconds: RangeInclusive<u64>) -> MonotonicTime {
        let range = milliseconds.start() * 1000..=milliseconds.end() * 1000;
        self.now + Duration::from_micros(self.rng.random_range(range))
    }

    pub fn schedule_within(&mut self, milliseconds: RangeInclusive<u64>, task: Task) {
        let time = self.draw_time(milliseconds);
        self.schedule_at(time, task);
    }
}

pub(super) fn choose_item<T: Copy>(rng: &mut ChaCha8Rng, items: &[T]) -> T {
    items[rng.random_range(0..items.len())]
}
