//! For models that take each step by changing a copy of the state.

/// None, and so the step cannot be taken, unless the condition holds.
pub fn only_if(condition: bool) -> Option<()> {
    condition.then_some(())
}

/// The state after a step. None if it cannot be taken, or changes nothing.
pub fn after<W: Clone + PartialEq>(world: &W, step: impl FnOnce(&mut W) -> Option<()>) -> Option<W> {
    let mut next = world.clone();
    step(&mut next)?;
    (next != *world).then_some(next)
}
