//! Where the parts of an opaque type lie. No offset shows that, but it follows from their alignments.

use super::{Kind, Layout, Type, TypeIndex};

const TUPLE: &str = "std::tuple";
/// The classes whose own bytes are little more than what they hold.
const WRAPPERS: [&str; 7] = [
    TUPLE,
    "std::optional",
    "std::variant",
    "std::complex",
    "std::atomic",
    "std::duration",
    "std::time_point",
];
/// An opaque type may hold itself.
const MAX_DEPTH: usize = 16;

/// The first held type that lies elsewhere in `ours` than in `stored`, or may. The two are opaque, and of one name.
pub(super) fn find_shifted(ours: (&Layout, &Type), stored: (&Layout, &Type)) -> Option<TypeIndex> {
    let (Kind::Opaque { holds }, Kind::Opaque { holds: stored_holds }) = (&ours.1.kind, &stored.1.kind)
    else {
        return None;
    };
    // In a container's node, only an alignment over 8 moves the element.
    let mut pairs = holds.iter().zip(stored_holds);
    if let Some((&held, _)) = pairs.find(|&(&one, &other)| ours.0[one].align != stored.0[other].align) {
        return Some(held);
    }
    let is_tuple = ours.1.name == TUPLE;
    if !is_tuple && ours.1.name.starts_with("std::") {
        return None;
    }
    let shifted_by = |aligns: &[u64], stored_aligns: &[u64]| {
        let (places, stored_places) = if is_tuple {
            (ours.0.offsets_in_tuple(holds, aligns), stored.0.offsets_in_tuple(stored_holds, stored_aligns))
        } else {
            (aligns.to_vec(), stored_aligns.to_vec())
        };
        // What is no smaller than its class lies behind a pointer, or at the start.
        let may_move = |held: TypeIndex| ours.0[held].size < ours.1.size;
        let mut all = holds.iter().zip(places.iter().zip(&stored_places));
        all.find(|&(&held, (one, other))| one != other && may_move(held)).map(|(&held, _)| held)
    };
    let (exact, stored_exact) = (recorded(ours.1), recorded(stored.1));
    if let (Some(exact), Some(stored_exact)) = (&exact, &stored_exact) {
        return shifted_by(exact, stored_exact);
    }
    let (mut inferred, stored_inferred) = (ours.0.infer_each(holds), stored.0.infer_each(stored_holds));
    // Builds of 0.4.0 share the root already, and an `alignas` or a pointer may be why they can. Only a tuple's own figures tell.
    if stored_exact.is_none() && !(is_tuple && exact.is_some()) {
        for (own, &stored) in inferred.iter_mut().zip(&stored_inferred) {
            *own = stored.max(*own);
        }
    }
    // An inference misses an `alignas`. For the same fields it does so on both sides.
    let shifted = shifted_by(&inferred, &stored_inferred)?;
    exact.map_or(Some(shifted), |exact| shifted_by(&exact, &stored_inferred))
}

fn recorded(of: &Type) -> Option<Vec<u64>> {
    of.marks.alignments.as_ref()?.split(' ').map(|each| each.parse().ok()).collect()
}

impl Layout {
    fn infer_each(&self, holds: &[TypeIndex]) -> Vec<u64> {
        let mut aligns = vec![1; self.types.len()];
        for _ in 0..MAX_DEPTH {
            aligns = self.types.iter().map(|each| infer(each, &aligns)).collect();
        }
        holds.iter().map(|&held| aligns[held]).collect()
    }

    /// libstdc++ lays the last element first.
    fn offsets_in_tuple(&self, holds: &[TypeIndex], aligns: &[u64]) -> Vec<u64> {
        let mut offsets = vec![0; holds.len()];
        let mut end = 0_u64;
        for ((offset, &held), &align) in offsets.iter_mut().zip(holds).zip(aligns).rev() {
            let is_empty = matches!(&self[held].kind, Kind::Struct { fields } if fields.is_empty());
            if !(is_empty && self[held].size == 1) {
                *offset = end.checked_next_multiple_of(align).unwrap_or(end);
                end = offset.saturating_add(self[held].size);
            }
        }
        offsets
    }
}

/// A type's alignment, given those of its parts, unless it is packed or has an `alignas` of 8 or less.
fn infer(of: &Type, aligns: &[u64]) -> u64 {
    let parts = match &of.kind {
        Kind::Struct { .. } | Kind::Array { .. } => of.kind.parts(),
        Kind::Opaque { holds } if WRAPPERS.iter().any(|it| of.name.starts_with(it)) => holds.clone(),
        _ => return of.align.unwrap_or(largest_dividing(of.size)),
    };
    let of_parts = parts.iter().map(|&part| aligns[part]).max().unwrap_or(1);
    of.align.unwrap_or(of_parts.min(largest_dividing(of.size)))
}

/// The largest of 1, 2, 4 and 8 that divides the size.
fn largest_dividing(size: u64) -> u64 {
    1 << size.trailing_zeros().min(3)
}
