package host

import (
	"context"
	"errors"
	"net"
	"syscall"
	"time"

	"strake/internal/names"
)

// AwaitExit connects to another process's exit port, and reports true once that has closed. It reports false if ctx
// ends first, or if the port cannot be reached, as through a firewall.
func AwaitExit(ctx context.Context, addr string) bool {
	dial := names.System.Dialling((&net.Dialer{Timeout: 5 * time.Second, KeepAlive: -1}).DialContext)
	conn, err := dial(ctx, "tcp", addr)
	if err != nil {
		return false
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	if _, err := conn.Read(make([]byte, 1)); !errors.Is(err, syscall.ECONNRESET) {
		return false
	}
	again, err := dial(ctx, "tcp", addr) // Something on the way may have reset the connection.
	if err == nil {
		again.Close()
	}
	return errors.Is(err, syscall.ECONNREFUSED)
}
