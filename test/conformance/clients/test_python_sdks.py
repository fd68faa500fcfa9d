"""What a program written with the Python SDKs does most."""

import os
import random
import uuid
from datetime import datetime, timedelta, timezone

import pytest
from azure.core import MatchConditions
from azure.core.credentials import AzureNamedKeyCredential, AzureSasCredential
from azure.core.exceptions import HttpResponseError, ResourceExistsError, ResourceModifiedError, ResourceNotFoundError
from azure.data.tables import EdmType, EntityProperty, TableAccessPolicy, TableClient, TableTransactionError, generate_table_sas
from azure.storage.blob import ContainerClient
from azure.storage.queue import QueueClient


@pytest.fixture
def table(connection_string, name):
    client = TableClient.from_connection_string(connection_string, name)
    client.create_table()
    yield client
    client.delete_table()


@pytest.fixture
def queue(connection_string, name):
    client = QueueClient.from_connection_string(connection_string, name)
    client.create_queue()
    yield client
    client.delete_queue()


@pytest.fixture
def container(connection_string, name):
    client = ContainerClient.from_connection_string(connection_string, name, max_single_put_size=1 << 20, max_block_size=1 << 20)
    client.create_container()
    yield client
    client.delete_container()


def test_every_property_type_comes_back_as_it_went(table):
    entity = {
        "PartitionKey": "it's 100%", "RowKey": "😀 & (more)",
        "text": 'a "quote"\n😀', "binary": bytes(range(256)), "flag": True, "small": -7, "whole": 5.0,
        "large": EntityProperty(2**63 - 1, EdmType.INT64), "id": uuid.uuid4(), "endless": float("inf"),
        "when": datetime(1601, 1, 1, 1, 2, 3, 456789, timezone.utc),
    }
    table.create_entity(entity)
    stored = table.get_entity(entity["PartitionKey"], entity["RowKey"])
    assert stored == entity and isinstance(stored["whole"], float)


def test_an_old_etag_loses(table):
    entity = {"PartitionKey": "p", "RowKey": "r", "n": 0}
    unchanged = {"etag": table.create_entity(entity)["etag"], "match_condition": MatchConditions.IfNotModified}
    table.update_entity({**entity, "n": 1}, **unchanged)
    with pytest.raises(ResourceModifiedError):
        table.update_entity({**entity, "n": 2}, **unchanged)
    assert table.get_entity("p", "r")["n"] == 1


def test_a_failed_transaction_names_its_culprit_and_changes_nothing(table):
    table.create_entity({"PartitionKey": "p", "RowKey": "2"})
    with pytest.raises(TableTransactionError) as failure:
        table.submit_transaction([("create", {"PartitionKey": "p", "RowKey": str(i)}) for i in range(4)])
    assert (failure.value.index, failure.value.error_code) == (2, "EntityAlreadyExists")
    assert [e["RowKey"] for e in table.list_entities()] == ["2"]


def test_a_filtered_query_in_pages(table):
    for partition in "abc":
        table.submit_transaction([("create", {"PartitionKey": partition, "RowKey": f"{i:02}", "n": i}) for i in range(30)])
    found = table.query_entities("PartitionKey ne 'b' and RowKey ge '20' and n lt 25", select=["n"], results_per_page=4)
    assert [[e["n"] for e in page] for page in found.by_page()] == [[20, 21, 22, 23], [24, 20, 21, 22], [23, 24]]


def signed(table, **terms):
    """A client for the same table that has only a shared access signature."""
    key = AzureNamedKeyCredential(os.environ["STRAKE_ACCOUNT"], os.environ["STRAKE_KEY"])
    token = generate_table_sas(key, table.table_name, **terms)
    return TableClient(os.environ["STRAKE_TABLE"], table.table_name, credential=AzureSasCredential(token))


def in_an_hour():
    return datetime.now(timezone.utc) + timedelta(hours=1)


def test_a_stored_policy_can_be_revoked(table):
    table.set_table_access_policy({"readers": TableAccessPolicy(permission="r", expiry=in_an_hour())})
    reader = signed(table, policy_id="readers")
    assert list(reader.list_entities()) == []
    table.set_table_access_policy({})
    with pytest.raises(HttpResponseError) as failure:
        list(reader.list_entities())
    assert failure.value.status_code == 403


def test_a_signature_for_a_range_of_keys(table):
    for partition in "abc":
        table.create_entity({"PartitionKey": partition, "RowKey": "r"})
    tenant = signed(table, permission="ra", expiry=in_an_hour(), start_pk="b", end_pk="b")
    assert [e["PartitionKey"] for e in tenant.list_entities()] == ["b"]
    with pytest.raises(HttpResponseError) as failure:
        tenant.create_entity({"PartitionKey": "c", "RowKey": "new"})
    assert failure.value.status_code == 403


def test_a_message_is_hidden_until_it_is_released(queue):
    queue.send_message("<first> & 😀")
    message = queue.receive_message(visibility_timeout=60)
    assert message.content == "<first> & 😀" and queue.receive_message() is None
    queue.update_message(message, content="second", visibility_timeout=0)
    again = queue.receive_message()
    assert (again.content, again.dequeue_count) == ("second", 2)
    queue.delete_message(again)
    assert queue.get_queue_properties().approximate_message_count == 0


def test_a_blob_in_blocks(container):
    data = random.randbytes(5_000_000)
    blob = container.upload_blob("folder/ünïcode name", data, metadata={"Owner": "me"}, max_concurrency=4)
    assert blob.download_blob().readall() == data
    assert blob.download_blob(offset=1_000_000, length=100_000).readall() == data[1_000_000:1_100_000]
    assert blob.get_blob_properties().metadata == {"Owner": "me"}
    with pytest.raises(ResourceExistsError):
        blob.upload_blob(b"other")
    blob.delete_blob()
    with pytest.raises(ResourceNotFoundError):
        blob.download_blob()


def test_listing_by_folder(container):
    for path in ["a/1", "a/2", "b", "c/d/e"]:
        container.upload_blob(path, b"x")
    assert sorted(item.name for item in container.walk_blobs(results_per_page=2)) == ["a/", "b", "c/"]
