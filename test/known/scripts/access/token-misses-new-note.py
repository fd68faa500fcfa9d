"""A token that lacks a group ends no membership if its front-end has yet to load the note of that.
In the control the token goes to the front-end that has given out the key."""
from tokens import *


def case():
    c = Cluster()
    issuer = Issuer(c)
    for container, group in ("scans", "staff"), ("notices", "everyone"):
        c.create_container(container)
        c.put_blob(container + "/a")
        c.must("account", "grant", ACCOUNT, "corp/" + group, READER, "--scope", container, quiet=True)
    c.must("account", "grant", ACCOUNT, "corp/everyone", "Storage Blob Delegator", quiet=True)
    time.sleep(4)

    def after_leaving(subject):
        earlier, later = issuer.bearer(subject, ["staff", "everyone"]), issuer.bearer(subject, ["everyone"])
        signed = delegate(c, earlier, via=c.storage[0])
        c.do("blob", "GET", "notices/a", via=c.storage[0 if CONTROL else 1], **later)
        return signed

    signatures = [after_leaving(subject) for subject in ("ann", "bob", "eve", "joe")]
    time.sleep(7)
    got = [reads(c, signed) for signed in signatures]
    say("Expected 403 for the signatures of four who have sent a token that lacks the group, and got", got)
    return got == [[403] * 3] * 4


main(case)
