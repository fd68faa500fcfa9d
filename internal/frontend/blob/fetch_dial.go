package blob

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/base64"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"

	"golang.org/x/net/proxy"
)

// secureDialer makes the connections for HTTPS. Package http would make those through a proxy itself, where they could not be tapped.
type secureDialer struct {
	net.Dialer
	proxyFor func(*http.Request) (*url.URL, error)
	trust    *tls.Config
}

func (d *secureDialer) dial(ctx context.Context, network, address string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, fetchAnswerTime)
	defer cancel()
	target := &url.URL{Scheme: "https", Host: address}
	via, err := d.proxyFor(&http.Request{URL: target})
	var conn net.Conn
	switch {
	case err != nil:
	case via == nil:
		conn, err = d.DialContext(ctx, network, address)
	case via.Scheme == "socks5" || via.Scheme == "socks5h":
		var socks proxy.Dialer
		if socks, err = proxy.FromURL(via, &d.Dialer); err == nil {
			conn, err = socks.(proxy.ContextDialer).DialContext(ctx, network, address)
		}
	default:
		conn, err = d.tunnel(ctx, via, address)
	}
	if err != nil {
		return nil, err
	}
	return d.secure(ctx, conn, target.Hostname())
}

// secure closes conn if it fails.
func (d *secureDialer) secure(ctx context.Context, conn net.Conn, host string) (net.Conn, error) {
	config := d.trust.Clone()
	config.ServerName = host
	secured := tls.Client(conn, config)
	if err := secured.HandshakeContext(ctx); err != nil {
		conn.Close()
		return nil, err
	}
	return secured, nil
}

// tunnel has an HTTP proxy connect to an address.
func (d *secureDialer) tunnel(ctx context.Context, via *url.URL, address string) (net.Conn, error) {
	conn, err := d.DialContext(ctx, "tcp", net.JoinHostPort(via.Hostname(), cmp.Or(via.Port(), via.Scheme)))
	if err == nil && via.Scheme == "https" {
		conn, err = d.secure(ctx, conn, via.Hostname())
	}
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	if err := askForTunnel(conn, via.User, address); err != nil {
		conn.Close()
		return nil, err
	}
	return conn, nil
}

func askForTunnel(conn net.Conn, user *url.Userinfo, address string) error {
	request := &http.Request{Method: http.MethodConnect, URL: &url.URL{Opaque: address}, Host: address, Header: http.Header{}}
	if password, _ := user.Password(); user != nil {
		request.Header.Set("Proxy-Authorization", "Basic "+base64.StdEncoding.EncodeToString([]byte(user.Username()+":"+password)))
	}
	if err := request.Write(conn); err != nil {
		return err
	}
	// Nothing follows the answer until the client has spoken, so the buffer takes no byte of the tunnel's.
	answer, err := http.ReadResponse(bufio.NewReader(io.LimitReader(conn, maxFetchedHeaderBytes)), request)
	if err == nil && answer.StatusCode != http.StatusOK {
		return fmt.Errorf("the proxy has answered %d", answer.StatusCode)
	}
	return err
}
