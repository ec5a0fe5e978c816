"""The space grows under a running program."""

from conftest import attach

TIB = 1 << 40


def test_a_running_program_allocates_and_reads_in_the_new_range(own_cluster):
    with attach(own_cluster) as space:
        early = space.run(lambda section: section.alloc(64))
        own_cluster.run("holdfast", "grow", "--space", "3TiB", "--cluster", own_cluster.file)
        small, large = space.run(lambda section: (section.alloc(64), section.alloc(TIB)))
        assert small > early + 2 * TIB
        for addr in small, large + TIB - 4:
            space.run(lambda section, addr=addr: section.write(addr, b"here"))
            with attach(own_cluster) as other:
                assert other.run_read_only(lambda section, addr=addr: section.read(addr, 4)) == b"here"
