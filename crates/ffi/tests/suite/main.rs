//! C and C++ programs, compiled against an installed Holdfast and run against real node processes.
//!
//! The programs are in `../programs` and check themselves. The tests here give them a cluster and its faults.

mod c;
mod calls;
mod collections;
#[cfg(target_arch = "x86_64")]
mod containers;
mod cpp;
mod guides;
#[cfg(target_arch = "x86_64")]
mod inside;
mod keys;
mod layouts;
#[cfg(target_arch = "x86_64")]
mod linked;
#[cfg(target_arch = "x86_64")]
mod loads;
#[cfg(target_arch = "x86_64")]
mod plain;
#[cfg(target_arch = "x86_64")]
mod port;
mod tools;
