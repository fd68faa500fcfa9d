# nginx-weakens-etag: the supplied configuration changed ETags under a stock nginx

## How it showed

An independent check of users' reports included `deploy/nginx.conf` in Debian's `http` block, which has `gzip on`. A blob of the type `text/html` came with a weak ETag and no length, and a write under that ETag got 412.

## Cause

The file inherited whatever the enclosing block set, and its test enclosed it in an empty one.

## Fix

The file turns off compression, character sets, server-side includes, caching and error pages.

## Tests

`TestClientsWorkThroughTheProxies`, which `make test-proxies` runs, now turns the first three on in the enclosing block.
