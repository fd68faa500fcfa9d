package queue

import (
	"encoding/base64"
	"encoding/hex"
	"math"
	"net/http"
	"time"

	"strake/internal/frontend/rest"
	"strake/internal/object/queue"
)

// Azure's limits and defaults.
const (
	maxReceived           = 32
	defaultHiddenSeconds  = 30
	maxHiddenSeconds      = 7 * 24 * 60 * 60
	defaultSecondsToLive  = 7 * 24 * 60 * 60
	visibilityTimeoutName = "visibilitytimeout"
)

func querySeconds(r *rest.Request, name string, fallback, least, most int64) (time.Duration, error) {
	seconds, err := r.QueryInt(name, fallback, least, most)
	return time.Duration(seconds) * time.Second, err
}

func readTimeToLive(r *rest.Request) (time.Duration, error) {
	const name, neverExpires = "messagettl", -1
	switch seconds, err := r.QueryInt(name, defaultSecondsToLive, math.MinInt64, math.MaxInt64); {
	case err != nil:
		return 0, err
	case seconds == neverExpires || seconds > math.MaxInt32: // That is 68 years.
		return queue.Forever, nil
	case seconds <= 0:
		return 0, rest.InvalidQuery(name, r.Query(name))
	default:
		return time.Duration(seconds) * time.Second, nil
	}
}

func (s *service) putMessage(w *rest.Response, r *rest.Request, t target) error {
	delay, err := querySeconds(r, visibilityTimeoutName, 0, 0, maxHiddenSeconds)
	if err != nil {
		return err
	}
	timeToLive, err := readTimeToLive(r)
	if err != nil {
		return err
	}
	if timeToLive != queue.Forever && timeToLive <= delay {
		return rest.InvalidQuery(visibilityTimeoutName, r.Query(visibilityTimeoutName))
	}
	text, err := readText(r)
	if err != nil {
		return err
	}
	if text == nil {
		return rest.Fail("InvalidXmlDocument", "The request has no body.")
	}
	m, err := s.queues.Put(r.Context(), t.name, text, delay, timeToLive)
	if err != nil {
		return err
	}
	w.Status = http.StatusCreated
	writeMessages(w, []queue.Message{m}, withReceipt)
	return nil
}

func (s *service) getMessages(w *rest.Response, r *rest.Request, t target) error {
	count, err := r.QueryInt("numofmessages", 1, 1, maxReceived)
	if err != nil {
		return err
	}
	hideFor, err := querySeconds(r, visibilityTimeoutName, defaultHiddenSeconds, 1, maxHiddenSeconds)
	if err != nil {
		return err
	}
	var one [1]queue.Message
	messages, err := s.queues.Receive(r.Context(), one[:0], t.name, int(count), hideFor)
	writeMessages(w, messages, withReceipt|withText)
	return err
}

func (s *service) peekMessages(w *rest.Response, r *rest.Request, t target) error {
	count, err := r.QueryInt("numofmessages", 1, 1, maxReceived)
	if err != nil {
		return err
	}
	messages, err := s.queues.Peek(r.Context(), nil, t.name, int(count))
	writeMessages(w, messages, withText)
	return err
}

func (s *service) clearMessages(w *rest.Response, r *rest.Request, t target) error {
	w.Status = http.StatusNoContent
	return s.queues.Clear(r.Context(), t.name)
}

func (s *service) deleteMessage(w *rest.Response, r *rest.Request, t target) error {
	receipt, err := readReceipt(r)
	if err != nil {
		return err
	}
	w.Status = http.StatusNoContent
	return s.queues.DeleteMessage(r.Context(), t.name, parseID(t.message), receipt)
}

func (s *service) updateMessage(w *rest.Response, r *rest.Request, t target) error {
	receipt, err := readReceipt(r)
	if err != nil {
		return err
	}
	if _, found := r.LookupQuery(visibilityTimeoutName); !found {
		return rest.MissingQuery(visibilityTimeoutName)
	}
	hideFor, err := querySeconds(r, visibilityTimeoutName, 0, 0, maxHiddenSeconds)
	if err != nil {
		return err
	}
	text, err := readText(r)
	if err != nil {
		return err
	}
	m, err := s.queues.Update(r.Context(), t.name, parseID(t.message), receipt, hideFor, text)
	if err != nil {
		return err
	}
	w.Status = http.StatusNoContent
	w.SetHeader("x-ms-popreceipt", receiptEncoding.EncodeToString(m.Receipt[:]))
	w.SetTime("x-ms-time-next-visible", m.Visible)
	return nil
}

// receiptEncoding needs no escaping in a URL or in XML, and has one spelling for each receipt.
var receiptEncoding = base64.RawURLEncoding.Strict()

// readReceipt returns the request's pop receipt. One that was never issued
// becomes the zero receipt, which matches no message, so the owner says what is wrong.
func readReceipt(r *rest.Request) (receipt queue.Receipt, err error) {
	text := r.Query("popreceipt")
	if text == "" {
		return receipt, rest.MissingQuery("popreceipt")
	}
	if len(text) == receiptEncoding.EncodedLen(len(receipt)) {
		if n, err := receiptEncoding.Decode(receipt[:], []byte(text)); err == nil && n == len(receipt) {
			return receipt, nil
		}
	}
	return queue.Receipt{}, nil
}

// parseID reads a GUID. Anything else becomes the zero ID, which no message has.
func parseID(text string) (id queue.ID) {
	if len(text) != rest.GUIDBytes {
		return id
	}
	digits := make([]byte, 0, rest.GUIDBytes)
	for i := range len(text) {
		if text[i] != '-' {
			digits = append(digits, text[i])
		}
	}
	if len(digits) != hex.EncodedLen(len(id)) {
		return id
	}
	if _, err := hex.Decode(id[:], digits); err != nil {
		return queue.ID{}
	}
	return id
}

// parts says what a list shows of each message, besides its ID and its times.
type parts uint8

const (
	withReceipt parts = 1 << iota
	withText
)

func writeMessages(w *rest.Response, messages []queue.Message, show parts) {
	x := w.XML()
	x.Open("QueueMessagesList")
	for i := range messages {
		m := &messages[i]
		x.Open("QueueMessage")
		x.Open("MessageId")
		w.Body = rest.AppendGUID(w.Body, m.ID)
		x.Close("MessageId")
		x.Time("InsertionTime", m.Inserted)
		x.Time("ExpirationTime", m.Expires)
		if show&withReceipt != 0 {
			x.Open("PopReceipt")
			w.Body = receiptEncoding.AppendEncode(w.Body, m.Receipt[:])
			x.Close("PopReceipt")
			x.Time("TimeNextVisible", m.Visible)
		}
		if show&withText != 0 {
			x.Int("DequeueCount", m.Dequeues)
			x.Bytes("MessageText", m.Text)
		}
		x.Close("QueueMessage")
	}
	x.Close("QueueMessagesList")
}
