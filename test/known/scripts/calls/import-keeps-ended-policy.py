"""The source deletes a policy that has ended. The final pass succeeds, though the copy still has it, and refuses appends.
In the control the policy is deleted before the first pass."""
from importing import *


def case():
    c = Cluster()
    source = Source(c)
    source.do("PUT", "logs?restype=container")
    source.do("PUT", "logs/a", None, {"x-ms-blob-type": "AppendBlob"})
    source.protect("logs/a", 3, "Unlocked")
    time.sleep(5)
    need(CONTROL or source.run(), "the first pass fails")
    source.do("DELETE", "logs/a?comp=immutabilityPolicies")
    if not source.run("--final"):
        c.do("blob", "DELETE", "logs/a?comp=immutabilityPolicies")
        need(source.run("--final"), "the final pass fails, though the policy has been deleted here too")
    there, here = (c.settle("blob", "PUT", "logs/a?comp=appendblock", b"more", **who) for who in (source.who, {}))
    say(f"Expected both sides to take an append. The source answers {there.status}, and the copy {here.status} {here.code}.")
    return there.status == here.status == 201


main(case)
