"""Runs the README's lines of Python, and reads back what they stored."""

import re
from pathlib import Path

from azure.data.tables import TableServiceClient
from azure.storage.blob import BlobServiceClient
from azure.storage.queue import QueueServiceClient

README = Path(__file__).parents[3] / "README.md"
LOCAL = "UseDevelopmentStorage=true"


def test_the_lines_store_a_blob_a_row_and_a_message(connection_string):
    lines = re.search(r"```python\n(.*?)```", README.read_text(), re.DOTALL).group(1)
    assert len(lines.splitlines()) <= 10 and LOCAL in lines
    exec(lines.replace(LOCAL, connection_string), {})  # The cluster under test has other ports.

    scans = BlobServiceClient.from_connection_string(connection_string).get_container_client("scans")
    parcels = TableServiceClient.from_connection_string(connection_string).get_table_client("parcels")
    dispatch = QueueServiceClient.from_connection_string(connection_string).get_queue_client("dispatch")
    assert scans.download_blob("waybill-17.txt").readall() == b"Three crates of oranges"
    assert parcels.get_entity("leith", "17")["Status"] == "loaded"
    assert dispatch.receive_message().content == "Deliver 17"
    scans.delete_container()
    parcels.delete_table()
    dispatch.delete_queue()


def test_the_connection_string_means_the_default_ports():
    for port, client in enumerate([BlobServiceClient, QueueServiceClient, TableServiceClient], start=10000):
        assert client.from_connection_string(LOCAL).url.rstrip("/") == f"http://127.0.0.1:{port}/devstoreaccount1"
