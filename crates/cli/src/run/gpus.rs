//! A job's GPUs.
//!
//! Slurm divides those among the tasks of one step, but each copy is a step of its own. So each step asks for all that the job has
//! on its machine, and the copy is shown the share that a task of `srun` would get.

use std::env;
use std::process::Command;

use anyhow::Context;

/// With these a job's machines may have different numbers of GPUs, and a step of one task would inherit a wrong request.
pub const REQUESTS: [&str; 4] = ["SLURM_GPUS", "SLURM_GPUS_PER_SOCKET", PER_TASK, TASKS_PER_GPU];
pub const BIND: &str = "SLURM_GPU_BIND";
const PER_TASK: &str = "SLURM_GPUS_PER_TASK";
const TASKS_PER_GPU: &str = "SLURM_NTASKS_PER_GPU";
/// In which Slurm lists a step's GPUs, for each maker's driver.
const DEVICE_LISTS: [&str; 4] =
    ["CUDA_VISIBLE_DEVICES", "ROCR_VISIBLE_DEVICES", "GPU_DEVICE_ORDINAL", "ZE_AFFINITY_MASK"];

/// The hosts and the number of GPUs in a line of `scontrol show job --details`, such as
/// `Nodes=m[2-3] CPU_IDs=0 Mem=16000 GRES=gpu:a100:2(IDX:0,2),nic:1`.
pub fn parse_allocation(line: &str) -> Option<(&str, usize)> {
    let (hosts, rest) = line.trim_start().strip_prefix("Nodes=")?.split_once(' ')?;
    let kinds = rest.split_once("GRES=")?.1.split(',').filter_map(|it| it.strip_prefix("gpu:"));
    let counts = kinds.filter_map(|it| it.split('(').next()?.rsplit(':').next()?.parse::<usize>().ok());
    Some((hosts, counts.sum())).filter(|(_, count)| *count > 0)
}

/// Which of its machine's GPUs the copy in this `slot` of the machine gets. Empty for all.
pub fn share_of(slot: usize) -> anyhow::Result<Vec<usize>> {
    let implied = |name, kind| Some(format!("{kind}:{}", env::var(name).ok()?.rsplit(':').next()?));
    let binding = env::var(BIND)
        .ok()
        .or_else(|| implied(PER_TASK, "per_task"))
        .or_else(|| implied(TASKS_PER_GPU, "single"));
    let binding = binding.unwrap_or_default();
    share_by(&binding, slot).with_context(|| format!("cannot read the job's binding of GPUs, `{binding}`"))
}

/// The `binding` is a value of `--gpu-bind`.
fn share_by(binding: &str, slot: usize) -> Option<Vec<usize>> {
    let (kind, value) = binding.trim_start_matches("verbose,").split_once(':').unwrap_or_default();
    Some(match kind {
        "per_task" => {
            let each: usize = value.parse().ok()?;
            (slot * each..(slot + 1) * each).collect()
        }
        "single" => vec![slot.checked_div(value.parse().ok()?)?],
        "map_gpu" => vec![item_for(value, slot)?.parse().ok()?],
        "mask_gpu" => {
            let mask = u64::from_str_radix(item_for(value, slot)?.trim_start_matches("0x"), 16).ok()?;
            (0..u64::BITS as usize).filter(|gpu| mask >> gpu & 1 == 1).collect()
        }
        // A copy may use all its machine's cores, so every GPU is among the closest.
        _ => Vec::new(),
    })
}

/// Of a list such as `0*4,1*4`, which begins again at its end.
fn item_for(list: &str, slot: usize) -> Option<&str> {
    let mut items = Vec::new();
    for item in list.split(',') {
        let (item, times) = item.split_once('*').unwrap_or((item, "1"));
        items.extend(std::iter::repeat_n(item, times.parse::<u16>().ok()?.into()));
    }
    items.into_iter().cycle().nth(slot)
}

/// In a step: shows the command only that `share` of the step's GPUs. More copies than GPUs take them in turn.
pub fn show_only(share: &[usize], command: &mut Command) {
    for name in DEVICE_LISTS {
        if let Ok(all) = env::var(name)
            && !share.is_empty()
        {
            let all = Vec::from_iter(all.split(','));
            command.env(name, Vec::from_iter(share.iter().map(|gpu| all[gpu % all.len()])).join(","));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_machines_gpus_are_counted_over_all_their_types() {
        let line = "     Nodes=m[2-3,7] CPU_IDs=0,4 Mem=16 GRES=gpu:a100:2(IDX:0,2),nic:5,gpu:v100:1(IDX:3)";
        assert_eq!(parse_allocation(line), Some(("m[2-3,7]", 3)));
        assert_eq!(parse_allocation("   Nodes=m1 CPU_IDs=0 Mem=16 GRES="), None);
        assert_eq!(parse_allocation("   NumNodes=3 JOB_GRES=gpu:6"), None);
    }

    #[test]
    fn each_binding_gives_the_share_that_slurm_documents() {
        let shares = |binding| Vec::from_iter((0..4).map(|slot| share_by(binding, slot).unwrap()));
        assert_eq!(shares("per_task:2"), [[0, 1], [2, 3], [4, 5], [6, 7]]);
        assert_eq!(shares("verbose,single:2"), [[0], [0], [1], [1]]);
        assert_eq!(shares("map_gpu:3*2,1"), [[3], [3], [1], [3]]);
        assert_eq!(shares("mask_gpu:0x3,c"), [[0, 1], [2, 3], [0, 1], [2, 3]]);
        assert!(["", "none", "closest"].into_iter().flat_map(shares).all(|it| it.is_empty()));
        assert_eq!(share_by("single:0", 0), None);
    }
}
