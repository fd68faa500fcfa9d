"""The source deletes the blob /a after a pass, and has a Data Lake file a. No later pass deletes the copy, and no final pass succeeds.
In the control the Blob API has made a."""
from importing import *


def case():
    c = Cluster()
    source = Source(c)
    source.do("PUT", "lake?restype=container")
    c.put_blob("lake//a", **source.who)
    need(source.run(), "the first pass fails")
    source.do("DELETE", "lake//a")
    if CONTROL:
        c.put_blob("lake/a", **source.who)
    else:
        source.do("PUT", "lake/a?resource=file")
    finished = any(source.run("--final") for _ in range(3))
    say(f"Expected a final pass to succeed, and to leave only a. It {'does' if finished else 'fails'}, and leaves {c.blobs('lake')}.")
    return finished and c.blobs("lake") == ["a"]


main(case)
