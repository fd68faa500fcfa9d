"""While one node empties one hard disk, no node moves anything to its hard disks. The SSDs fill, and all writes are refused.

The hard disks are simulated, and take 8 ms to seek. In the control the old disk stays on the list.
"""

import json
import time

from lab import CONTROL, ROOT, Blobs, Deployed, main, need, until, verdict, write_whole

MIB_PER_SECOND, SECONDS = 12, 35


def case() -> bool:
    cluster = Deployed(["r1", "r2", "r3"])
    for node in cluster.storage:
        cluster.give_disks(node, 1000 if node == "r1n1" else 200, 2000)
        cluster.configure(node, fault_file=str(ROOT / "faults.json"))
    cluster.found()
    cluster.must("hard-disks", "after", "1s")
    blobs = Blobs(cluster)
    blobs.fill(900)
    need(until(30, lambda: cluster.verdict().startswith("healthy")), "the cluster is not healthy")
    time.sleep(3)
    write_whole(ROOT / "faults.json", json.dumps({"seek": 8_000_000}))

    old, new = cluster.hard_disks["r1n1"][0], cluster.mount_hard_disk("r1n1", 2000)
    cluster.list_hard_disks("r1n1", *([old, new] if CONTROL else [new]))
    began = last = time.monotonic()
    longest, refusals = 0.0, 0
    for put in range(MIB_PER_SECOND * SECONDS):
        time.sleep(max(0, began + put / MIB_PER_SECOND - time.monotonic()))
        succeeded = blobs.put() == 201
        longest, refusals = max(longest, time.monotonic() - last), refusals + (not succeeded)
        last = time.monotonic() if succeeded else last
    return verdict(
        longest <= 5 or not refusals,
        f"{MIB_PER_SECOND} MiB/s are written throughout, since the hard disks take many times that",
        f"{refusals} writes were refused, and none succeeded for {longest:.1f} s",
    )


main(case)
