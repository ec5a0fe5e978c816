//! A section is two round trips: BEGIN with the locking reads, then the updates with COMMIT.
//! Rows are locked in rising order, so nothing deadlocks and nothing is retried.

use std::ops::Range;
use std::pin::pin;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bytes::BytesMut;
use futures_util::future::try_join;
use holdfast_bench::rewrite::picks::Pick;
use holdfast_bench::runner::Lap;
use tokio::runtime::{Builder, Runtime};
use tokio_postgres::binary_copy::BinaryCopyInWriter;
use tokio_postgres::types::{FromSql, IsNull, ToSql, Type, accepts, to_sql_checked};
use tokio_postgres::{Client, NoTls, Statement};

use crate::{Connection, Rows, Store, rewritten, sealed};

/// Room on each page lets an update stay there, and leave the index alone.
const CREATE: &str =
    "CREATE TABLE records (id bigint PRIMARY KEY, body bytea NOT NULL) WITH (fillfactor = 80)";
const LOCK: &str = "SELECT body, ctid FROM records WHERE id = ANY($1) ORDER BY id FOR UPDATE";
/// A locked row stays where it is, so the index need not be searched again.
const UPDATE: &str = "UPDATE records SET body = new.body \
    FROM unnest($1::tid[], $2::bytea[]) AS new (place, body) WHERE records.ctid = new.place";
const SCAN: &str = "SELECT id, body FROM records WHERE id >= $1 AND id < $2 ORDER BY id";
const STANDBYS_UP_TO_DATE: &str = "SELECT count(*) FROM pg_stat_replication \
    WHERE sync_state = 'quorum' AND pg_current_wal_lsn() - replay_lsn < 1000000";

/// A row's `ctid`, as the server sent it.
#[derive(Debug)]
struct Place<'a>(&'a [u8]);

type SqlError = Box<dyn std::error::Error + Sync + Send>;

impl<'a> FromSql<'a> for Place<'a> {
    fn from_sql(_: &Type, raw: &'a [u8]) -> Result<Place<'a>, SqlError> {
        Ok(Place(raw))
    }

    accepts!(TID);
}

impl ToSql for Place<'_> {
    fn to_sql(&self, _: &Type, out: &mut BytesMut) -> Result<IsNull, SqlError> {
        out.extend_from_slice(self.0);
        Ok(IsNull::No)
    }

    accepts!(TID);
    to_sql_checked!();
}

pub struct Postgres {
    port: u16,
}

impl Postgres {
    pub fn create(port: u16) -> Result<Postgres> {
        let postgres = Postgres { port };
        let (runtime, client) = postgres.dial()?;
        runtime.block_on(client.batch_execute(CREATE))?;
        Ok(postgres)
    }

    /// The calling thread drives the socket itself, as with a blocking client.
    fn dial(&self) -> Result<(Runtime, Client)> {
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let address = format!("host=127.0.0.1 port={} user=bench dbname=postgres", self.port);
        let (client, socket) = runtime.block_on(tokio_postgres::connect(&address, NoTls))?;
        runtime.spawn(socket);
        Ok((runtime, client))
    }
}

impl Store for Postgres {
    type Connection = Backend;

    fn connect(&self) -> Result<Backend> {
        let (runtime, client) = self.dial()?;
        let (lock, update) = runtime.block_on(try_join(client.prepare(LOCK), client.prepare(UPDATE)))?;
        Ok(Backend { runtime, client, lock, update })
    }

    /// Leaves the table frozen and in memory. A checkpoint here would make the run log every page whole.
    fn settle(&self) -> Result<()> {
        let (runtime, client) = self.dial()?;
        let warm = "CREATE EXTENSION pg_prewarm; SELECT pg_prewarm('records'), pg_prewarm('records_pkey')";
        for statement in ["VACUUM (FREEZE, ANALYZE) records", warm] {
            runtime.block_on(client.batch_execute(statement))?;
        }
        let give_up = Instant::now() + Duration::from_secs(300);
        while runtime.block_on(client.query_one(STANDBYS_UP_TO_DATE, &[]))?.get::<_, i64>(0) < 2 {
            ensure!(Instant::now() < give_up, "two standbys should be in the quorum, and up to date");
            std::thread::sleep(Duration::from_millis(100));
        }
        Ok(())
    }
}

pub struct Backend {
    runtime: Runtime,
    client: Client,
    lock: Statement,
    update: Statement,
}

impl Connection for Backend {
    fn insert(&mut self, rows: Rows) -> Result<()> {
        self.runtime.block_on(async {
            let sink = self.client.copy_in("COPY records FROM STDIN BINARY").await?;
            let mut writer = pin!(BinaryCopyInWriter::new(sink, &[Type::INT8, Type::BYTEA]));
            for (number, sealed) in &rows {
                writer.as_mut().write(&[&(*number as i64), &bytemuck::bytes_of(sealed)]).await?;
            }
            writer.finish().await?;
            Ok(())
        })
    }

    fn rewrite(&mut self, picks: &[Pick], lap: &mut Lap) -> Result<()> {
        let client = &self.client;
        let ids: Vec<i64> = picks.iter().map(|pick| pick.record as i64).collect();
        self.runtime.block_on(async {
            let ((), rows) =
                try_join(client.batch_execute("BEGIN"), client.query(&self.lock, &[&ids])).await?;
            let bodies = picks.iter().zip(&rows).map(|(pick, row)| rewritten(pick, row.get(0)));
            let bodies = bodies.collect::<Result<Vec<_>>>()?;
            let places: Vec<Place> = rows.iter().map(|row| row.get(1)).collect();
            let called = Instant::now();
            try_join(client.execute(&self.update, &[&places, &bodies]), client.batch_execute("COMMIT"))
                .await?;
            (lap.tries, lap.commit) = (1, called.elapsed());
            Ok(())
        })
    }

    fn scan(&mut self, records: Range<u64>) -> Result<Rows> {
        let (from, to) = (records.start as i64, records.end as i64);
        let rows = self.runtime.block_on(self.client.query(SCAN, &[&from, &to]))?;
        rows.iter().map(|row| Ok((row.get::<_, i64>(0) as u64, sealed(row.get(1))?))).collect()
    }
}
