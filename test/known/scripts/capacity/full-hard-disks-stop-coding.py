"""Hard disks fill up with three copies, and the operator turns erasure coding on to make room. Nothing is ever coded.

In the control the same blobs lie on SSDs of the same size.
"""

import time

from lab import CONTROL, MIB, Blobs, Deployed, main, need, until, verdict


def case() -> bool:
    cluster = Deployed([f"r{rack}" for rack in range(1, 8)])
    for node in cluster.storage:
        cluster.give_disks(node, *((150,) if CONTROL else (1000, 150)))
    cluster.found()
    cluster.must("balancer", "off")  # So that all extents have 16 MiB.
    cluster.must("erasure", "off")  # As in a cluster that has been upgraded, or has grown from five racks.
    if not CONTROL:
        cluster.must("hard-disks", "after", "1s")
    blobs = Blobs(cluster)
    while blobs.saved < (240 if CONTROL else 400) and "hard-disks-full" not in cluster.verdict():
        blobs.fill(16)
        time.sleep(1)
    time.sleep(5)
    need(CONTROL or "hard-disks-full" in cluster.verdict(), "the hard disks do not fill")

    def coded_mib() -> int:
        return int(cluster.must("erasure", "status")["coded_bytes"]) // MIB

    cluster.must("erasure", "on", "--after", "1s")
    done = until(150, lambda: coded_mib() > blobs.saved / 2, 2)
    return verdict(done, f"most of {blobs.saved} MiB are coded, with fragments of 5.3 MiB", f"{coded_mib()} MiB are coded; {cluster.verdict()}")


main(case)
