package backup

import (
	"testing"

	"strake/internal/wire/wiretest"
)

func TestEncodedBytes(t *testing.T) {
	wiretest.Pin(t, map[string]any{
		"BackupNote":    BackupNote{},
		"wrappedRoot":   wrappedRoot{},
		"Selection":     Selection{},
		"archiveAccess": archiveAccess{},
		"accountState":  accountState{},
		"extentFile":    extentFile{},
		"fileRequest":   fileRequest{},
		"findings":      findings{},
		"lineage":       lineage{},
		"loadReply":     loadReply{},
		"loadRequest":   loadRequest{},
		"manifest":      manifest{},
		"mapping":       mapping{},
		"origin":        origin{},
		"rangeState":    rangeState{},
		"pool":          pool{},
		"poolRequest":   poolRequest{},
		"usage":         usage{},
		"piece":         piece{},
		"standstill":    standstill{},
		"restoreState":  restoreState{},
	})
}
