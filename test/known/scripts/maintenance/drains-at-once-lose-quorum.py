"""Two of three coordinators also own ranges, and are drained at once. With all stopped that are called safe to restart, one must lead.

In the control the second command begins when the first has ended.
"""
from fleet import *

NODES = ["c2", "c3"]


def case():
    cluster = Cluster(["r1", "r2", "r3"])
    for node in NODES:
        cluster.configure(node, roles=["partition", "coordinator"], memory="256MiB")
    Blobs(cluster.deploy()).fill(5, 1000)
    time.sleep(3)
    with ThreadPoolExecutor(1 if CONTROL else 2) as pool:
        outcomes = list(pool.map(lambda node: cluster.run("node", "drain", node), NODES))
    safe = [node for node, done in zip(NODES, outcomes) if done.code == 0]
    cluster.stop(*safe)
    time.sleep(5)  # A leader takes a moment to notice that it has lost its majority.
    leads = until(lambda: '"leading"' in cluster.run("coordinator", "list", "--json").out, 5)
    say(f"{safe} were called safe to restart, and have stopped; expected a leader, and there is {'one' if leads else 'none'}")
    return not leads


main(case)
