"""A new key is put before the clients' key in every node.toml, and is then taken out again at two front-ends of three. Those
refuse the clients' key, though every file has always named it. The control puts the new key second."""
from configuring import *


def case():
    c = Cluster()
    configure_keys(c, [EARLIER], c.storage)
    configure_keys(c, [EARLIER, LATER] if CONTROL else [LATER, EARLIER], c.storage)
    need(statuses(c, EARLIER) == [200] * 3, "the clients' key is refused beforehand")
    configure_keys(c, [EARLIER], c.storage[:2])
    time.sleep(5)
    got = statuses(c, EARLIER)
    say("Expected 200 at every front-end for the key that all files name, and got", got)
    return got == [200] * 3


main(case)
