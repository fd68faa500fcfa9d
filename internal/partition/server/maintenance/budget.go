package maintenance

const (
	// At once, among all the ranges.
	MaxFlushes     = 2
	MaxCompactions = 2
	maxCounts      = 4

	// A range flushes at MaxFlushBytes, however wide its link is and however much memory there is (log_bound.go).
	MaxFlushBytes = 32 << 20

	// Its writes are paced once its memtables take this much.
	MaxUnflushedBytes = 2*MaxFlushBytes + MaxFlushBytes/2

	// Flushes go by what is logged and stalls by memory, of which small rows and discards take many times more.
	// So a range also flushes when its memtable takes this much.
	maxActiveBytes = MaxUnflushedBytes / 2

	maxTableBytes = 16 << 20
	minTableBytes = 1 << 20

	// A pool of requests has ampleRequestBytes if that is at most an eighth of the memory. A large write is
	// held four more times on its way to the journals, so the least pool takes one at a time from each partition key.
	minRequestBytes, ampleRequestBytes = 10 << 20, 24 << 20
)

// budget divides a server's memory. What it leaves out is for the front-end in
// the same process, and for garbage that the Go runtime has yet to collect.
type budget struct {
	cacheBytes      int64
	MemtableBytes   int64 // Writes wait beyond this. Flushes begin at half of it.
	RequestBytes    int64 // For each of the scheduler's pools.
	flushBytes      int64 // One range flushes at this.
	TableBytes      int64 // Each flush and compaction holds a few times this.
	LargeTableBytes int64 // Or this, in a range that has very many tables.
}

func divide(memoryBytes int64) budget {
	memtableBytes := memoryBytes / 4
	return budget{
		cacheBytes:      memoryBytes * 3 / 10,
		MemtableBytes:   memtableBytes,
		RequestBytes:    max(memoryBytes/16, min(memoryBytes/8, ampleRequestBytes), minRequestBytes),
		flushBytes:      min(MaxFlushBytes, memtableBytes/4),
		TableBytes:      min(max(memoryBytes/64, minTableBytes), maxTableBytes),
		LargeTableBytes: maxTableBytes,
	}
}

// IsTight reports whether a server whose memtables take so much would soon have to stall writes.
func (b budget) isTight(memtableBytes int64) bool { return memtableBytes > b.MemtableBytes*3/4 }

// TakesWrite reports whether memtables that take so much have room for a write. Unless they are tight
// they take one of any size, since no flush might come to make room for it.
func (b budget) takesWrite(memtableBytes, writeBytes int64) bool {
	return memtableBytes+min(writeBytes, b.MemtableBytes/4) <= b.MemtableBytes
}
