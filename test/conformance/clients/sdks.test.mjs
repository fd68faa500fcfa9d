// What a program written with the JavaScript SDKs does most.

import assert from "node:assert/strict";
import { randomBytes, randomUUID } from "node:crypto";
import { test } from "node:test";

import { AzureNamedKeyCredential, AzureSASCredential, TableClient, generateTableSas, odata } from "@azure/data-tables";
import { BlobSASPermissions, BlobServiceClient } from "@azure/storage-blob";
import { QueueServiceClient } from "@azure/storage-queue";

const { STRAKE_ACCOUNT, STRAKE_KEY, STRAKE_TABLE, STRAKE_CONNECTION_STRING } = process.env;
const plainHTTP = { allowInsecureConnection: true };
const inAnHour = new Date(Date.now() + 3600_000);

const newName = () => "n" + randomBytes(12).toString("hex");

async function collect(iterator) {
  const all = [];
  for await (const item of iterator) all.push(item);
  return all;
}

async function newTable(t) {
  const table = TableClient.fromConnectionString(STRAKE_CONNECTION_STRING, newName(), plainHTTP);
  await table.createTable();
  t.after(() => table.deleteTable());
  return table;
}

async function newContainer(t) {
  const { containerClient } = await BlobServiceClient.fromConnectionString(STRAKE_CONNECTION_STRING).createContainer(newName());
  t.after(() => containerClient.delete());
  return containerClient;
}

test("every property type comes back as it went", async (t) => {
  const table = await newTable(t);
  const entity = {
    partitionKey: "it's 100%", rowKey: "😀 & (more)", text: 'a "quote"\n\ud800', binary: Buffer.from([0, 255]), flag: false,
    small: -7, ratio: 0.1, large: 2n ** 63n - 1n, when: new Date(1234567890123), id: { type: "Guid", value: randomUUID() },
  };
  const created = await table.createEntity(entity);
  const { etag, timestamp, "odata.metadata": _, ...stored } = await table.getEntity(entity.partitionKey, entity.rowKey);
  assert.deepEqual(stored, entity);
  assert.equal(etag, created.etag);
  assert.equal(etag, `W/"datetime'${encodeURIComponent(timestamp)}'"`);
});

test("an entity that was read can be merged back once", async (t) => {
  const table = await newTable(t);
  await table.createEntity({ partitionKey: "", rowKey: "", n: 0 });
  const read = await table.getEntity("", "");
  await table.updateEntity({ ...read, n: 1 }, "Merge", { etag: read.etag });
  await assert.rejects(table.updateEntity({ ...read, n: 2 }, "Merge", { etag: read.etag }), { statusCode: 412 });
  assert.equal((await table.getEntity("", "")).n, 1);
});

test("a transaction applies whole or not at all", async (t) => {
  const table = await newTable(t);
  const row = (rowKey) => ({ partitionKey: "p%25", rowKey });
  const done = await table.submitTransaction([["create", row("a")], ["upsert", row("b %41")]]);
  assert.deepEqual(done.subResponses.map((r) => r.status), [204, 204]);
  assert.ok(done.getResponseForEntity("a").etag);
  await assert.rejects(table.submitTransaction([["delete", row("b %41")], ["create", row("a")]]), {
    code: "EntityAlreadyExists", statusCode: 409, message: /^1:/,
  });
  assert.deepEqual((await collect(table.listEntities())).map((e) => e.rowKey), ["a", "b %41"]);
});

test("pages follow the order of UTF-16", async (t) => {
  const table = await newTable(t);
  const keys = ["", "O'Brien", "é", "😀", "Ａ"];
  for (const key of keys) await table.createEntity({ partitionKey: key, rowKey: key, n: 1 });
  const pages = await collect(table.listEntities({ queryOptions: { filter: odata`n eq ${1}` } }).byPage({ maxPageSize: 2 }));
  assert.deepEqual(pages.map((page) => page.map((e) => e.rowKey)), [keys.slice(0, 2), keys.slice(2, 4), keys.slice(4)]);
});

test("a table's signature allows only what it names", async (t) => {
  const table = await newTable(t);
  await table.createEntity({ partitionKey: "p", rowKey: "r" });
  const key = new AzureNamedKeyCredential(STRAKE_ACCOUNT, STRAKE_KEY);
  const token = generateTableSas(table.tableName, key, { permissions: { query: true }, expiresOn: inAnHour });
  const reader = new TableClient(STRAKE_TABLE, table.tableName, new AzureSASCredential(token), plainHTTP);
  await reader.getEntity("p", "r");
  await assert.rejects(reader.deleteEntity("p", "r"), { statusCode: 403 });
});

test("a message is hidden once received, and gone once deleted", async (t) => {
  const queue = QueueServiceClient.fromConnectionString(STRAKE_CONNECTION_STRING).getQueueClient(newName());
  await queue.create();
  t.after(() => queue.delete());
  await queue.sendMessage("<hello> & 😀");
  const [message] = (await queue.receiveMessages()).receivedMessageItems;
  assert.equal(message.messageText, "<hello> & 😀");
  assert.deepEqual((await queue.peekMessages()).peekedMessageItems, []);
  await queue.deleteMessage(message.messageId, message.popReceipt);
  assert.equal((await queue.getProperties()).approximateMessagesCount, 0);
});

test("a blob goes up in blocks and comes down in ranges", async (t) => {
  const blob = (await newContainer(t)).getBlockBlobClient("folder/ünïcode name");
  const data = randomBytes(5_000_000);
  await blob.uploadData(data, { maxSingleShotSize: 1 << 20, blockSize: 1 << 20 });
  assert.ok(data.equals(await blob.downloadToBuffer(0, undefined, { blockSize: 700_000 })));
  const signed = await blob.generateSasUrl({ permissions: BlobSASPermissions.parse("r"), expiresOn: inAnHour });
  assert.ok(data.equals(Buffer.from(await (await fetch(signed)).arrayBuffer())));
});

test("blobs are listed by folder", async (t) => {
  const container = await newContainer(t);
  for (const path of ["a/1", "a/2", "b", "c/d/e"]) await container.uploadBlockBlob(path, "x", 1);
  const items = await collect(container.listBlobsByHierarchy("/"));
  assert.deepEqual(items.map((item) => item.name).sort(), ["a/", "b", "c/"]);
});

test("a blob is deleted, alone or in a batch, and one that is missing says so", async (t) => {
  const container = await newContainer(t);
  const [alone, batched] = ["alone", "batched"].map((name) => container.getBlockBlobClient(name));
  for (const blob of [alone, batched]) await blob.upload("x", 1);
  await alone.delete();
  assert.equal((await alone.deleteIfExists()).succeeded, false);
  const { subResponses } = await container.getBlobBatchClient().deleteBlobs([batched, alone]);
  assert.deepEqual(subResponses.map((part) => [part.status, part.errorCode]), [[202, undefined], [404, "BlobNotFound"]]);
  assert.deepEqual(await collect(container.listBlobsFlat()), []);
});
