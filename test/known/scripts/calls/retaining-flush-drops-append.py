"""Past a file's limit of blocks, a flush that is to retain a later append drops it.
In the control the file is ten blocks shorter."""
from stage import *

BLOCKS = 49986 if CONTROL else 49996


def case():
    c = Cluster()
    c.create_container("lake")
    c.do("blob", "PUT", "lake/a?comp=block&blockid=QUFB", b"x")
    c.do("blob", "PUT", "lake/a?comp=blocklist", "<BlockList>" + "<Latest>QUFB</Latest>" * BLOCKS + "</BlockList>")
    for i in (1, 3, 5, 7, 0, 2, 4, 6):
        c.do("blob", "PATCH", f"lake/a?action=append&position={BLOCKS + i}", str(i))
    for length in (5, 7):
        c.do("blob", "PATCH", f"lake/a?action=flush&position={BLOCKS + length}&retainUncommittedData=true")
    flush = c.settle("blob", "PATCH", f"lake/a?action=flush&position={BLOCKS + 8}")
    end = c.do("blob", "GET", "lake/a").body[BLOCKS:].decode()
    say(f"Expected the file to end in 01234567. The last flush gets {flush.status} {flush.code}, and it ends in {end}.")
    return end == "01234567"


main(case)
