"""A blob's locked policy ends, and the source gives it an unlocked one. The import locks that.
In the control the first policy is unlocked."""
from importing import *


def case():
    c = Cluster()
    source = Source(c)
    source.do("PUT", "scans?restype=container")
    c.put_blob("scans/a", **source.who)
    source.protect("scans/a", 3, "Unlocked" if CONTROL else "Locked")
    need(source.run(), "the first pass fails")
    time.sleep(5)
    source.protect("scans/a", 365 * 86400, "Unlocked")
    need(source.run("--final"), "the final pass fails")
    there, here = (c.settle("blob", "DELETE", "scans/a?comp=immutabilityPolicies", **who) for who in (source.who, {}))
    say(f"Expected that the policy can be deleted on both sides. The source answers {there.status}, and the copy {here.status} {here.code}.")
    return there.status == here.status == 200


main(case)
