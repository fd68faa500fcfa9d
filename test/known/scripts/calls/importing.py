"""An import from a second account of the same cluster."""
from stage import *


class Source:
    def __init__(self, cluster):
        cluster.must("account", "create", "old", quiet=True)
        self.cluster, self.who = cluster, dict(account="old", key=cluster.first_key("old"))
        endpoint = cluster.nodes[cluster.storage[0]]["blob"].replace(ACCOUNT, "old")
        os.environ["STRAKE_IMPORT_FROM"] = f"AccountName=old;AccountKey={self.who['key']};BlobEndpoint={endpoint}"

    def do(self, *request):
        return self.cluster.do("blob", *request, **self.who)

    def protect(self, path, seconds, mode):
        until = email.utils.formatdate(time.time() + seconds, usegmt=True)
        self.do("PUT", path + "?comp=immutabilityPolicies", None, {"x-ms-immutability-policy-until-date": until, "x-ms-immutability-policy-mode": mode})

    def run(self, *flags):
        """Returns whether a pass succeeds."""
        return self.cluster.run("import", ACCOUNT, "--prefix", "blob/", *flags)
