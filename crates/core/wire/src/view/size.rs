//! The size of the space, and how it grows.
//!
//! A program must never meet an address that it takes for its own memory, or for none of the space's. So a growth has three
//! [`Stage`]s, and the root begins each only once every live epoch has said that it follows the one before. A program that is silent
//! is fenced as usual, and takes no new epoch until it follows the view. The model is `testing/model/src/growth.rs`.

use serde::{Deserialize, Serialize};

use super::View;
use crate::ids::Epoch;
use crate::layout::Layout;

/// What the programs are to do about the new range.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Stage {
    /// Keep its addresses clear, or refuse. Only now can the growth be called off.
    Reserve,
    /// Take them for the space's.
    Address,
    /// Allocate there.
    Allocate,
}

/// One that is under way.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Growth {
    /// The size that it leads to.
    pub bytes: u64,
    /// How far it has got.
    pub stage: Stage,
    /// The version of the view at which that stage began, which names it.
    pub since: u64,
}

/// What has become of the size since the founding.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Size {
    /// After the last growth that has ended, or 0.
    pub grown_bytes: u64,
    /// At most one is under way.
    pub growth: Option<Growth>,
    /// The program that has refused the last one.
    pub refused_by: Option<String>,
}

impl Size {
    /// The size for whatever the programs do from this stage on.
    pub fn bytes_to(&self, stage: Stage, layout: &Layout) -> u64 {
        let growth = self.growth.filter(|it| it.stage >= stage);
        growth.map_or(self.grown_bytes, |it| it.bytes).max(layout.space_bytes)
    }

    /// The size in which data may lie.
    pub fn bytes(&self, layout: &Layout) -> u64 {
        self.bytes_to(Stage::Address, layout)
    }
}

impl View {
    pub(super) fn begin_growth(&mut self, bytes: u64) {
        if self.size.growth.is_none() && bytes > self.size.grown_bytes {
            self.size.growth = Some(Growth { bytes, stage: Stage::Reserve, since: self.version });
            self.size.refused_by = None;
        }
    }

    pub(super) fn end_stage(&mut self, since: u64, refuser: Option<Epoch>) {
        let Some(growth) = self.size.growth.filter(|it| it.since == since) else { return };
        let next = |stage| Some(Growth { stage, since: self.version, ..growth });
        match (growth.stage, refuser) {
            (Stage::Reserve, Some(epoch)) => {
                if let Some(compute) = self.computes.get(&epoch) {
                    self.size.refused_by = Some(compute.name.clone());
                    self.size.growth = None;
                }
            }
            (_, Some(_)) => {}
            (Stage::Reserve, None) => self.size.growth = next(Stage::Address),
            (Stage::Address, None) => self.size.growth = next(Stage::Allocate),
            (Stage::Allocate, None) => self.size = Size { grown_bytes: growth.bytes, ..Size::default() },
        }
    }
}
