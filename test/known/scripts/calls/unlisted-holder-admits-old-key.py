"""A key is replaced at six front-ends in turn. The last stops, and the other five start with their old files. They admit the
replaced key, though the sixth has the later one. In the control the first is the one that stops."""
from configuring import *


def case():
    c = Cluster(racks=6)
    configure_keys(c, [EARLIER], c.storage)
    configure_keys(c, [LATER], c.storage)
    c.kill(c.storage.pop(0 if CONTROL else -1))
    configure_keys(c, [EARLIER], c.storage)
    time.sleep(4)
    got = statuses(c, EARLIER)
    say("Expected 403 for the replaced key while a front-end has the later one, and got", got)
    return got == [403] * 5


main(case)
