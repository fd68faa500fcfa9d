"""An owner's link begins to lose the large packets that it sends. Its range fails over at once, and must take writes within 10 s.

Rows are being written, so the end of the log is only at the old owner. One other replica is 10 ms from the coordinators.
In the control the link loses all that the owner sends.
"""
from stage import *

KEY = "table", "rows", "p"
LOST = 2 if CONTROL else 1  # In a fault file: all packets, or the large ones.


def gap_of_a_failover(c):
    place = c.json("locate", *KEY)
    owner = place["owner"]
    distant = next(node for node in place["log_replicas"] if node != owner)
    peers = [node for node in c.nodes if node != owner]
    via, over = next(node for node in c.storage if node != owner), threading.Event()
    put = lambda row: c.ask("table", "PUT", f"rows(PartitionKey='p{row}',RowKey='r')", {"v": os.urandom(1500).hex()}, via=via).status == 204

    def write(row):
        while not over.wait(0.02):
            put(row)

    def links(nodes, link):
        return {c.nodes[node]["address"]: link for node in nodes}

    writers = [background.submit(write, row) for row in range(8)]
    time.sleep(2)
    c.faults([owner], links=links(peers, {"out": LOST}))
    for node in peers:
        delayed = c.coordinators if node == distant else [distant] * (node in c.coordinators)
        c.faults([node], links=links([owner], {"in": LOST}) | links(delayed, {"delay": SECOND // 100}))
    since = time.monotonic()
    time.sleep(0.5)
    within(20, lambda: put("probe"), 0.05)
    gap = time.monotonic() - since
    say(f"The link of {owner} is faulty. Expected a write to succeed within 10 s, and it took {gap:.1f} s.")
    over.set()
    c.faults(c.nodes)
    for writer in writers:
        writer.result()
    return gap


def case():
    c = Cluster(racks=5)
    c.do("table", "POST", "Tables", {"TableName": "rows"})
    for _ in range(3):
        c.must("status", "--wait", "2m", quiet=True)
        if gap_of_a_failover(c) > 10:
            return False
    return True


main(case)
