"""One node of twelve has a hard disk, and a rack is lost. Repair then goes at that disk's pace. In the control no node has one.

The disk seeks very slowly, which stands for far more data.
"""

import json

from lab import CONTROL, MIB, ROOT, Blobs, Deployed, main, spawn, until, verdict, write_whole


def case() -> bool:
    cluster = Deployed([f"r{rack}" for rack in range(1, 7) for _ in range(2)])
    write_whole(ROOT / "faults.json", json.dumps({"seek": 400_000_000}))
    cluster.configure("r2n1", fault_file=str(ROOT / "faults.json"))
    cluster.found()
    Blobs(cluster).fill(200, 4 * MIB)
    if not CONTROL:
        cluster.list_hard_disks("r2n1", cluster.mount_hard_disk("r2n1", 2000))
        cluster.must("hard-disks", "after", "1s")
    cluster.kill("r6n1", "r6n2")
    removal = spawn("node", "remove", "--rack", "r6", "--dir", cluster.dir)
    ended = until(60, lambda: removal.poll() is not None)
    return verdict(ended and removal.returncode == 0, "the lost rack is removed within a minute, since nine nodes have SSDs with room", cluster.verdict())


main(case)
