package node

import (
	"context"
	"encoding/json"
	"log/slog"
	"os"
	"reflect"
	"time"

	"strake/internal/names"
	"strake/internal/wait"
)

const (
	// addressesFile lies in the state directory, so that a node can restart while DNS is down. It is only a cache: one that is
	// missing, damaged or out of date costs a look-up.
	addressesFile = "addresses.json"

	addressesInterval = 5 * time.Second
)

// keepAddresses gives the resolver what the file has, and returns what stores the resolver's answers there until its context ends.
func keepAddresses(resolver *names.Resolver, path string, log *slog.Logger) (run func(context.Context)) {
	stored := map[string][]string{}
	if encoded, err := os.ReadFile(path); err == nil && json.Unmarshal(encoded, &stored) == nil {
		resolver.Recall(stored)
	}
	return func(ctx context.Context) {
		for wait.Sleep(ctx, wait.UntilTick(addressesInterval)) == nil {
			if answers := resolver.Answers(); !reflect.DeepEqual(answers, stored) {
				if err := writeJSON(path, answers); err != nil {
					log.Debug("cannot store the other nodes' addresses", "file", path, "error", err)
				} else {
					stored = answers
				}
			}
		}
	}
}
