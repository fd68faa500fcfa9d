package host

import (
	"context"
	"io/fs"
	"net"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"
)

// A link that carries this many times its rate has another.
const disbelievedAbove = 1.25

// LinkUse returns a function that gives the share of its rate that the machine's interface for the host has carried since it was
// last called, in its busier direction. With a rate of 0 it takes the interface's own, if that is hardware. The function gives 0 only
// if the system does not tell, or the rate is unknown or has just been exceeded. It is not safe for concurrent use.
func LinkUse(host string, bytesPerSecond int64) func() float64 {
	return linkUse(os.DirFS("/"), interfaceOf(host), bytesPerSecond)
}

func linkUse(root fs.FS, name string, bytesPerSecond int64) func() float64 {
	if bytesPerSecond == 0 {
		bytesPerSecond = hardwareRate(root, name)
	}
	in, out, _ := linkBytes(root, name)
	at := time.Now()
	return func() float64 {
		if bytesPerSecond <= 0 {
			return 0
		}
		laterIn, laterOut, found := linkBytes(root, name)
		if !found {
			return 0
		}
		const shortest = 100 * time.Millisecond // Some drivers count in steps.
		use := float64(max(laterIn-in, laterOut-out, 1)) / max(time.Since(at), shortest).Seconds() / float64(bytesPerSecond)
		in, out, at = laterIn, laterOut, time.Now()
		if use > disbelievedAbove {
			return 0
		}
		return use
	}
}

// interfaceOf is empty if no interface has the host's address, as behind NAT.
func interfaceOf(host string) string {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	wanted, _ := net.DefaultResolver.LookupIP(ctx, "ip", host)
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

// hardwareRate is 0 for a tunnel or a container's interface, whose stated speed means nothing.
func hardwareRate(root fs.FS, name string) (bytesPerSecond int64) {
	dir := path.Join("sys/class/net", name)
	own, _ := fs.Glob(root, dir+"/device")
	bonded, _ := fs.Glob(root, dir+"/lower_*/device")
	speed, _ := fs.ReadFile(root, dir+"/speed")
	megabits, _ := strconv.ParseInt(strings.TrimSpace(string(speed)), 10, 64)
	if len(own)+len(bonded) == 0 {
		return 0
	}
	return max(0, megabits) * 1e6 / 8
}

func linkBytes(root fs.FS, name string) (in, out int64, found bool) {
	const inColumn, outColumn = 0, 8
	table, _ := fs.ReadFile(root, "proc/net/dev")
	for line := range strings.Lines(string(table)) {
		label, rest, _ := strings.Cut(line, ":")
		if columns := strings.Fields(rest); strings.TrimSpace(label) == name && len(columns) > outColumn {
			in, _ = strconv.ParseInt(columns[inColumn], 10, 64)
			out, _ = strconv.ParseInt(columns[outColumn], 10, 64)
			return in, out, true
		}
	}
	return 0, 0, false
}
