package load

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"strake/internal/partition"
)

// Ranges are split at samples, so whoever may list a container could otherwise fill the range map.
func TestLongKeysGiveShortSamples(t *testing.T) {
	var meter Meter
	meter.Start(0)
	var last []byte
	for i := range maxSamples {
		last = fmt.Appendf(nil, "%04d", i)
		meter.Charge(append(last, bytes.Repeat([]byte("z"), 30_000)...), Usage{}, 0)
	}
	if covered := (Usage{Scan: scanTo(bytes.Repeat([]byte("z"), 30_000))}).Scanned(last); len(covered.End) > maxSampleBytes {
		t.Errorf("a scan is said to end at a key of %d bytes", len(covered.End))
	}
	var report partition.RangeReport
	meter.Fill(&report, time.Second, true)
	total := 0
	for _, sample := range report.Samples {
		if total += len(sample); len(sample) > maxSampleBytes {
			t.Fatalf("a sample has %d bytes", len(sample))
		}
	}
	if total > maxReportedSampleBytes+maxSampleBytes || !bytes.HasPrefix(report.Samples[len(report.Samples)-1], last) {
		t.Errorf("the samples have %d bytes, or do not end with the latest", total)
	}
}

type scanTo []byte

func (s scanTo) Reached() []byte { return s }
