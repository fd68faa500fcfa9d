"""A file that is renamed onto another gets that one's creation time, and not a new one. In the control the name is free."""
from stage import *


def case():
    c = Cluster()
    c.create_container("lake")

    def created(path):
        return email.utils.parsedate_to_datetime(c.do("blob", "HEAD", path).headers["x-ms-creation-time"])

    if not CONTROL:
        c.do("blob", "PUT", "lake/report?resource=file")
    time.sleep(3)
    c.do("blob", "PUT", "lake/draft?resource=file")
    before = created("lake/draft")
    need(c.rename("lake/draft", "lake/report").status == 201, "the rename fails")
    after = created("lake/report")
    say(f"Expected a creation time of {before} or later, and got {after}.")
    return after >= before


main(case)
