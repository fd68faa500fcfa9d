package node

import (
	"bytes"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"
)

func TestABlockedLogDropsLinesAndCountsThem(t *testing.T) {
	reader, writer := io.Pipe()
	queue, line := NewLogQueue(writer), []byte(strings.Repeat("x", 1023)+"\n")
	const lines = 3 * maxQueuedLogBytes >> 10
	for range lines {
		_, _ = queue.Write(line)
	}
	if queue.Flush(time.Millisecond) {
		t.Error("it was flushed, though nobody reads")
	}
	go func() {
		queue.Flush(time.Minute)
		writer.Close()
	}()
	written, _ := io.ReadAll(reader)
	kept := bytes.Count(written, line)
	dropped := 0
	for _, rest := range strings.Split(string(written), "dropped_lines=")[1:] {
		var n int
		_, _ = fmt.Sscan(rest, &n)
		dropped += n
	}
	if dropped == 0 || kept+dropped != lines {
		t.Errorf("of %d lines, %d were written and %d counted as dropped", lines, kept, dropped)
	}
}
