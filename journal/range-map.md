# The range map in pieces

**Decision.** The map travels in pieces of 128 KiB, on the same request that waits for changes. Load splits a range only at keys of up to 1 KiB.

## The problem

Anonymous listings that began at names of 30 KB were sampled like any other keys, and the balancer split at them. Once the map passed the 32 MiB of one
frame, no router that lacked it could get it, and a restarted cluster served nothing for 246 s. The same flood now leaves 65 ranges after 45 s, and the cluster serves
again as soon as the reproduction next looks, 15 s after a restart. Ranges are still made where a caller puts real load, and merge when it has gone.

An owner cuts its samples short, so the bound holds for heartbeats too. The price is that names which share their first 1 KiB cannot be parted for load, though they can for size.

## The design

A router has one loop. It says which version it has, and a key from which it lacks routes. The answer has the changes since that version, and then a piece as of the new one.
So every route that has arrived is true of the router's version, and the manager keeps no state for a router. If it does not know the version, the router marks all of its routes as
unconfirmed and fetches them again, using them meanwhile: owners check every claim, so an old route costs only time.

We thought of fetching routes on demand and keeping them by their epochs. That needs no version, but a forced recovery can bring back an older range, which would then never
win; and the first request to each range would wait for the manager.

`strake status` still takes the whole map in one frame, which holds some 100,000 ranges of ordinary keys.

## The tests can fail

Each fix was taken out by hand. Without short samples `TestLongKeysGiveShortSamples` fails, and without pieces `TestARouterServesBeforeItHasAllOfAMapThatFitsNoFrame` does. Nothing noticed
when the end of a sampled scan was left long, so the first test now checks that too.
