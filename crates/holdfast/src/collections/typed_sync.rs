//! The handles of locks and barriers. They only forward to the byte-level modules.

use std::time::Duration;

use super::claims::Ticket;
use super::handle::{Handle, whole};
use super::typed::operations;
use super::{barrier, lock, queue};
use crate::layout::{Builder, Kind, Type};
use crate::{Addr, AsyncSection, Plain, Result, Section, block_on, fingerprint};

/// Declares the handle of a queue that goes by another name, and holds nothing of the program's.
macro_rules! renamed_queue {
    ($(#[$doc:meta])* $name:ident in $module:ident) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        #[repr(transparent)]
        pub struct $name(Handle);

        // SAFETY: a transparent `Handle`, which is `Plain`.
        unsafe impl bytemuck::Zeroable for $name {}
        // SAFETY: a transparent `Handle`, which is `Plain`.
        unsafe impl bytemuck::Pod for $name {}

        impl Plain for $name {
            const NAME: u64 = fingerprint(stringify!($name), &[]);

            fn describe(layout: &mut Builder) -> Type {
                Type::of::<Self>(stringify!($name), Kind::Collection { key: None, value: layout.of::<u64>() })
            }
        }

        impl $name {
            operations! {
                /// Every allocation that it owns, for a leak check.
                fn allocations | allocations_async(&self, section) -> Vec<Addr> {
                    Ok(queue::walk(section, &$module::queue_of(&self.0)?).await?.allocations)
                }

                /// Frees it, even if it is in use.
                fn destroy | destroy_async(&self, section) -> () {
                    $module::destroy(section, &self.0).await
                }
            }
        }
    };
}

renamed_queue! {
    /// A lock that lasts over many sections, and that a dead holder gives up.
    Lock in lock
}

renamed_queue! {
    /// A barrier for a fixed number of members, and any number of rounds. A lost member breaks it.
    Barrier in barrier
}

crate::plain! {
    /// Shows that a [`Lock`] is held. It may be stored or sent. Dropping it changes nothing.
    #[derive(Debug, PartialEq, Eq)]
    pub struct Token {
        ticket: Ticket,
    }

    /// One of a [`Barrier`]'s members. It may be stored or sent. Dropping it changes nothing.
    #[derive(Debug, PartialEq, Eq)]
    pub struct Member {
        /// Members are numbered from 0, in the order in which they joined.
        pub rank: u64,
        ticket: Ticket,
    }
}

impl Lock {
    operations! {
        /// A lock that nobody holds.
        fn create | create_async(section) -> Self {
            lock::create(section).await.map(Lock)
        }

        /// Takes the lock, and sleeps for up to `wait` while another has it. It is taken back if this program is fenced, or
        /// once `time_limit` has passed.
        fn acquire | acquire_async(&self, section, wait: Duration, time_limit: Option<Duration>) -> Option<Token> {
            Ok(lock::acquire(section, &self.0, wait, time_limit).await?.map(|ticket| Token { ticket }))
        }

        /// Fails the try as [`Error::Lapsed`](crate::Error::Lapsed) unless the token still holds the lock. Call it in
        /// each section under the lock.
        fn validate | validate_async(&self, section, token: &Token) -> () {
            lock::validate(section, &self.0, token.ticket).await
        }

        /// Validates the token, and gives the lock up.
        fn release | release_async(&self, section, token: &Token) -> () {
            lock::release(section, &self.0, token.ticket).await
        }

        /// Whether any token holds it.
        fn is_held | is_held_async(&self, section) -> bool {
            lock::is_held(section, &self.0).await
        }
    }
}

impl Barrier {
    operations! {
        /// A barrier for 1 to 65,536 members.
        fn create | create_async(section, parties: usize) -> Self {
            barrier::create(section, parties as u64).await.map(Barrier)
        }

        /// Becomes a member, and sleeps for up to `wait` while the barrier is full. Joining a broken barrier starts it afresh at
        /// round 0, and the other members must join again.
        fn join | join_async(&self, section, wait: Duration) -> Option<Member> {
            Ok(barrier::join(section, &self.0, wait).await?.map(|(rank, ticket)| Member { rank, ticket }))
        }

        /// Counts the member in for this round, as the section commits. If a member has been lost, the try fails as
        /// [`Error::Lapsed`](crate::Error::Lapsed).
        fn arrive | arrive_async(&self, section, member: &Member, round: u64) -> () {
            barrier::arrive(section, &self.0, member.ticket, round).await
        }

        /// Whether all members have arrived in this round. It sleeps for up to `timeout` until they have, so call it in a
        /// section of its own. If a member is lost first, it fails as [`arrive`](Self::arrive) does.
        fn wait | wait_async(&self, section, member: &Member, round: u64, timeout: Duration) -> bool {
            barrier::wait(section, &self.0, member.ticket, round, timeout).await
        }

        /// Ends the membership, which breaks the barrier. A round that is complete stays so.
        fn leave | leave_async(&self, section, member: &Member) -> () {
            barrier::leave(section, &self.0, member.ticket).await
        }
    }
}
