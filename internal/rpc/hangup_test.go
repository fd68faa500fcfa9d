package rpc_test

import (
	"net"
	"testing"
	"testing/synctest"
	"time"

	"strake/internal/rpc/rpctest"
)

func TestHangUpMissesNoConnection(t *testing.T) {
	for _, end := range []string{"server", "client"} {
		for _, after := range []time.Duration{time.Second / 2, 2 * time.Second} { // During the greeting, and after it.
			synctest.Test(t, func(t *testing.T) {
				network := rpctest.NewNetwork()
				server, client := network.Endpoint(t, "server"), network.Endpoint(t, "client")
				serveEcho(server)
				network.SlowHandshakes("server", time.Second)
				client.Peer("server").Connect(echo.Lane)
				time.Sleep(after)
				hangUp := server.HangUp
				if end == "client" {
					hangUp = client.HangUp
				}
				hangUp(func(net.Conn) bool { return true })
				synctest.Wait()
				if _, err := client.Peer("server").Call(t.Context(), echo, nil, nil); err == nil {
					t.Errorf("the %s hung up after %v, and a call was answered", end, after)
				}
				server.Close()
				client.Close()
				time.Sleep(time.Minute)
			})
		}
	}
}
