import pytest

import holdfast


def test_a_refused_key_says_why(cluster, name):
    said = cluster.run("holdfast", "grant", "read-only", "--out", "viewer.toml")
    with holdfast.attach(cluster.folder / "viewer.toml") as viewer:
        viewer.timeout = 3600
        with pytest.raises(KeyError):
            viewer.run(lambda section: section.root(name))
        with pytest.raises(PermissionError, match="key is read-only"):
            viewer.run(lambda section: section.alloc(8))
        cluster.run("holdfast", "revoke", said.split("key ")[1][:16])
        with pytest.raises(PermissionError, match="was revoked"):
            viewer.run(lambda section: section.root(name))
    with pytest.raises(holdfast.Denied, match="was revoked"):
        holdfast.attach(cluster.folder / "viewer.toml")
