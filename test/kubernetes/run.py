#!/usr/bin/env python3
"""Follows docs/operations/kubernetes.md with the chart, under load: run.py PATH_TO_STRAKE

It needs Linux, root, iproute2, openssl, and helm, kubectl, etcd, kube-apiserver, kube-controller-manager and
kube-scheduler on PATH. See world.py for what is real. The logs are kept if it fails.
"""
import base64, glob, hashlib, hmac, http.client, json, os, random, secrets, shutil, socket, ssl, subprocess, sys, tempfile, time, urllib.parse

sys.dont_write_bytecode = True
from world import NAMESPACE, World, in_background, until

if "STRAKE_KUBERNETES_WORK" not in os.environ:
    work = tempfile.mkdtemp(prefix="strake-kubernetes-")
    environment = {k: v for k, v in os.environ.items() if not k.lower().endswith("_proxy")}
    code = subprocess.call(["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc", sys.executable, "-u", *sys.argv],
                           env=dict(environment, STRAKE_KUBERNETES_WORK=work, HOME=work))
    print("the logs are in", work) if code else shutil.rmtree(work)
    sys.exit(code)

WORK, STRAKE = os.environ["STRAKE_KUBERNETES_WORK"], os.path.abspath(sys.argv[1])
DEPLOY = os.path.join(os.path.dirname(os.path.abspath(__file__)), "../../deploy")
SERVICE, KEY, MARKER = f"strake.{NAMESPACE}.svc.cluster.local", base64.b64encode(os.urandom(64)).decode(), secrets.token_hex().encode()
DNS_LAG = 8
world, began = World(WORK, STRAKE), time.monotonic()


def step(text):
    print(f"{time.monotonic() - began:4.0f} s  {text}")


def run(*args, **options):
    done = subprocess.run(args, capture_output=True, text=True, **options)
    assert done.returncode == 0, f"{args}: {done.stdout} {done.stderr}"
    return done.stdout


def publish_secrets(verb, *flags):
    run("kubectl", verb, "-f", "-", input=run(STRAKE, "kubernetes", "secrets", "--dir", WORK + "/secrets", "--namespace", NAMESPACE, *flags))


def strake(*args):
    done = world.running("strake-operator")[0].execute("/strake", *args, "--dir", "/data", "--json")
    assert done.returncode == 0 and not done.stderr, f"{args}: {done.stdout[:2000]} {done.stderr}"
    return json.loads(done.stdout)


VALUES = {"apply": {"file": "[[accounts]]\nname = 'depots'\nkeys = ['file:depots.key']\ncontainers = [{name = 'scans'}]\n", "secrets": ["depots"]}}


def helm(*flags):
    with open(WORK + "/values.json", "w") as file:
        json.dump(VALUES, file)
    run("helm", "upgrade", "--install", "strake", DEPLOY + "/helm/strake", "-f", WORK + "/values.json", "--timeout", "5m", *flags)


class Clients:
    """Each writes a blob and reads an earlier one, through the Service, and never sends a request twice."""

    def __init__(self):
        self.trust, self.written, self.failures, self.stopped = ssl.create_default_context(cafile=WORK + "/secrets/ca.pem"), [], [], False
        self.successes = [time.monotonic()]
        expiry = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + 3600))
        terms = dict(sp="rw", ss="b", srt="o", se=expiry, sv="2022-11-02")
        text = "\n".join(["depots", "rw", "b", "o", "", expiry, "", "", terms["sv"], "", ""])
        self.signature = urllib.parse.urlencode(dict(terms, sig=base64.b64encode(hmac.digest(base64.b64decode(KEY), text.encode(), hashlib.sha256))))
        for _ in range(3):
            in_background(self.work)

    def call(self, method, name, body=None):
        address, connection = random.choice(world.ready_addresses), http.client.HTTPConnection(SERVICE)
        try:
            connection.sock = self.trust.wrap_socket(socket.create_connection((address, 10000), timeout=15), server_hostname=SERVICE)
            connection.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            connection.request(method, f"/depots/scans/{name}?{self.signature}", body, {"x-ms-blob-type": "BlockBlob"} if body else {})
            response = connection.getresponse()
            answer = response.read()
            if response.status < 300:
                return answer
            self.failures.append(f"{method} at {address}: {response.status} {answer[:300]}")
        except (OSError, http.client.HTTPException) as error:
            self.failures.append(f"{method} at {address}: {error!r}")
        finally:
            connection.close()

    def read(self, name):
        assert self.call("GET", name) in (None, (MARKER + name.encode()) * 200), f"{name} has changed"

    def work(self):
        while not self.stopped:
            name = secrets.token_hex(8)
            if self.call("PUT", name, (MARKER + name.encode()) * 200) is not None:
                self.written.append(name)
                self.successes.append(time.monotonic())
                self.read(random.choice(self.written))
            time.sleep(0.15)

    def check(self, may_fail=False, longest_gap=10):
        time.sleep(1)
        times, failures = sorted(self.successes) + [time.monotonic()], self.failures
        gap, self.successes, self.failures = max(b - a for a, b in zip(times, times[1:])), times[-1:], []
        step(f"  {len(times) - 2} writes, at most {gap:.1f} s apart, and {len(failures)} failed requests")
        assert gap < longest_gap and (may_fail or not failures), failures[:5]


