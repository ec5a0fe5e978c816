"""`HF_NO_SPACE` in holdfast.h: a queue's own call claims a job, and is refused for room only if the space or a home is full.

200 threads hold 85,000 claims of one exact queue, in a space that is nearly empty, and keep completing and claiming by `hf_queue_call_claim`.
That is below the 100,000 which the refusal itself names, and no document has any limit. In the control they claim in sections."""
from lab import *

SHARE = 0.3


def main(turn):
    cluster = Cluster(3, homes=3).found()
    refusal = shell(f"{build_c('claims-refused-early.c')} {cluster.file} {'call' if FAULT else 'section'}").strip()
    cluster.command("status")
    promise(refusal == "none", refusal)
