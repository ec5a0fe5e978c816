"""Under an earlier release, sections free large blocks and write new ones, and the cluster is killed at a random moment. The new
release must serve every byte of the blocks, and zeroes where blocks were freed. In the control the earlier one starts again."""
from lab import *

TRIES, SHARE = 4, 0.2
SPACE = 512 * MIB


def replace(space, old, size, mark):
    """One section frees a block, allocates another, and marks each stripe of that."""
    new = ctypes.c_uint64()

    def body(section):
        status = old is not None and space.lib.hf_free(section, ctypes.c_uint64(BASE + old))
        status = status or space.lib.hf_alloc(section, ctypes.c_size_t(size), ctypes.c_uint64(0), ctypes.byref(new))
        for at in range(0, size, STRIPE):
            status = status or space.lib.hf_write(section, ctypes.c_uint64(new.value + at), mark, ctypes.c_size_t(1))
        return status

    space.run(body)
    return new.value - BASE


def main(turn):
    draw, release = random.Random(turn), second_release() if turn == 3 else first_release()
    use(release)
    cluster, block, expected = Cluster(3, homes=6, space="512MiB").found(), None, None
    with Space(cluster.file, 120_000) as space:
        for is_last in False, True:
            size, expected = draw.randrange(140, 180) * MIB, bytearray(SPACE)
            block = replace(space, block, size, b"m")
            expected[block:block + size:STRIPE] = b"m" * (size // STRIPE)
            if not is_last:
                for at in range(block, block + size, MIB):
                    space.write([at], b"x" * MIB)
                time.sleep(2)
    time.sleep(draw.uniform(0, 1.5))
    cluster.kill(0, 1, 2)

    use(PROJECT if FAULT else release)
    for id in range(3):
        cluster.start(id)
    promise(cluster.is_healthy(90), "after the upgrade, the cluster is not healthy")
    with Space(cluster.file, 120_000) as space:
        wrong = sum(space.read([at], MIB) != [expected[at:at + MIB]] for at in range(0, SPACE, MIB))
    promise(not wrong, f"after the upgrade, {wrong} MiB have wrong bytes")
    promise(cluster.is_healthy(90), "after the upgrade, the cluster does not stay healthy")
