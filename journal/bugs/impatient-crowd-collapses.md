# impatient-crowd-collapses: clients that give up and dial again leave no time to serve them

It is open, and [the new admission](../the-door.md#clients-that-give-up) can make it worse than it was in 0.9.0.

## How it showed

We found it while measuring that change. With all nodes on one core, 9,000 clients whose attempts lasted 1 s got 920 requests a second through one front-end, against 2,309 with the shedder. With attempts of 600 ms they got 14. These are single runs.

## Cause

A client whose timeout is shorter than the backlog gives up, and dials again. Accepting takes no turns, so the new connections take the whole core before any queue. The requests that they bring are then given up too.

## What was tried

A shorter wait, once requests are served in vain, does not end it. With attempts of 600 ms, counting the wait from a request's arrival (47e02057) gave 97 a second, and holding the early refusals for their turns (f62614c0) gave 585. A fix would have to make accepting take turns too.

## Test

`TestClientsThatGiveUpAndDialAgainLeaveTimeToServeThem`, in `internal/admission`, is expected to fail. It runs the real controller in virtual time, with a model of the clients and of a processor on which a connection costs as much as a request.
No request is completed. The same crowd must get half of the processor's capacity if it is patient, or if connections cost nothing. The model's accepting has to change with a fix.

Patient crowds may have lost something too. With 11,000 to 15,000 clients, a front-end of 1 GiB served 17 to 26% less than with the shedder, in single runs on a busy machine.
