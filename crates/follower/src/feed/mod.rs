//! The upstream end of the feed, on validators and followers alike.

mod budget;
mod pages;
mod publisher;
mod server;

pub use publisher::Publisher;
pub(crate) use publisher::Subject;
pub use server::FeedServer;
