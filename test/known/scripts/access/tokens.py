"""What the scripts about signing in add to the stage of the calls."""
import os, pathlib, sys

sys.path.append(os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "calls"))
from stage import *

READER = "Storage Blob Data Reader"


class Issuer:
    """The mock issuer corp. Clusters get its key from a file, so nothing is fetched."""
    URL = "http://127.0.0.1:9/corp"

    def __init__(self, *clusters):
        import jwt
        from cryptography.hazmat.primitives.asymmetric import rsa
        self.key, self.file = rsa.generate_private_key(65537, 2048), FOLDER + "/keys.json"
        public = json.loads(jwt.algorithms.RSAAlgorithm.to_jwk(self.key.public_key()))
        pathlib.Path(self.file).write_text(json.dumps({"keys": [{**public, "kid": "first"}]}))
        for c in clusters:
            c.must("issuer", "add", "corp", "--url", self.URL, "--jwks-file", self.file, quiet=True)

    def bearer(self, subject, groups):
        """Returns the options of a request with a new token, which is a second later than the last."""
        import jwt
        time.sleep(1.1)
        claims = dict(iss=self.URL, aud="https://storage.azure.com", sub=subject, groups=groups, iat=int(time.time()), exp=int(time.time()) + 3600)
        return dict(headers={"Authorization": "Bearer " + jwt.encode(claims, self.key, "RS256", {"kid": "first"})}, signed=False)


def delegate(c, bearer, **options):
    """Takes a user delegation key for six days, and returns a signed path of scans/a."""
    from azure.storage.blob import UserDelegationKey, generate_blob_sas
    at = lambda seconds: time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + seconds))
    period = f"<KeyInfo><Start>{at(-600)}</Start><Expiry>{at(6 * 86400)}</Expiry></KeyInfo>"
    answer, key = c.do("blob", "POST", "?restype=service&comp=userdelegationkey", period, **bearer, **options), UserDelegationKey()
    for name, value in re.findall(r"<(\w+)>([^<]+)<", answer.body.decode()):
        setattr(key, name.lower().replace("signed", "signed_"), value)
    return "scans/a?" + generate_blob_sas(ACCOUNT, "scans", "a", user_delegation_key=key, permission="r", expiry=at(86400))


def reads(c, path, service="blob", **options):
    """Returns each front-end's status for a request that has no key."""
    return [c.settle(service, "GET", path, via=node, **{"signed": False, **options}).status for node in c.storage]
