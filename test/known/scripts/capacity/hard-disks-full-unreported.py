"""The hard disks take no more extents and old blobs pile up on the SSDs, but `hard-disks-full` never fires.

Each rack has two nodes. In the control it has one.
"""

from lab import CONTROL, Blobs, Deployed, main, need, until, used_mib, verdict


def case() -> bool:
    cluster = Deployed(["r1", "r2", "r3"] * (1 if CONTROL else 2))
    for node in cluster.storage:
        cluster.give_disks(node, 2000, 126)
    cluster.found()
    cluster.must("balancer", "off")  # So that all extents have 16 MiB.
    cluster.must("hard-disks", "after", "1s")
    Blobs(cluster).fill(400)

    fired = until(60, lambda: "hard-disks-full" in cluster.verdict(), 1)
    left = used_mib(*map(cluster.ssd, cluster.storage))
    need(left > 450, "no old blobs are left on the SSDs")
    return verdict(fired, f"hard-disks-full, since {left} MiB are still on the SSDs", cluster.verdict())


main(case)
