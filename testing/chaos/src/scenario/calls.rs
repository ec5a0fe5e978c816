//! Finding the process that executes the calls, and one that only makes them.

use anyhow::{Context, Result};

use super::trial::Trial;
use crate::lab::{Host, TIMEOUT, poll};

impl Trial<'_, '_> {
    /// Waits until some compute node is running the others' calls.
    pub(super) fn executor(&mut self) -> Result<Host> {
        let since = std::time::SystemTime::now();
        let is_executing = |&host: &Host| self.lab.last_executed_at(host).is_some_and(|at| at > since);
        poll(TIMEOUT, || Ok(self.lab.computes().into_iter().find(is_executing)))?
            .context("no process executes calls")
    }

    pub(super) fn caller(&mut self) -> Result<Host> {
        let executor = self.executor()?;
        let mut callers = self.lab.computes();
        callers.retain(|&host| host != executor);
        Ok(self.pick(&callers))
    }

    pub(super) fn on_found(
        &mut self,
        find: fn(&mut Self) -> Result<Host>,
        harm: fn(&mut Self, Host) -> Result<()>,
    ) -> Result<()> {
        let victim = find(self)?;
        harm(self, victim)
    }
}
