//! A section is two transactions: one reads, and one writes if no key has changed, or else reads again.
//! The first read may be stale, which saves a round among the members: the comparison catches that.

use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Instant;

use anyhow::{Result, ensure};
use etcd_client::{Client, Compare, CompareOp, GetOptions, KvClient, Txn, TxnOp, TxnOpResponse};
use holdfast_bench::rewrite::picks::Pick;
use holdfast_bench::runner::Lap;
use tokio::runtime::{Builder, Handle, Runtime};

use crate::{Connection, Rows, Store, rewritten, sealed};

/// The threads share these, so that their requests share packets.
const CHANNELS_PER_MEMBER: usize = 2;
/// Within the members' --max-txn-ops.
const PUTS_PER_INSERT: usize = 512;

pub struct Etcd {
    runtime: Runtime,
    channels: Vec<KvClient>,
    connected: AtomicUsize,
}

impl Etcd {
    pub fn new(members: &[String]) -> Result<Etcd> {
        let runtime = Builder::new_multi_thread().worker_threads(4).enable_all().build()?;
        let dial = |member| {
            let client = runtime.block_on(Client::connect([member], None))?;
            Ok(client.kv_client().max_decoding_message_size(usize::MAX))
        };
        let channels = members.iter().cycle().take(members.len() * CHANNELS_PER_MEMBER).map(dial);
        Ok(Etcd { channels: channels.collect::<Result<_>>()?, runtime, connected: 0.into() })
    }
}

impl Store for Etcd {
    type Connection = Channel;

    fn connect(&self) -> Result<Channel> {
        let client = self.channels[self.connected.fetch_add(1, Relaxed) % self.channels.len()].clone();
        Ok(Channel { runtime: self.runtime.handle().clone(), client })
    }

    /// A linearizable read on each member waits until that has applied all the inserts.
    fn settle(&self) -> Result<()> {
        self.channels.iter().try_for_each(|_| self.connect()?.scan(0..1).map(drop))
    }
}

pub struct Channel {
    runtime: Handle,
    client: KvClient,
}

fn key(record: u64) -> [u8; 8] {
    record.to_be_bytes()
}

impl Connection for Channel {
    fn insert(&mut self, rows: Rows) -> Result<()> {
        for rows in rows.chunks(PUTS_PER_INSERT) {
            let puts = rows
                .iter()
                .map(|(number, sealed)| TxnOp::put(key(*number), bytemuck::bytes_of(sealed), None));
            self.runtime.block_on(self.client.txn(Txn::new().and_then(puts.collect::<Vec<_>>())))?;
        }
        Ok(())
    }

    fn rewrite(&mut self, picks: &[Pick], lap: &mut Lap) -> Result<()> {
        let get = |pick: &Pick| TxnOp::get(key(pick.record), Some(GetOptions::new().with_serializable()));
        let gets = || picks.iter().map(get).collect::<Vec<_>>();
        let mut answer = self.runtime.block_on(self.client.txn(Txn::new().and_then(gets())))?;
        loop {
            let (mut unchanged, mut puts) = (Vec::new(), Vec::new());
            for (pick, response) in picks.iter().zip(answer.op_responses()) {
                if let TxnOpResponse::Get(found) = response
                    && let [old] = found.kvs()
                {
                    unchanged.push(Compare::mod_revision(old.key(), CompareOp::Equal, old.mod_revision()));
                    puts.push(TxnOp::put(old.key(), rewritten(pick, old.value())?, None));
                }
            }
            ensure!(puts.len() == picks.len(), "a record is missing");
            let called = Instant::now();
            let commit = Txn::new().when(unchanged).and_then(puts).or_else(gets());
            answer = self.runtime.block_on(self.client.txn(commit))?;
            (lap.tries, lap.commit) = (lap.tries + 1, called.elapsed());
            if answer.succeeded() {
                return Ok(());
            }
        }
    }

    fn scan(&mut self, records: Range<u64>) -> Result<Rows> {
        let range = GetOptions::new().with_range(key(records.end));
        let found = self.runtime.block_on(self.client.get(key(records.start), Some(range)))?;
        found
            .kvs()
            .iter()
            .map(|row| Ok((u64::from_be_bytes(row.key().try_into()?), sealed(row.value())?)))
            .collect()
    }
}
