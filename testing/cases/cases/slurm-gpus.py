"""`run` works in a job that asks for GPUs, in each way that Slurm has. Its copies get the GPUs that the tasks of `srun` get, and copy 0
gets the same again after a kill. The GPUs are device files that nothing opens. The control asks for none."""
from cases.throwaway_slurm import in_slurm, read
from lab import *

LIMIT_S, SHARE = 400, 0.3
REQUESTS = [
    "--gpus 6",
    "--gpus lab:6",
    "--gpus-per-node 2",
    "--gres gpu:2",
    "--gpus-per-socket 1 --sockets-per-node 1",
    "--gpus 6 --cpus-per-gpu 2 --mem-per-gpu 1G",
    "--ntasks 6 --gpus-per-task 1",
    "--ntasks-per-node 2 --gpus-per-task 2",
    "--gpus-per-node 2 --ntasks-per-gpu 2 --ntasks 12",
    "--ntasks-per-node 2 --gpus-per-node 3 --gpu-bind map_gpu:2,0",
]
JOB = """cd "$1"
srun sh -c 'echo $(hostname):$CUDA_VISIBLE_DEVICES >>tasks'
holdfast run --dir state --space 256MiB -- sh -c '
  [ $HOLDFAST_RANK != 0 ] || { echo $CUDA_VISIBLE_DEVICES >>first; ! mkdir killed 2>/dev/null || kill -9 $$; }
  echo $(hostname):$CUDA_VISIBLE_DEVICES >>copies'
echo $? >code
"""


def stage() -> None:
    Path("job.sh").write_text(JOB)
    jobs = []
    for nth, request in enumerate(REQUESTS):
        os.mkdir(f"job{nth}")
        jobs.append(subprocess.Popen(f"sbatch --wait --nodes 3 {request * FAULT} --wrap 'sh job.sh job{nth}'", shell=True))
    for job in jobs:
        job.wait()


def main(turn: int) -> None:
    os.environ["LAB_GPUS"] = "4"
    in_slurm(__file__, "stage")
    for nth, request in enumerate(REQUESTS):
        tasks, copies, first = (sorted(read(f"job{nth}/{name}").split()) for name in ("tasks", "copies", "first"))
        need(tasks and all(task.endswith(":") != FAULT for task in tasks), f"with {request}, srun's tasks got {tasks}")
        promise(read(f"job{nth}/code") == "0", f"with {request}, the run failed")
        promise(copies == tasks, f"with {request}, the copies got {copies}, and srun's tasks {tasks}")
        promise(first[:1] == first[1:], f"with {request}, copy 0 got {first} in turn")
