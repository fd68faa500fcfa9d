package local

import (
	"log/slog"
	"os"
	"testing"
)

func TestBadOptionsLayNothingOut(t *testing.T) {
	for name, options := range map[string]Options{
		"too little memory": {Memory: 1},
		"negative CPUs":     {CPUs: -1},
	} {
		options.Dir = t.TempDir()
		if err := Up(t.Context(), options, slog.New(slog.DiscardHandler), nil); err == nil {
			t.Errorf("%s: accepted", name)
		}
		if left, _ := os.ReadDir(options.Dir); len(left) > 0 {
			t.Errorf("%s: left %d files, which fix the shape of the next cluster there", name, len(left))
		}
	}
}
