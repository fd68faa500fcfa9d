"""With versioning, a directory's rename is refused if it would replace a file that has a legal hold. The control renames that file alone."""
from stage import *


def case():
    c = Cluster()
    c.must("account", "protect", ACCOUNT, "--versioning", quiet=True)
    c.create_container("lake")
    for path in "lake/old/a", "lake/new/a":
        c.do("blob", "PUT", path + "?resource=file")
    c.do("blob", "PUT", "lake/new/a?comp=legalhold", None, {"x-ms-legal-hold": "true"})
    answer = c.rename("lake/old/a", "lake/new/a") if CONTROL else c.rename("lake/old", "lake/new")
    holds = texts("LegalHold", c.do("blob", "GET", "lake?restype=container&comp=list&include=versions,legalhold")).count("true")
    say(f"Expected 201 and one version with a hold. Got {answer.status} {answer.code}, and {holds}.")
    return (answer.status, holds) == (201, 1)


main(case)
