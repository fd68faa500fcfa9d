"""An owner's connections narrow to 12 kB/s under large writes. Its range fails over, and must take writes within 10 s.

Two other nodes are 40 ms from the coordinators. In the control the owner's link is cut, and not narrowed.
It shows only if the owner is not called limping or down, so several clusters are tried in turn.
"""
from stage import *

KEY, TRIES, WRITERS = ("table", "rows", "p"), 20, 32
FAULT, DISTANT = {"out": 2, "in": 2} if CONTROL else {"bytes_per_second": 12000}, {"delay": SECOND // 25}


def gap_of_a_failover(c):
    c.do("table", "POST", "Tables", {"TableName": "rows"})
    c.must("status", "--wait", "2m", quiet=True)
    place = c.json("locate", *KEY)
    owner = place["owner"]
    others = [node for node in c.storage if node not in place["log_replicas"] + [owner]]
    distant = [next(node for node in place["log_replicas"] if node != owner), others[-1]]
    peers, over, successes = [node for node in c.nodes if node != owner], threading.Event(), []

    def put(row, size):
        if c.ask("table", "PUT", f"rows(PartitionKey='p{row}',RowKey='r')", {"v": os.urandom(size).hex()}, via=others[0]).status == 204:
            successes.append(time.monotonic())

    def write(row):
        while not over.wait(0.05):
            put(row, 15000)

    def links(nodes, link):
        return {c.nodes[node]["address"]: link for node in nodes}

    for row in range(WRITERS):
        threading.Thread(target=write, args=(row,), daemon=True).start()
    time.sleep(1.5)
    c.faults([owner], links=links(peers, FAULT))
    for node in peers:
        delayed = c.coordinators if node in distant else distant * (node in c.coordinators)
        c.faults([node], links=links([owner], FAULT) | links(delayed, DISTANT))
    since = time.monotonic()
    while time.monotonic() - since < 20 and sum(at > since + 1 for at in successes) < 60:
        threading.Thread(target=put, args=("probe", 5), daemon=True).start()  # None waits for an earlier one.
        time.sleep(0.25)
    over.set()
    times = sorted([since, time.monotonic()] + [at for at in successes if at > since])
    gap = max(later - earlier for earlier, later in zip(times, times[1:]))
    reasons = re.findall('map: failover.*reason="([^":]*)', "".join(open(f"{c.dir}/{node}/log").read() for node in c.coordinators))
    say(f"Expected no gap of over 10 s between writes, and the longest was {gap:.1f} s. Failovers: {reasons}")
    return gap


def case():
    for number in range(TRIES):
        c = Cluster(f"try{number}", racks=5)
        if gap_of_a_failover(c) > 10:
            return False
        c.stop()
        shutil.rmtree(c.dir)
    return True


main(case)
