package main

import (
	"fmt"
	"strings"

	"strake/internal/tools/bench"
)

const copies = 3

func writtenFor(cause string) string { return `partition_written_bytes{cause="` + cause + `"}` }

// accountForBytes divides what the servers wrote to disk by its cause, for each request. What no
// counter explains is the file system's own records, and the coordinators' logs.
func accountForBytes(stage *bench.Stage, done bench.Counters) string {
	requests, rest := float64(max(1, stage.Completed)), float64(stage.BytesWritten)
	var parts []string
	for _, cause := range []struct {
		name  string
		bytes float64
	}{
		{"journals", done["extent_journal_written_bytes"] - done["extent_journal_padding_bytes"]},
		{"their padding", done["extent_journal_padding_bytes"]},
		{"their new segments", done["extent_journal_zeroed_bytes"]},
		{"logs copied out of them", done["extent_spilled_bytes"]},
		{"flushes", copies * done[writtenFor("flush")]},
		{"compactions", copies * done[writtenFor("compaction")]},
		{"blobs", copies * done[writtenFor("blob")]},
		{"blobs rewritten", copies * done[writtenFor("collection")]},
		{"repair", done["extent_copied_bytes"]},
		{"partial pages of files", done["extent_file_padding_bytes"]},
	} {
		parts, rest = append(parts, fmt.Sprintf("%s %.0f", cause.name, cause.bytes/requests)), rest-cause.bytes
	}
	return fmt.Sprintf("bytes written a request: %.0f, which is %.2f for each byte sent, where three copies take %.0f: %s, other %.0f",
		float64(stage.BytesWritten)/requests, float64(stage.BytesWritten)/float64(max(1, stage.PayloadBytes)),
		copies*float64(stage.PayloadBytes)/requests, strings.Join(parts, ", "), rest/requests)
}
