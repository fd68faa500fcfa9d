"""`encryption on` refuses a range of 250 MiB for lack of room, in a cluster with room for 870 MiB. In the control the range has 100 MiB."""

import shutil
import time

from lab import CONTROL, MIB, Blobs, Deployed, main, need, say, verdict


def case() -> bool:
    cluster = Deployed(["r1", "r2", "r3"], "--no-encryption")
    for node in cluster.storage:
        cluster.give_disks(node, 1250)
    cluster.found()
    cluster.must("balancer", "off")
    Blobs(cluster).fill(100 if CONTROL else 250)
    time.sleep(5)

    cluster.run("encryption", "on")  # The first run only makes the key, which the coordinators must then be given.
    for node in cluster.nodes.keys() - cluster.storage:
        shutil.copy(cluster.dir / "master.key", cluster.folder(node))
    for command in "on", "rewrite", "rewrite", "rewrite":
        done = cluster.run("encryption", command)
        say(f"encryption {command} exits {done.returncode}:", *done.stderr.splitlines()[-1:])
        if done.returncode == 0:
            break
        time.sleep(10)
    state = cluster.must("encryption", "status")
    need(state["master_key"], "encryption is not on")
    return verdict(not state["plain_extents"], "all is encrypted, since there is room for three more copies", f"{state['plain_bytes'] // MIB} MiB are still in the clear")


main(case)
