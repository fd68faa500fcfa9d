package host

import (
	"context"
	"io/fs"
	"net"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"
)

// LinkTraffic returns a function that gives the bytes a second that the machine's interface for the host has carried since
// it was last called, in its busier direction. Behind NAT that is the busiest interface. Loopback is no link, and carries
// nothing, as does any link where the system does not tell. The function is not safe for concurrent use.
func LinkTraffic(host string) func() int64 { return linkTraffic(os.DirFS("/"), interfaceOf(host)) }

func linkTraffic(root fs.FS, name string) func() int64 {
	if name == loopback {
		return func() int64 { return 0 }
	}
	counts, at := linkBytes(root, name), time.Now()
	return func() (most int64) {
		const shortest = 100 * time.Millisecond // Some drivers count in steps.
		earlier, elapsed := counts, max(time.Since(at), shortest)
		counts, at = linkBytes(root, name), time.Now()
		for link, count := range counts {
			if before, known := earlier[link]; known {
				most = max(most, count.in-before.in, count.out-before.out)
			}
		}
		return int64(float64(most) / elapsed.Seconds())
	}
}

const loopback = "lo"

// interfaceOf is empty if no interface has the host's address, as behind NAT.
func interfaceOf(host string) string {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	wanted, _ := net.DefaultResolver.LookupIP(ctx, "ip", host)
	if slices.ContainsFunc(wanted, net.IP.IsLoopback) {
		return loopback
	}
	interfaces, _ := net.Interfaces()
	for _, candidate := range interfaces {
		addrs, _ := candidate.Addrs()
		for _, addr := range addrs {
			if own, ok := addr.(*net.IPNet); ok && slices.ContainsFunc(wanted, own.IP.Equal) {
				return candidate.Name
			}
		}
	}
	return ""
}

type byteCount struct{ in, out int64 }

// linkBytes reads the named interface's counters, or with no name those of all but loopback.
func linkBytes(root fs.FS, name string) map[string]byteCount {
	const inColumn, outColumn = 0, 8
	table, _ := fs.ReadFile(root, "proc/net/dev")
	counts := map[string]byteCount{}
	for line := range strings.Lines(string(table)) {
		label, rest, _ := strings.Cut(line, ":")
		label = strings.TrimSpace(label)
		if label == loopback || name != "" && label != name {
			continue
		}
		if columns := strings.Fields(rest); len(columns) > outColumn {
			in, _ := strconv.ParseInt(columns[inColumn], 10, 64)
			out, _ := strconv.ParseInt(columns[outColumn], 10, 64)
			counts[label] = byteCount{in, out}
		}
	}
	return counts
}
