package etcd

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"time"

	"go.uber.org/zap/zapcore"

	"strake/internal/wait"
)

// Etcd has no way to fail but to crash. It panics if it cannot make a file, and its database panics, faults or
// recurses for ever on a damaged page. That happens on goroutines of its own, with its locks held, so
// nothing of it can be stopped or trusted afterwards. The process starts afresh, and rejoins as after any start.

const giveUpText = "etcd cannot go on"

// CrashMarks begin the lines by which Go's report of a crash shows that it is etcd's.
var CrashMarks = []string{"go.etcd.io/", "panic: " + giveUpText}

// giveUp crashes as etcd would. The caller runs no deferred function, and nobody can recover.
func giveUp(reason any) {
	go func() { panic(fmt.Sprintf("%s: %v", giveUpText, reason)) }()
	select {}
}

// A cursor of the database that steps on to a page which leads to itself does not crash. It adds to its path
// for ever, by hundreds of MiB a second. A sound path takes under a KiB.
const (
	cursorWatchInterval = 200 * time.Millisecond
	endlessPathBytes    = 4 << 20
)

// watchCursors looks in Go's profile of the heap, which has every allocation of that size after two collections.
func watchCursors(ctx context.Context) {
	var records []runtime.MemProfileRecord
	for wait.Sleep(ctx, cursorWatchInterval) == nil {
		count, fit := runtime.MemProfile(records, true)
		if !fit {
			records = make([]runtime.MemProfileRecord, 2*count)
		} else if slices.ContainsFunc(records[:count], isEndlessPath) {
			giveUp("a page of its database leads to itself")
		}
	}
}

// isEndlessPath relies on a record's objects all being of one size.
func isEndlessPath(r runtime.MemProfileRecord) bool {
	if r.AllocObjects == 0 || r.AllocBytes/r.AllocObjects < endlessPathBytes {
		return false
	}
	for frames := runtime.CallersFrames(r.Stack()); ; {
		if frame, more := frames.Next(); !more || !strings.HasPrefix(frame.Function, "runtime.") {
			return strings.HasPrefix(frame.Function, "go.etcd.io/bbolt.(*Cursor).")
		}
	}
}

// fatalHook takes the place of etcd's exits.
type fatalHook struct{}

func (fatalHook) OnWrite(entry *zapcore.CheckedEntry, fields []zapcore.Field) {
	details := zapcore.NewMapObjectEncoder()
	for _, field := range fields {
		field.AddTo(details)
	}
	giveUp(fmt.Sprint(entry.Message, " ", details.Fields))
}