step("installing")
run("helm", "template", "strake", DEPLOY + "/helm/strake", "--set", "monitoring.podMonitor=true", "--set-file", f"monitoring.alerts={DEPLOY}/alerts.yml")
publish_secrets("create", "--new")
run("kubectl", "create", "secret", "generic", "depots", "--from-literal=depots.key=" + KEY)
helm("--wait", "--wait-for-jobs")
strake("status", "--wait", "2m")
clients = Clients()

step(f"changing the configuration, and evicting each storage pod, while DNS lags by {DNS_LAG} s")
world.dns_lag, old = DNS_LAG, world.running("strake-coordinator")
VALUES["coordinators"] = {"resources": {"requests": {"cpu": "2"}}}
helm("--wait", "--wait-for-jobs")
run("kubectl", "rollout", "status", "statefulset/strake-coordinator")
assert all(pod.deleted.is_set() for pod in old)
clients.check()
for pod in world.running("strake-r"):
    eviction = {"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": pod.name}}
    until("eviction", lambda: world.api("POST", f"pods/{pod.name}/eviction", eviction)["code"] < 300)
until("end of the evictions", lambda: pod.deleted.is_set() and len(world.ready_addresses) == 5 and pod.address not in world.ready_addresses)
strake("status", "--wait", "2m")
clients.check()
world.dns_lag = 0

step("renewing the certificates and replacing the master key")
first, pod = strake("encryption", "status")["master_key"], world.running("strake-r")[0]
with open(WORK + "/secrets/master.key", "r+") as file:
    former = file.read()
    file.seek(0), file.write(base64.b64encode(os.urandom(32)).decode() + "\n" + former)
publish_secrets("replace")
until("renewal", lambda: all("using a renewed certificate" in open(pod.log).read() for pod in world.running("strake-r") + world.running("strake-coordinator")))
assert strake("encryption", "rotate")["master_key"] != first
clients.check()

step("adding a pod to a rack, and removing it again")
VALUES["racks"] = [{"name": f"r{i}", "replicas": 1 + (i == 1)} for i in range(1, 6)]
helm("--wait", "--wait-for-jobs")
assert any(node["id"] == "strake-r1-1" and node["rack"] == "r1" for node in strake("status", "--wait", "2m")["nodes"])
clients.check()
strake("node", "drain", "strake-r1-1")
strake("node", "remove", "strake-r1-1")
del VALUES["racks"]
helm("--wait", "--wait-for-jobs")
assert len(strake("status", "--wait", "2m")["nodes"]) == 10
clients.check(may_fail=True)  # The node stops before the Service has let go of it.

step("killing an owner while DNS is silent")
owner = world.running(strake("locate", "blob", "scans", "0", "--account", "depots")["owner"])[0]
world.dns_answers = False
owner.process.kill()
time.sleep(8)
world.dns_answers = True
clients.check(may_fail=True, longest_gap=3)
strake("status", "--wait", "2m")
assert [pod.name for pod in world.running("strake-") if pod.restarts] == [owner.name]

step("reading everything back, and searching the volumes")
clients.stopped = True
time.sleep(1)
clients.failures.clear()
for name in clients.written:
    clients.read(name)
assert not clients.failures, clients.failures[:5]
strake("verify")
for path in filter(os.path.isfile, glob.glob(WORK + "/volumes/data-*/**", recursive=True)):
    with open(path, "rb") as file:
        content = file.read()
    assert not any(secret in content for secret in (MARKER, KEY.encode(), base64.b64decode(KEY), former.strip().encode(), b"PRIVATE KEY")), path

step("emptying every node's volume, and installing again")
run("helm", "uninstall", "strake", "--wait")
until("end of the pods", lambda: not world.api("GET", "pods")["items"])
for path in glob.glob(WORK + "/volumes/data-*/*"):
    shutil.rmtree(path) if os.path.isdir(path) else os.remove(path)
helm()
job = until("end of the job", lambda: [pod for pod in world.running("strake-set-up") if pod.phase in ("Failed", "Succeeded")])[0]
assert job.phase == "Failed" and "has been founded already" in open(job.log).read() and not world.ready_addresses
step("passed")
os._exit(0)
