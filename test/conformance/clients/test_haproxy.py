"""All four APIs through one port of a real HAProxy, configured by deploy/haproxy.cfg."""

import json
import os
import re
import signal
import socket
import subprocess
import time
from pathlib import Path
from urllib.parse import urlsplit

import pytest
from azure.data.tables import TableServiceClient
from azure.storage.blob import BlobServiceClient
from azure.storage.filedatalake import DataLakeServiceClient
from azure.storage.queue import QueueServiceClient

CLUSTER = json.loads(Path(os.environ["STRAKE_DIR"], "cluster.json").read_text())
FRONTENDS = [node for node in CLUSTER["nodes"] if "blob" in node]
TEMPLATE = (Path(__file__).parents[3] / "deploy/haproxy.cfg").read_text()


def wait_for(condition):
    deadline = time.monotonic() + 60
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.1)


def listening(port):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


@pytest.fixture
def balancer(tmp_path):
    """Yields a connection string that leads through HAProxy, and the path of its log."""
    with socket.create_server(("127.0.0.1", 0)) as free:
        port = free.getsockname()[1]
    config = re.sub(r"(?m)^ +server .*\n", "", TEMPLATE)
    config = config.replace(":443", f"127.0.0.1:{port}").replace("/etc/haproxy/strake-ca.pem", CLUSTER["ca_file"])
    for node in FRONTENDS:
        config += f"    server {node['id']} {urlsplit(node['blob']).netloc} port {urlsplit(node['admin']).port}\n"
    (tmp_path / "haproxy.cfg").write_text(config)
    with open(tmp_path / "log", "w") as log, subprocess.Popen(["haproxy", "-f", tmp_path / "haproxy.cfg"], stderr=log) as haproxy:
        try:
            wait_for(lambda: listening(port))
            yield re.sub(r":\d+$", f":{port}", CLUSTER["domain_connection_string"]), tmp_path / "log"
        finally:
            haproxy.terminate()


def use_every_service(connection, name):
    """Makes new clients, whose connections the balancer spreads."""
    container = BlobServiceClient.from_connection_string(connection).create_container(name)
    container.upload_blob("scans/17", b"waybill")
    files = DataLakeServiceClient.from_connection_string(connection).get_file_system_client(name)
    files.get_directory_client("scans").rename_directory(f"{name}/filed")
    assert container.download_blob("filed/17").readall() == b"waybill"

    table = TableServiceClient.from_connection_string(connection).create_table(name)
    table.create_entity({"PartitionKey": "leith", "RowKey": "17"})
    assert len(list(table.list_entities())) == 1

    queue = QueueServiceClient.from_connection_string(connection).create_queue(name)
    queue.send_message("Deliver 17")
    assert queue.receive_message().content == "Deliver 17"


def test_every_service_on_one_port_while_a_frontend_stalls(balancer, name):
    connection, log = balancer
    for i in range(len(FRONTENDS)):
        use_every_service(connection, f"{name}a{i}")
    assert "is DOWN" not in log.read_text()

    stalled = FRONTENDS[0]
    pid = int(Path(stalled["pid_file"]).read_text())
    os.kill(pid, signal.SIGSTOP)
    try:
        wait_for(lambda: f"{stalled['id']} is DOWN" in log.read_text())
        for i in range(len(FRONTENDS)):
            use_every_service(connection, f"{name}b{i}")
    finally:
        os.kill(pid, signal.SIGCONT)
    wait_for(lambda: f"{stalled['id']} is UP" in log.read_text())
