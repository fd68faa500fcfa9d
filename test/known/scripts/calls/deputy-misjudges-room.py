"""While no coordinator leads, one account fills four small disks. It must be stopped while another can still write.

In the control the coordinators stay up.
"""
import collections, random
from stage import *


def case():
    c = Cluster(racks=4)
    c.faults(c.storage, capacity=400 << 20)
    c.create_container("box")
    c.must("account", "create", "large", quiet=True)
    large = dict(account="large", key=c.first_key("large"))
    c.create_container("box", **large)
    c.split_at("blob", "box", "5", "--account", "large")
    time.sleep(12)
    say("There is room for", c.json("status")["space"]["room_bytes"] >> 20, "MiB.")
    if not CONTROL:
        c.kill(*c.coordinators)

    def put(**who):
        return c.ask("blob", "PUT", f"box/{random.randrange(10**9)}", os.urandom(1 << 20), {"x-ms-blob-type": "BlockBlob"}, **who).status

    answers = collections.Counter()
    while not answers[403] and answers.total() - answers[201] < 3:
        answers[put(**large)] += 1
        time.sleep(0.4 * (answers[201] > 260))
    other = put()
    say(f"Its blobs of 1 MiB got {dict(answers)}. Expected another account's to get 201, and it got {other}.")
    return other == 201


main(case)
