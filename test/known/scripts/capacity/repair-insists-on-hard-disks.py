"""One of a node's five hard disks is lost, and the others fill up with its copies. The last copies are never made, though the SSD is nearly empty.

In the control the node has the same room on one remaining hard disk.
"""

import shutil
import time

from lab import CONTROL, Blobs, Deployed, free_mib, main, need, say, until, verdict


def case() -> bool:
    cluster = Deployed(["r1", "r2", "r3"])
    for node in cluster.storage:
        cluster.give_disks(node, 1500, *([125, 500] if CONTROL else [125] * 5))
    cluster.found()
    cluster.must("balancer", "off")  # So that all extents have 16 MiB.
    cluster.must("hard-disks", "after", "1s")
    Blobs(cluster).fill(530)
    need(until(60, lambda: "hard-disks-full" in cluster.verdict(), 1), "the hard disks do not fill")
    time.sleep(5)

    lost, *others = cluster.hard_disks["r1n1"]
    cluster.kill("r1n1")
    shutil.rmtree(lost / "strake")
    cluster.start("r1n1")
    need(until(30, lambda: "disk-failed" in cluster.verdict()), "the loss of the disk is not noticed")
    time.sleep(5)
    repaired = until(90, lambda: "disk-failed" in (now := cluster.verdict()) and "under-replicated" not in now, 1)
    say(f"The node has {free_mib(cluster.ssd('r1n1'))} MiB free on its SSD, and {[free_mib(disk) for disk in others]} on its hard disks.")
    return verdict(repaired, "what no hard disk can take is repaired on the SSD", cluster.verdict())


main(case)
