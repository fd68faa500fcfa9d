# first-range: losing the first range while no coordinator leads stopped every front-end

## How it showed

If the first range's owner died while no coordinator led, that range got no new owner. After 27 s every front-end answered 503 to everything, though the other ranges were served.
No data was lost, and no answer was wrong.

## Cause

A replaced key must stop working within 30 s. A front-end learnt that none had been replaced only from the first range, or else [from the leader](../accounts-range.md).

## Fix

There is a third source: a *panel* of three to five storage nodes, each in a rack of its own. The leader tells half of them, rounded up, of each new version of the accounts before it may be stored.
A front-end that hears neither the range nor a leader asks the panel. It goes on only if more than half know of nothing later. The two groups always share a *witness*.

- **Old disks.** A witness keeps what it knows in memory alone. After a start it says nothing until a leader has told it all again.
- **Racks that come and go.** The leader replaces a witness that has been unfit for four seconds. It first tells half of the old panel that it is over, and half of the new one the highest version.
  So a front-end that knows only an old panel is refused.
- **Changes of leader, and rebuilds.** Each step is in the mirror before any witness or front-end hears of it.

[`witness.go`](../../internal/object/account/witness.go) has the invariants.

## Tests

`TestOtherRangesAreServedThoughTheFirstAndTheCoordinatorsAreLost` in `test/slow` is the case, on real processes. `TestKeysWorkThoughTheirRangeAndTheCoordinatorsAreBothLost` is the same in virtual time, and
`TestAReplacedKeyStopsAtAFrontEndThatHearsNobody` holds the fix to the 30 s, whichever witnesses are heard. Those in `internal/object/account/witness_test.go` restart witnesses, replace panels and change leaders, by script and at random.

## Cost

A change to the accounts takes one more round trip. It is refused while over half of the panel is down, though other nodes in their racks may be up: that takes two racks of three, or three of four or five, within seconds of each other.
The error names the nodes. Starting them, or removing them, ends that.

Each node asks the leader for the panel every 3 s, which is answered from memory. There are three new calls and one new record. An earlier build must not lead while this one serves, since it would tell no witness.

## Tried and failed

No other code was tried. These were rejected on paper:

- **Trusting the copy for longer while neither answers.** A front-end that is cut off from both hears exactly the same, while a key is being replaced on the other side.
- **Asking the coordinators that are left.** A minority cannot know what the majority has decided. Requiring all of them for a change would let one dead machine keep a leaked key alive.
- **Having a change wait for every front-end.** So would one that is cut off.
- **Asking the replicas of the first range's log.** A takeover needs only one of them, so all three would have to answer, and one has usually died with the owner.
- **Reading the mirror.** It moves to other nodes without telling those that it leaves. So a front-end would have to read nearly every node, and could not know of the newest.

## Left

A front-end still waits if it starts during the outage, has missed a change, or finds half of the panel down or restarted. So it does if the panel was replaced in the last 3 s before the leader was lost.

Two of an operator's orders can leave a panel behind that is never told: removing over half of its nodes while they run out of the leader's reach, and a forced recovery that forgets the panel.
A front-end that reaches that panel, and neither the leader nor the first range, then keeps its keys for as long as those nodes hear no coordinator either. So switch off what you remove, and whatever a forced recovery cannot reach.
