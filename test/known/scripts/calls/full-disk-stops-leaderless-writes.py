"""While no coordinator leads, one account fills five disks of two sizes. It must be stopped while another can still write.

It depends on where the extents lie, and shows in about two runs of five. In the control the coordinators stay up.
"""
import collections, random
from stage import *


def case():
    c = Cluster(racks=5)
    c.faults(c.storage, capacity=300 << 20)
    c.faults(c.storage[1:4], capacity=180 << 20)
    c.create_container("box")
    c.must("account", "create", "large", quiet=True)
    large = dict(account="large", key=c.first_key("large"))
    c.create_container("box", **large)
    c.split_at("blob", "box", "5", "--account", "large")
    time.sleep(10)
    say("There is room for", c.json("status")["space"]["room_bytes"] >> 20, "MiB.")
    if not CONTROL:
        c.kill(*c.coordinators)

    def put(**who):
        return c.ask("blob", "PUT", f"box/{random.randrange(10**9)}", os.urandom(1 << 20), {"x-ms-blob-type": "BlockBlob"}, **who).status

    answers = collections.Counter()
    while not answers[403] and answers.total() - answers[201] < 2:
        answers[put(**large)] += 1
        time.sleep(0.4 * (answers[201] > 200))
    other = put()
    say(f"Its blobs of 1 MiB got {dict(answers)}. Expected another account's to get 201, and it got {other}.")
    if not CONTROL:
        c.start(*c.coordinators)
        say("With a leader again, that account", "can" if within(15, lambda: put() == 201) else "cannot", "write.")
    return other == 201


main(case)
