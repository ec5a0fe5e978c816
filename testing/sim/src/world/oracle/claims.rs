//! What somebody says, or believes, about some bytes over a span of time.

use bytes::Bytes;
use holdfast_wire::space::Extent;
use holdfast_wire::time::Span;
use holdfast_wire::{Peer, Time};

use super::history::History;
use crate::Micros;

#[derive(Clone)]
pub struct Claim {
    pub kind: &'static str,
    pub by: Peer,
    /// When it was made, or last widened.
    pub at: Micros,
    pub extent: Extent,
    pub span: Span,
    /// None: whatever was there at the span's start.
    pub bytes: Option<Bytes>,
}

impl Claim {
    pub fn widen(&mut self, span: Span, at: Micros) {
        let wider = Span { from: span.from.min(self.span.from), until: span.until.max(self.span.until) };
        if wider != self.span {
            self.span = wider;
            self.at = at;
        }
    }

    pub fn extend(&mut self, until: Time, at: Micros) {
        self.widen(Span { until, ..self.span }, at);
    }

    pub fn judge(&self, history: &History) {
        self.judge_but_for(|_| false, history);
    }

    /// The commits at the times that `is_own` accepts may change the bytes.
    pub fn judge_but_for(&self, is_own: impl Fn(Time) -> bool, history: &History) {
        let Claim { kind, by, at, extent, span, bytes } = self;
        let words = || format!("false {kind}: {by:?} at {at} us has {extent:?} over {span:?}");
        let mut truth = &history.page_at(extent.page, span.from)[extent.bytes()];
        assert!(bytes.as_ref().is_none_or(|bytes| bytes == truth), "{}, with the wrong bytes", words());
        let within = history.versions_after(extent.page, span.from);
        for (time, page) in within.take_while(|&(time, _)| time <= span.until) {
            let before = std::mem::replace(&mut truth, &page[extent.bytes()]);
            assert!(before == truth || is_own(time), "{}, but it changed at {time:?}", words());
        }
    }
}
