# rebound-host: a web page could read and write a `strake up` cluster

## How it showed

By reading; SECURITY.md admitted it. The emulator's key is public, and was accepted from loopback under any `Host`. A page that points its own name at 127.0.0.1 is of the same origin
as the cluster, and can sign whatever it likes. Without that trick, a page can still send a signed POST, or a GET that takes a queue's messages, though it cannot read the answer.

## Cause

A request from loopback was taken to come from a program of the machine's owner. A browser sends those for anybody.

## Fix

For an account that has the emulator's key and is kept to loopback:

- Without TLS, the `Host` must be an address, a name without dots, or a name under `localhost`, `internal`, `test`, `example` or `invalid`, where nobody can register one.
- A POST, or a queue's GET, that the browser marks as `Sec-Fetch-Site: cross-site`, or does not mark at all, must have such a name, or a loopback address, for its `Origin`. Every other write needs a CORS rule.

## Tests

`TestAWebPageCannotUseTheEmulatorsKey` and `TestABrowserThatDoesNotNameItsSiteCannotUseTheEmulatorsKey`, with the headers that a browser would send.

## Cost

The emulator's key no longer works over plain HTTP under a public name that a hosts file points at this machine. Use `--tls --domain`, or an account with a key of its own.
A program that calls itself `Mozilla/`, as PowerShell does, must send `x-ms-version` with a signature's POST or queue GET.

## Tried and failed

Nothing.

## Attempts to break it

It broke in a real Chromium, which sends no `Sec-Fetch-Site` to `[::ffff:127.0.0.1]`: a page of another site put a message in one queue, and took one from another. Old browsers send it nowhere.
Now a request without that header counts as from another site if its `User-Agent` is a browser's and it has neither `Authorization` nor `x-ms-version`, which no page can add unasked.
The same page then changed nothing, by that address, by `127.0.0.1` or by `0.0.0.0`.
