//! Keeps two copies of a run's folder off the same `--disks`.
//!
//! Each run draws a *mark*, and adds it to its record. On each machine, the name of an empty file among the data says which run
//! started nodes there last. A folder may use only disks whose mark it knows, so the first copy to run has them from then on.

use std::ffi::OsStr;
use std::path::Path;
use std::process::Command;

use super::site::{Site, nodes_kind};

/// Machines may share the folder, and then any of them renames the file.
const CLAIM: &str = r#"data=$1 own=$2 known=$3; shift 3
make_above() { [ -e "$1" ] || { make_above "$(dirname "$1")"; mkdir -p "$1"; sync "$1/.."; }; }
make_above "$(dirname "$data")"
mkdir -p -m 700 "$data"
for last in "$data"/run-*; do
  [ "$last" != "$data/run-*" ] || continue
  case " $known " in
    *" ${last##*/run-} "*) mv "$last" "$data/run-$own" 2>/dev/null || [ -e "$data/run-$own" ] ;;
    *) echo "another copy of --dir has used $data since, so the newest state is that copy's" >&2; exit 1 ;;
  esac
done
touch "$data/run-$own"
sync "$data" "$data/.."
exec "$@""#;

const DELETE: &str = r#"data=$1; shift; for mark; do [ ! -e "$data/run-$mark" ] || rm -rf "$data"; done"#;

/// The marks that this run may find on disks of its own.
#[derive(Clone)]
pub struct Marks {
    pub own: String,
    /// That of the last run which started its program.
    pub last: String,
    /// Those two, and those of the folder's other runs, oldest first.
    pub known: Vec<String>,
}

impl Marks {
    pub fn draw(last: &str, earlier: &[String]) -> Marks {
        let own = format!("{:016x}", rand::random::<u64>());
        Marks { known: [earlier, std::slice::from_ref(&own)].concat(), own, last: last.into() }
    }

    /// Runs `program` on `machine` once `data` has this run's mark, or fails if it has a stranger's.
    pub fn claim(&self, site: &Site, machine: &str, data: &Path, program: impl AsRef<OsStr>) -> Command {
        let mut command = site.command(machine, &nodes_kind(machine), "sh");
        command
            .args(["-ec", CLAIM, "holdfast"])
            .arg(data)
            .arg(&self.own)
            .arg(self.known.join(" "))
            .arg(program);
        command
    }

    /// Deletes `data`, if the last run's backup has all its commits.
    pub fn delete(&self, site: &Site, machine: &str, data: &Path) -> Command {
        let mut command = site.command(machine, "delete", "sh");
        // The marks after the last are of starts that were cut short.
        let since = self.known.iter().skip_while(|it| **it != self.last);
        command.args(["-ec", DELETE, "holdfast"]).arg(data).arg(&self.own).args(since);
        command
    }
}
