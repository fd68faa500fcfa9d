# rebound-host: a web page could read and write a `strake up` cluster

## How it showed

By reading; SECURITY.md admitted it. The emulator's key is public, and was accepted from loopback under any `Host`. A page that points its own name at 127.0.0.1 is of the same origin
as the cluster, and can sign whatever it likes. Without that trick, a page can still send a signed POST, or a GET that takes a queue's messages, though it cannot read the answer.

## Cause

A request from loopback was taken to come from a program of the machine's owner. A browser sends those for anybody.

## Fix

For an account that has the emulator's key and is kept to loopback:

- Without TLS, the `Host` must be an address, a name without dots, or a name under `localhost`, `internal`, `test`, `example` or `invalid`, where nobody can register one.
- A POST, or a queue's GET, that the browser marks as `Sec-Fetch-Site: cross-site` must have such a name, or a loopback address, for its `Origin`. Every other write needs a CORS rule.

## Tests

`TestAWebPageCannotUseTheEmulatorsKey`, with the headers that a browser would send. No real browser was tried.

## Cost

The emulator's key no longer works over plain HTTP under a public name that a hosts file points at this machine. Use `--tls --domain`, or an account with a key of its own.

## Tried and failed

Nothing.

## Left

A browser that sends no `Sec-Fetch-Site`, as those from before 2023 may not, can still be made to send a POST or a GET whose answer the page cannot read.
