"""`az storage`, as a person would type it."""

import json
import os
import random
import shlex
import subprocess

import pytest


@pytest.fixture
def az(connection_string, tmp_path):
    variables = {
        "AZURE_STORAGE_CONNECTION_STRING": connection_string,
        "AZURE_CONFIG_DIR": str(tmp_path / "config"),
        "AZURE_CORE_COLLECT_TELEMETRY": "false",
    }

    def run(line):
        command = [os.environ["AZ"], "storage", *shlex.split(line), "--output", "json"]
        output = subprocess.check_output(command, env={**os.environ, **variables}, cwd=tmp_path)
        return json.loads(output or "null")

    return run


def test_tables(az, name):
    assert az(f"table create -n {name}")["created"]
    assert az(f"table exists -n {name}")["exists"]
    az(f"entity insert -t {name} -e PartitionKey=p RowKey=1 weight=12 weight@odata.type=Edm.Int32")
    az(f"entity insert -t {name} -e PartitionKey=p RowKey=2 weight=3 weight@odata.type=Edm.Int32")
    az(f"entity merge -t {name} -e PartitionKey=p RowKey=1 port=Hull")
    assert [(e["RowKey"], e["port"]) for e in az(f"entity query -t {name} --filter 'weight gt 5'")["items"]] == [("1", "Hull")]
    az(f"table policy create -t {name} -n readers --permissions r --expiry 2099-01-01T00:00Z")
    assert list(az(f"table policy list -t {name}")) == ["readers"]
    assert az(f"table delete -n {name}")["deleted"]
    assert name not in [table["name"] for table in az("table list")]


def test_queues(az, name):
    assert az(f"queue create -n {name}")["created"]
    az(f"message put -q {name} --content hello")
    [message] = az(f"message get -q {name}")
    assert message["content"] == "hello"
    az(f"message delete -q {name} --id {message['id']} --pop-receipt={message['popReceipt']}")
    assert az(f"message peek -q {name}") == []
    assert az(f"queue delete -n {name}")["deleted"]


def test_blobs(az, name, tmp_path):
    data = random.randbytes(3 << 20)
    (tmp_path / "up").write_bytes(data)
    assert az(f"container create -n {name}")["created"]
    az(f"blob upload -c {name} -n docs/scan.pdf -f up --no-progress")
    az(f"blob copy start -c {name} -b copy.pdf --source-uri {os.environ['STRAKE_BLOB']}/{name}/docs/scan.pdf")
    assert [blob["name"] for blob in az(f"blob list -c {name}")] == ["copy.pdf", "docs/scan.pdf"]
    az(f"blob download -c {name} -n copy.pdf -f down --no-progress")
    assert (tmp_path / "down").read_bytes() == data
    assert az(f"container delete -n {name}")["deleted"]
