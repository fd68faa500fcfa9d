package server

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"strake/internal/loop"
	"strake/internal/partition"
	"strake/internal/partition/lsm"
	"strake/internal/stream"
	"strake/internal/wait"
)

// A loop that waited would be replaced only after some virtual time, and running a command takes none.
func TestACommandThatWaitsHoldsUpNoLoop(t *testing.T) {
	key := []byte("account/key")
	for name, block := range map[string]func(partition.Tx, stream.Span){
		"for a latch":     func(tx partition.Tx, _ stream.Span) { tx.Lock(key) },
		"for a table":     func(tx partition.Tx, _ stream.Span) { _, _, _ = tx.Get(key) },
		"to write a blob": func(tx partition.Tx, _ stream.Span) { _, _ = tx.WriteBlob(key) },
		"to read a blob":  func(tx partition.Tx, span stream.Span) { _, _ = tx.ReadBlob(nil, span, 0, 1) },
	} {
		t.Run(name, func(t *testing.T) {
			withBench(t, 0, trueTime, func(b *bench) {
				r, span := b.open(), stream.Span{}
				b.must(r.write(func(tx partition.Tx) {
					span, _ = tx.WriteBlob(key)
					tx.Put(key, partition.Row{Spans: []stream.Span{span}})
				}))
				b.must(r.maintenance.Checkpoints.Checkpoint(b.Context()))
				var all sync.WaitGroup
				began, ended, release := make(chan struct{}), make(chan struct{}), make(chan struct{})
				all.Go(func() { b.must(r.write(func(tx partition.Tx) { tx.Lock(key); <-release })) })
				synctest.Wait()
				command := &partition.Command{Op: 1, Effect: partition.Writes, Run: func(tx partition.Tx, _ partition.Request) ([]byte, error) {
					b.network.Isolate(serverAddr)
					close(began)
					block(tx, span)
					close(ended)
					return nil, nil
				}}
				b.server.commands[command.Op] = command
				all.Go(func() { b.must(b.send(r, command, time.Minute)) })
				<-began
				b.requireFreeLoop(ended)
				b.network.Heal()
				close(release)
				all.Wait()
			}, func(s *Server) { s.shared.Cache = lsm.NewCache(0) })
		})
	}
}

func (b *bench) requireFreeLoop(commandEnded chan struct{}) {
	var probe loop.Task
	ran := make(chan struct{})
	probe.Init(b.server.config.Endpoint.Loops(), loop.Work, loop.Func(func(time.Time) { close(ran) }))
	probe.Wake()
	synctest.Wait()
	if !wait.Closed(ran) || wait.Closed(commandEnded) {
		b.Errorf("another task has run: %t; the command has ended: %t", wait.Closed(ran), wait.Closed(commandEnded))
	}
}
