package etcd

import (
	"fmt"

	"go.uber.org/zap/zapcore"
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

// fatalHook takes the place of etcd's exits.
type fatalHook struct{}

func (fatalHook) OnWrite(entry *zapcore.CheckedEntry, fields []zapcore.Field) {
	details := zapcore.NewMapObjectEncoder()
	for _, field := range fields {
		field.AddTo(details)
	}
	giveUp(fmt.Sprint(entry.Message, " ", details.Fields))
}
