# sweep-wakes-in-vain: a request could sleep through its deadline

## How it showed

It was found by reading 87f15e01, and was in no release. With several loops, a request that waited for a silent owner, or for its turn in a window, could go on waiting with no timer at all.
It then watched neither its deadline nor its client, and cast no doubt on its owner. Only an answer, a turn or a change of route ended the wait. No answer would have been wrong.

We sent about 400,000 reads from coroutines to an owner that never answered, in real time, on eight cores of a machine whose load was about 90. A counter saw the bad wake 22 times, with readings that were up to 12 ms old.
In 106,620 such reads before the fix none stayed stuck. Nearly all of them waited for turns, which later came and woke them again.

## Cause

A window's sweep wakes a request once, when its first 50 ms are over. The request then compared the time with the end of that wait, by the reading that its loop had taken.
A loop takes that before it takes the task, and may lose its core in between, while another loop runs the sweep. So the request could find its wait not yet over, and go back to sleep.
Before 87f15e01 each such sleep set the coroutine's own timer again. Virtual time stands still while a loop runs, so neither the simulation nor the router's tests could see this.

## Fix

A request that is woken and still lacks something reads the clock itself. That reading comes after the wake, and so after the sweep's.

## Options

Rejected on paper: a bit that the sweep sets in the call's state, since the sweep would then refer to pooled calls. And sweeping a request until it is forgotten, which would wake each slow one every millisecond.

## Tests

`TestARequestEndsInTimeThoughItsLoopsReadingOfTheTimeIsOld` gives coroutines readings that are a microsecond old. Without the fix all of its 1,000 requests outlive their deadline. A mutation takes the fix out.

## Cost

There is none for a request that is answered within 50 ms. Any other reads the clock once more.
