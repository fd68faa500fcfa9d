"""Runs each of the Go Blob SDK's own tests, unchanged, in a process of its own.

They have Azure's host names built in, so a proxy takes every connection to the cluster.
"""

import json
import os
import re
import select
import socket
import socketserver
import subprocess
import threading
from pathlib import Path
from urllib.parse import urlsplit

import pytest

SOURCE, BINARIES = Path(os.environ["AZBLOB_SOURCE"]), Path(os.environ["AZBLOB_TESTS"])
TEST = re.compile(r"^func \(s \*\w+\) (Test\w+)\(\) \{.*?^\}", re.DOTALL | re.MULTILINE)
NEEDS_AZURE = re.compile(r"TokenCredential|credential\.New|azidentity\.|TestAccount(Premium|Datalake|Immutable)")

# As in the SDK's test-resources.json, by the prefixes of their variables.
ACCOUNTS = {
    "": ["--versioning"],
    "SECONDARY_": [],
    "SOFT_DELETE_": ["--versioning", "--keep-blobs=1d", "--keep-containers=1d", "--permanent-delete"],
}


def cases():
    found = {}
    for binary in sorted(BINARIES.glob("*.test")):
        folder = SOURCE if binary.stem == "azblob" else SOURCE / binary.stem
        for file in sorted(folder.glob("*_test.go")):
            for test in TEST.finditer(file.read_text()):
                marks = [pytest.mark.skip("needs Entra ID or a special kind of account")] if NEEDS_AZURE.search(test[0]) else []
                found[f"{binary.stem}/{test[1]}"] = (binary, folder, test[1]), marks
    return [pytest.param(*values, id=name, marks=marks) for name, (values, marks) in found.items()]


class Tunnel(socketserver.StreamRequestHandler):
    def handle(self):
        if not self.rfile.readline().startswith(b"CONNECT "):
            return
        while self.rfile.readline().strip():
            pass
        with socket.create_connection(("127.0.0.1", urlsplit(os.environ["STRAKE_BLOB"]).port)) as cluster:
            self.wfile.write(b"HTTP/1.1 200 OK\r\n\r\n")
            other = {self.connection: cluster, cluster: self.connection}
            while data := (ready := select.select(list(other), [], [])[0][0]).recv(1 << 16):
                other[ready].sendall(data)


@pytest.fixture(scope="session")
def environment(worker_id):
    """Gives each worker accounts of its own, since some tests change an account's settings."""
    def account(*arguments):
        command = [os.environ["STRAKE_BINARY"], "account", *arguments, "--json", "--dir", os.environ["STRAKE_DIR"]]
        while (ran := subprocess.run(command, capture_output=True, text=True)).returncode != 0:
            assert "keeps changing the accounts" in ran.stderr  # The other workers are making theirs.
        return json.loads(ran.stdout)

    proxy = socketserver.ThreadingTCPServer(("127.0.0.1", 0), Tunnel)
    proxy.daemon_threads = True
    threading.Thread(target=proxy.serve_forever, daemon=True).start()
    variables = {
        "AZURE_RECORD_MODE": "live",
        "PROXY_MANUAL_START": "true",  # Or it fetches Microsoft's recording proxy, which live tests do not use.
        "AZURE_TOKEN_CREDENTIALS": "EnvironmentCredential",  # It must not go looking for this machine's.
        **dict.fromkeys(("HTTP_PROXY", "HTTPS_PROXY"), f"http://127.0.0.1:{proxy.server_address[1]}"),
        "SSL_CERT_FILE": os.environ["SSL_CERT_FILE"],
    }
    for number, (prefix, protection) in enumerate(ACCOUNTS.items()):
        name = f"{worker_id}x{os.getpid()}x{number}"
        account("create", name)
        account("protect", name, *protection)
        variables[prefix + "AZURE_STORAGE_ACCOUNT_NAME"] = name
        variables[prefix + "AZURE_STORAGE_ACCOUNT_KEY"] = account("keys", name)["keys"][0]["value"]
    return variables


@pytest.mark.parametrize(("binary", "folder", "name"), cases())
def test(binary, folder, name, environment):
    command = [binary, "-test.v", "-test.timeout=150s", "-test.run=^Test$", f"-testify.m=^{name}$"]
    ran = subprocess.run(command, cwd=folder, env=environment, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, errors="replace")
    if ran.returncode != 0:
        pytest.fail(ran.stdout[:4000], pytrace=False)
    if not re.search(rf"--- PASS: Test/{name}\b", ran.stdout):
        pytest.skip("it skips itself")
