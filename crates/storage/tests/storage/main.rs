//! Crash and damage tests of every file type, on the simulated disk unless named otherwise.

mod accumulator;
mod backfill;
mod block_log;
mod checkpoint;
mod failed_sync;
mod fixtures;
mod forged_frames;
mod other_files;
mod segment_groups;
mod vote_log;
