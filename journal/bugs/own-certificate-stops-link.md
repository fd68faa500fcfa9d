# own-certificate-stops-link: a site that showed an operator's certificate could not be replicated to

## How it showed

It was found while a firm's certificates were crossed with a second site. `strake site link` succeeded, and nothing was replicated.

## Cause

A link trusted only the other cluster's `ca.pem`. With `--https-cert` its front-ends show a certificate from elsewhere.

## Fix

If that certificate does not lead to `ca.pem`, the link names no authority, and the machines' own roots are used. 0.8.0 reads an empty authority so too.
To trust both at once was rejected, since any public authority could then pose as a cluster that has only its own.

## Tests

`TestASiteWithACertificateFromElsewhereIsTrustedByTheMachinesRoots`, in `internal/admin`.
