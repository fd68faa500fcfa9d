"""A blob that Put Blob made and the Data Lake API extended answers to /NAME at the source, but not after an import.
In the control the Data Lake API has made the file too."""
from importing import *


def case():
    c = Cluster()
    source = Source(c)
    source.do("PUT", "lake?restype=container")
    if CONTROL:
        source.do("PUT", "lake/a?resource=file")
        source.do("PATCH", "lake/a?action=append&position=0&flush=true", b"abc")
    else:
        c.put_blob("lake/a", b"abc", **source.who)
    source.do("PATCH", "lake/a?action=append&position=3&flush=true", b"d")
    need(source.run("--final"), "the final pass fails")
    there, here = (c.settle("blob", "GET", "lake//a", **who) for who in (source.who, {}))
    say(f"Expected /a to be found on both sides. The source answers {there.status}, and the copy {here.status} {here.code}.")
    return there.status == here.status == 200


main(case)
