//! Lets the homes that a node leads work through a round's requests at the same time, each with a context of its own.

use super::Node;
use crate::context::Context;
use crate::home::Home;

/// One home's requests of this round.
pub struct Shift<'a> {
    home: &'a mut Home,
    cx: &'a mut Context,
}

impl Shift<'_> {
    pub fn work(self) {
        self.home.serve(self.cx);
    }
}

impl Node {
    /// May come before [`Node::advance`]. `run` works the shifts, on any threads.
    pub fn serve_in_shifts(&mut self, run: impl FnOnce(Vec<Shift<'_>>)) {
        let homes = self.replicas.values_mut().filter_map(|replica| replica.machine.as_home());
        let homes: Vec<&mut Home> = homes.filter(|home| home.is_serving()).collect();
        self.shift_contexts.resize_with(homes.len(), || Context::new(self.cx.config.clone()));
        for cx in &mut self.shift_contexts {
            (cx.now, cx.slack) = (self.cx.now, self.cx.slack);
            if cx.view.version != self.cx.view.version {
                cx.view = self.cx.view.clone();
            }
        }
        run(homes.into_iter().zip(&mut self.shift_contexts).map(|(home, cx)| Shift { home, cx }).collect());
        for cx in &mut self.shift_contexts {
            self.cx.messages.append(&mut cx.messages);
            self.cx.loopback.append(&mut cx.loopback);
        }
    }
}
