# first-range: losing the first range while no coordinator leads stops every front-end

## How it showed

If the first range's owner dies while no coordinator leads, that range gets no new owner. After 27 s every front-end answers 503 to everything, though the other ranges are served.
It takes both faults: a leader is lacking for that long only if most coordinators are lost, which is more than one rack. No data is lost, and no answer is wrong.

## Cause

A replaced key must stop working within 30 s. A front-end learns that none has been replaced from the first range, or else [from the leader](../accounts-range.md).

## Fix

None.

## Tests

`TestKeysWorkThoughTheirRangeAndTheCoordinatorsAreBothLost` shows it, and is expected to fail.
`TestAReplacedKeyStopsAtAFrontEndThatHearsNobody` holds any fix to the 30 s.

## Cost

None.

## Tried and failed

No code was tried. These were rejected on paper:

- **Trusting the copy for longer while neither answers.** A front-end that is cut off from both hears exactly the same, while a key is being replaced on the other side. The two tests differ in nothing that it can see.
- **Asking the coordinators that are left.** A minority cannot know what the majority has decided. Requiring all of them for a change would let one dead machine keep a leaked key alive.
- **Having a change wait for every front-end.** So would one that is cut off.
- **More copies of the accounts, in other ranges.** A change would have to reach every copy that may be trusted alone, so any range that is down would block it.

## Left

All of it. A safe fix needs a third witness: each change would first be announced to the storage nodes of most racks, and a front-end would ask most racks whether there has been one.
That is a new protocol, which must stay right as racks come and go and as disks go back. We know of no reason why it cannot be done, and have not attempted it.
