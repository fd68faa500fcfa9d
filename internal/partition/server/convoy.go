package server

import (
	"slices"
	"time"

	"strake/internal/stream/client"
)

const (
	// A job that has already spent longWait in line joins a convoy, since a little more delay
	// hardly matters to it. A convoy is sent every convoyInterval.
	longWait       = 4 * time.Millisecond
	convoyInterval = 2 * time.Millisecond
)

// convoy batches the output of an overloaded server: the answers and log records of jobs that
// waited long in line. The line lets only a few jobs run at a time, and sending for each few would
// cost more in system calls and syncs than the jobs do.
type convoy struct {
	answers []*job
	logs    []*client.Log
}

// add takes a job's answer, or else the log that has its record.
func (c *convoy) add(answer *job, log *client.Log) {
	if answer != nil {
		c.answers = append(c.answers, answer)
	} else if !slices.Contains(c.logs, log) {
		c.logs = append(c.logs, log)
	}
}

func (c *convoy) depart() {
	for _, log := range c.logs {
		log.Dispatch()
	}
	for _, j := range c.answers {
		j.answerIfOwner()
	}
}
