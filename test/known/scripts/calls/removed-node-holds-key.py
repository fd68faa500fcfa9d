"""A key is replaced in every node.toml, a node is removed, and the edit is undone at all that remain. No key admits anybody
from then on. The control undoes the edit before the removal."""
from configuring import *


def case():
    c = Cluster(racks=4)
    configure_keys(c, [EARLIER], c.storage)
    configure_keys(c, [LATER], c.storage)
    if CONTROL:
        configure_keys(c, [EARLIER], c.storage)
    c.must("node", "remove", c.storage[-1], quiet=True)
    c.kill(c.storage.pop())
    configure_keys(c, [EARLIER], c.storage)
    admitted = within(20, lambda: statuses(c, EARLIER) == [200] * 3, 1)
    say(f"Expected 200 for the key that all files name, and got {statuses(c, EARLIER)}. The other gets {statuses(c, LATER)}.")
    say("strake account keys shows the first:", c.first_key() == EARLIER)
    return admitted


main(case)
