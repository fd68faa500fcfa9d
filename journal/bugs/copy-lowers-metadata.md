# copy-lowers-metadata: a copy from outside changed the names of metadata

## How it showed

A copy from a listed host turned `WaybillNumber` into `waybillnumber`, and the manual said so. Azure's reference says that names keep the case with which they were created.
A script showed it on real processes at 82e5cbd1. A copy within the cluster kept the name.

## Cause

Package `net/http` rewrites the name of each header, and has no switch for that. The copy then lowered what it got.

`strake import` does not have this fault. It takes all metadata from listings, where names are XML elements.

## Fix

| option | why not |
| --- | --- |
| List the source with `include=metadata`. | A signature for one blob cannot list, and the source may be any web server. |
| Use fasthttp's client, which can keep names. | It takes no context, and the copy's limits on stalls and on a client that has left rest on one. |
| Write the request and parse the answer on a connection of our own. | That needs a pool of connections too, and a copy in blocks makes thousands of requests. |

So `net/http` stays. Each connection is tapped above TLS, the start of each answer is recorded, and the names that the package has parsed get back their first spelling in that recording. It decides nothing but case.
The package makes TLS through a proxy by itself, where no tap can go. So the dialer now asks for that tunnel, from an HTTP, HTTPS or SOCKS proxy.

## Tests

`TestMetadataFromOutsideKeepsTheCaseOfItsNames` fetches by HTTP, by HTTPS and through two kinds of proxy, on connections that are used again. SOCKS is not tested. `TestAnOutsideHostsCertificateIsChecked` guards the new dialer.

## Cost

About 190 lines, and a copy of each answer's headers.

## Attempts to break it

**Held,** in independent runs on real processes. All of 600 copies, twelve at a time, kept their names. The source sent a `100 Continue` first, bare line feeds, 20 KB of headers, one byte at a time, no body, or a body that looked like headers.
Copies by HTTPS kept them through an HTTP proxy and through a SOCKS proxy, each with a password. A wrong certificate, a proxy's 407 and a silent proxy each gave 503 within 7 s, and left no blob.
The tunnel has to be our own: `net/http` offers no hook above the TLS that it makes through a proxy, and `x/net/proxy` speaks only SOCKS.
