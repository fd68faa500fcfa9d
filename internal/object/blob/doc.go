// Package blob says what blobs mean, as commands that run at a range's owner.
// Each file holds a few commands beside the methods of Ref that send them.
//
// A blob is one partition key, whose rows sort as a listing shows them:
//
//	a <time>            the head of a snapshot
//	b <time>            the head of a previous version
//	c                   the head of the blob: its properties and its last pieces
//	d                   the stage: which uncommitted blocks are current
//	e                   the intent lock of a request that is renaming the blob
//	f                   the claims of the renames that have yet to take the name away
//	g                   says that a copy which a directory's rename had made has gone
//	h                   says that a recursive delete of the name has begun, and not ended
//	k                   says that a delete has taken some of the blob's snapshots, and not all
//	l <time>            says that the snapshot of that time has not been soft-deleted
//	p <layout> <bound>  a segment: earlier pieces of any head
//	r <layout> ...      says that a head shares a layout, and how much of it
//	s <stage> <block>   the pieces of an uncommitted block
//	t <transfer>        a blob of many pieces that a rename is still bringing
//	u <upload>          a long request body that is still arriving
//	u <upload> <offset> the piece of one of its chunks
//	u "load"            names a restore that may still be writing the blob's rows
//
// Content is a sorted list of pieces, each a window onto a span that never
// changes. So snapshots, copies and block lists copy pieces, and move no bytes.
//
// Invariants:
//  1. Every write holds the lock on its blob's boundary, and changes the blob
//     in one command, however many commands brought the bytes or laid out their pieces.
//  2. Spans are stored only in Row.Spans, where the collector finds and moves them.
//  3. A segment is removed with the last head or transfer that needs it. One that is shared never changes.
//  4. Stages, transfers and uploads expire, and take their blocks and chunks with them.
//  5. An ETag is the time of a write, so none repeats. So is a version's ID.
//  6. A soft-deleted head stays in its row, which then expires. Only listings, Undelete and Purge see it.
//  7. Nobody writes a blob that has an intent lock without removing it, and only its holder may before it lapses.
//  8. A snapshot has its l row exactly while it is not soft-deleted, so that no delete reads through those that are.
//  9. Every command that changes, replaces or deletes a head asks admitChange first. So does the delete of a guarded container.
//  10. A head has a hold or a policy only in a container that is guarded.
//  11. A command that creates, replaces or deletes a blob calls announce, so that its event commits with it.
//  12. In a container that has a tag index, a blob gains a tag only while that has an entry. See tagGuard.
//  13. Nothing of a blob expires while a restore may still write its rows.
//  14. Only a page blob's gaps are zeros. Any other stands for lost bytes, and a missing last segment is an error.
package blob
