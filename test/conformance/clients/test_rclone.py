"""rclone, keeping a folder and a container the same."""

import os
import random
import subprocess

import pytest


@pytest.fixture
def rclone(tmp_path):
    remote = {"TYPE": "azureblob", "ACCOUNT": os.environ["STRAKE_ACCOUNT"], "KEY": os.environ["STRAKE_KEY"],
              "ENDPOINT": os.environ["STRAKE_BLOB"], "CHUNK_SIZE": "1M"}
    variables = {f"RCLONE_CONFIG_STRAKE_{option}": value for option, value in remote.items()}

    def run(*arguments):
        command = [os.environ["RCLONE"], "--config=", "--retries=1", *arguments]
        return subprocess.check_output(command, env={**os.environ, **variables}, cwd=tmp_path)

    return run


def test_sync_move_and_purge(rclone, name, tmp_path):
    files = {"empty": b"", "deep/er/large": random.randbytes(9 << 20), "odd name ü+%.txt": b"text", "doomed": b"x"}
    for path, data in files.items():
        (tmp_path / "local" / path).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / "local" / path).write_bytes(data)
    remote = f"strake:{name}"
    rclone("sync", "local", remote)
    rclone("check", "--download", "local", remote)

    (tmp_path / "local/doomed").unlink()
    rclone("sync", "local", remote)
    rclone("check", "local", remote)

    rclone("moveto", f"{remote}/deep/er/large", f"{remote}/moved")
    assert rclone("lsf", "-R", "--files-only", remote).decode().splitlines() == ["empty", "moved", "odd name ü+%.txt"]
    assert rclone("cat", "--offset=5000000", "--count=100", f"{remote}/moved") == files["deep/er/large"][5000000:5000100]

    rclone("purge", remote)
    assert name not in rclone("lsf", "strake:").decode()
