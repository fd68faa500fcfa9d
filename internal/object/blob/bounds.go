package blob

// These say when a request goes in steps, and how much each step takes. Only LowerBounds changes them.
var (
	// The most pieces in a head and in a segment. They bound what an append or a
	// page write rewrites, however long the blob is.
	maxTailPieces    = 64
	maxSegmentPieces = 256

	maxPieces     = 1 << 18 // What one command gathers.
	stepPieces    = 1 << 14 // About what a step lists or assembles.
	maxStepBlocks = 4096    // It bounds the arguments of a step.
	maxPartPieces = 8192    // About what a part of a copy or a rename brings.

	// A range that is read in parts begins with so much, which has about 4,000 pieces if those are full.
	firstPartBytes int64 = 16 << 30
)

// LowerBounds is for tests. It has a blob of more than a few pieces go in many steps, as one of terabytes does.
// Nothing in the process may use this package during the call, or during restore.
func LowerBounds() (restore func()) {
	restores := []func(){
		lower(&maxTailPieces, 2), lower(&maxSegmentPieces, 3), lower(&maxPieces, 6), lower(&stepPieces, 2),
		lower(&maxStepBlocks, 3), lower(&maxPartPieces, 3), lower(&firstPartBytes, 4<<10),
	}
	return func() {
		for _, restore := range restores {
			restore()
		}
	}
}

func lower[T any](bound *T, to T) (restore func()) {
	usual := *bound
	*bound = to
	return func() { *bound = usual }
}
