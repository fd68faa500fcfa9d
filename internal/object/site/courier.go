package site

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"strake/internal/certs"
	"strake/internal/format"
	"strake/internal/object/replication"
	"strake/internal/partition"
)

// A message is posted to the account's Blob endpoint with this value of comp, and with the link's secret in this header.
const (
	Component    = "strake-site"
	SecretHeader = "x-strake-link-secret"
)

// FormatHeader gives the format of the site that answers a message. The releases before format 8 send none.
const FormatHeader = "x-strake-link-format"

const (
	dialTimeout = 2 * time.Second

	// A message gets this long, and a second more for each slowestBytesPerSecond.
	messageTimeout        = 12 * time.Second
	slowestBytesPerSecond = 100 << 10

	// A front-end that has failed is passed over for this long, unless all have.
	avoidFor = 10 * time.Second
)

// Courier posts messages to other sites.
type Courier struct {
	dial   func(ctx context.Context, network, address string) (net.Conn, error)
	format *format.Gate

	mu       sync.Mutex
	clients  map[string]*http.Client // By Link.Authority and Link.RevokedKeys.
	failedAt map[string]time.Time    // By endpoint.
}

// NewCourier makes one that connects by dial.
func NewCourier(dial func(ctx context.Context, network, address string) (net.Conn, error), gate *format.Gate) *Courier {
	return &Courier{dial: dial, format: gate, clients: map[string]*http.Client{}, failedAt: map[string]time.Time{}}
}

// Run closes the connections once ctx has ended.
func (c *Courier) Run(ctx context.Context) {
	<-ctx.Done()
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, client := range c.clients {
		client.CloseIdleConnections()
	}
}

// choose returns one of a link's endpoints, and a client that trusts it.
func (c *Courier) choose(link replication.Link) (string, *http.Client) {
	c.mu.Lock()
	defer c.mu.Unlock()
	trust := string(link.Authority) + strings.Join(link.RevokedKeys, " ")
	if c.clients[trust] == nil {
		c.clients[trust] = c.newClient(link.Authority, link.RevokedKeys)
	}
	sound := slices.DeleteFunc(slices.Clone(link.Peers), func(peer string) bool { return time.Since(c.failedAt[peer]) < avoidFor })
	if len(sound) == 0 {
		sound = link.Peers
	}
	return sound[rand.IntN(len(sound))], c.clients[trust]
}

func (c *Courier) newClient(authority []byte, revokedKeys []string) *http.Client {
	secure := &tls.Config{VerifyConnection: func(state tls.ConnectionState) error {
		if slices.Contains(revokedKeys, certs.KeyID(state.PeerCertificates[0])) {
			return errors.New("that is the certificate of a node that has been removed")
		}
		return nil
	}}
	if len(authority) > 0 {
		secure.RootCAs = x509.NewCertPool()
		secure.RootCAs.AppendCertsFromPEM(authority)
	}
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		ctx, cancel := context.WithTimeout(ctx, dialTimeout)
		defer cancel()
		return c.dial(ctx, network, address)
	}
	return &http.Client{
		Transport:     &http.Transport{DialContext: dial, TLSClientConfig: secure, MaxIdleConnsPerHost: 64, IdleConnTimeout: 30 * time.Second, DisableCompression: true},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
}

// post fails with a *partition.Refusal if the other site has refused the message.
func (c *Courier) post(ctx context.Context, link replication.Link, message []byte) error {
	if len(link.Peers) == 0 {
		return errors.New("none of the other site's front-ends is known; run strake site link again")
	}
	ctx, cancel := context.WithTimeout(ctx, messageTimeout+time.Duration(len(message)/slowestBytesPerSecond)*time.Second)
	defer cancel()
	peer, client := c.choose(link)
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, peer+"/?comp="+Component, bytes.NewReader(message))
	if err != nil {
		return err
	}
	request.Header.Set(SecretHeader, base64.StdEncoding.EncodeToString(link.Secret))
	response, err := client.Do(request)
	if errors.Is(err, context.Canceled) {
		return err
	} else if err != nil {
		c.noteFailure(peer)
		return fmt.Errorf("the other site cannot be reached: %w", err)
	}
	defer response.Body.Close()
	const maxAnswerBytes = 4 << 10
	answer, _ := io.ReadAll(io.LimitReader(response.Body, maxAnswerBytes)) // It only explains the status.
	switch code := response.Header.Get("x-ms-error-code"); {
	case response.StatusCode == http.StatusNoContent:
		return nil
	case response.StatusCode == http.StatusConflict:
		return &partition.Refusal{Code: code, Detail: "the other site says: " + string(answer)}
	case code == ErrNoSuchLink.Code:
		c.noteFailure(peer)
		return ErrNoSuchLink
	case message[0] == formatMessage && code != "" && response.Header.Get(FormatHeader) == "":
		answer = append([]byte(earlierReleaseHint), answer...)
	}
	c.noteFailure(peer)
	return fmt.Errorf("the other site answered %d %s: %s", response.StatusCode, response.Header.Get("x-ms-error-code"), answer)
}

func (c *Courier) noteFailure(peer string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.failedAt[peer] = time.Now()
}

// is reports whether err is a refusal with the same code.
func is(err error, like *partition.Refusal) bool {
	refusal, refused := errors.AsType[*partition.Refusal](err)
	return refused && refusal.Code == like.Code
}
