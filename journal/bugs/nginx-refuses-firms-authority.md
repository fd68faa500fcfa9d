# nginx-refuses-firms-authority: the file for nginx did not say what a firm's authority needs

## How it showed

A cluster was made with a firm's intermediate authority. Through nginx with the supplied file, every request got 502.

An independent test of the proxies showed it.

## Cause

The file checks for the name `localhost`, which a firm's authority may be barred from, and so the certificates lack it. It also trusts `ca.pem`, which then has no root.

## Fix

The file and the manual say what to trust and what to name. The front-ends share a name if `strake init` is given `--domain`. Making a common name up was rejected, since the firm's authority may be barred from that too.

## Tests

No Go test covers a comment. The advice was tried once with nginx and such a cluster.

## Cost

An operator who uses nginx with `--ca-cert` must choose a domain.
