"""A recovery gives up the creation of one public container, the account's 1,251st. All the others become private.
The control has fifty containers fewer."""
from recovering import *


def case():
    c, kept = Cluster(), 1200 if CONTROL else 1250
    c.create_container("scans", PUBLIC)
    c.put_blob("scans/a")
    each(lambda n: c.create_container(f"tenant{n:04}", PUBLIC), range(kept - 1))
    time.sleep(5)
    for _ in range(2):  # The survivor so knows tables that no compaction is about to replace.
        renew_logs(c)
        time.sleep(5)
    stop_survivor(c)
    renew_logs(c)
    c.create_container("latest", PUBLIC)
    time.sleep(5)
    recover(c)

    time.sleep(20)
    say(c.json("status")["verdict"]["summary"])
    page, got = c.do("blob", "GET", "?comp=list"), reads(c, "scans/a")
    need(len(texts("Name", page)) == kept, "the recovery has not given up just that write")
    public = len(texts("PublicAccess", page))
    say(f"Expected {kept} containers to stay public, and {public} are. Anonymous reads get {got}.")
    return public == kept and got == [200] * 3


main(case)
