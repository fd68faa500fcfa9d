// Package steps_test runs a model of blobs against clusters in which a blob of a few pieces goes in steps, as one of terabytes does.
package steps_test

import (
	"crypto/md5"
	"encoding/base64"
	"encoding/xml"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"testing"

	"strake/internal/object/blob"
	"strake/test/must"
)

const (
	blockBlob, appendBlob, pageBlob = "BlockBlob", "AppendBlob", "PageBlob"

	diskPages = 40
)

type block struct{ id, data string }

// state is a blob, or one of its snapshots or versions.
type state struct {
	kind, content string
	blocks        []block
}

// history is what the model keeps of one name.
type history struct {
	live    *state
	version string            // Of the live blob.
	staged  map[string]string // By the blocks' IDs.
	kept    map[string]state  // By the query that names a snapshot or a previous version.
}

// endpoint is the container at one front-end.
type endpoint struct {
	*testing.T
	client          *http.Client
	root, signature string
}

type answer struct {
	status int
	body   string
	http.Header
}

func (e endpoint) address(target string) string {
	name, query, _ := strings.Cut(target, "?")
	return e.root + "/" + name + "?" + strings.TrimPrefix(query+"&"+e.signature, "&")
}

func (e endpoint) send(line, body string, headers ...string) answer {
	method, target, _ := strings.Cut(line, " ")
	request := must.Get(http.NewRequestWithContext(e.Context(), method, e.address(target), strings.NewReader(body)))
	for pair := range slices.Chunk(append(headers, "x-ms-version", "2023-11-03"), 2) {
		request.Header.Set(pair[0], pair[1])
	}
	response := must.Get(e.client.Do(request))
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	if err != nil {
		e.Fatalf("%s broke off: %v", line, err)
	}
	return answer{response.StatusCode, string(content), response.Header}
}

func (e endpoint) insist(line, body string, headers ...string) answer {
	e.Helper()
	a := e.send(line, body, headers...)
	if a.status >= http.StatusMultipleChoices {
		e.Fatalf("%s %q got %d %s", line, headers, a.status, a.body)
	}
	return a
}

// expect compares a blob's content, a range of that with its checksum, and its blocks. Staged is nil unless it is the live one.
func (e endpoint) expect(name, query string, want state, staged map[string]string) {
	e.Helper()
	target := name + "?" + query
	if got := e.insist("GET "+target, ""); got.body != want.content || got.Get("x-ms-blob-type") != want.kind {
		e.Fatalf("%s is a %s of %.200q, and should be a %s of %.200q", target, got.Get("x-ms-blob-type"), got.body, want.kind, want.content)
	}
	if from := len(want.content) / 3; from > 0 {
		got := e.insist("GET "+target, "", "x-ms-range", fmt.Sprintf("bytes=%d-%d", from, len(want.content)), "x-ms-range-get-content-md5", "true")
		if got.body != want.content[from:] || got.Get("Content-MD5") != md5Of(got.body) {
			e.Fatalf("%s has %.200q from %d", target, got.body, from)
		}
	}
	if want.kind == blockBlob {
		e.expectBlocks(target, want.blocks, staged)
	}
}

func md5Of(content string) string {
	sum := md5.Sum([]byte(content))
	return base64.StdEncoding.EncodeToString(sum[:])
}

func (e endpoint) expectBlocks(target string, committed []block, staged map[string]string) {
	e.Helper()
	type listed struct {
		Name string
		Size int
	}
	var got, want struct {
		Committed   []listed `xml:"CommittedBlocks>Block"`
		Uncommitted []listed `xml:"UncommittedBlocks>Block"`
	}
	must.Succeed(e, xml.Unmarshal([]byte(e.insist("GET "+target+"&comp=blocklist&blocklisttype=all", "").body), &got))
	for _, k := range committed {
		want.Committed = append(want.Committed, listed{k.id, len(k.data)})
	}
	for _, id := range slices.Sorted(maps.Keys(staged)) {
		want.Uncommitted = append(want.Uncommitted, listed{id, len(staged[id])})
	}
	slices.SortFunc(got.Uncommitted, func(a, b listed) int { return strings.Compare(a.Name, b.Name) })
	if fmt.Sprint(got) != fmt.Sprint(want) {
		e.Fatalf("%s lists %v, and should list %v", target, got, want)
	}
}

// model makes random changes at an endpoint, and keeps what that should then show.
type model struct {
	endpoint
	*rand.Rand
	versioning bool
	renames    bool // A linked account has none.
	blobs      map[string]*history
}

// A name's first letter gives the type of its blobs.
var (
	names = []string{"a1", "a2", "b1", "b2", "b3", "p1", "p2"}
	kinds = map[byte]string{'a': appendBlob, 'b': blockBlob, 'p': pageBlob}
)

func newModel(e endpoint, seed uint64, versioning bool) *model {
	m := &model{endpoint: e, Rand: rand.New(rand.NewPCG(seed, 0)), versioning: versioning, blobs: map[string]*history{}}
	for _, name := range names {
		m.blobs[name] = &history{staged: map[string]string{}, kept: map[string]state{}}
	}
	return m
}

func (m *model) check(e endpoint, name string) {
	e.Helper()
	h := m.blobs[name]
	if h.live != nil {
		e.expect(name, "", *h.live, h.staged)
	} else if a := e.send("GET "+name, ""); a.status != http.StatusNotFound {
		e.Fatalf("%s has been deleted, and gets %d", name, a.status)
	} else if len(h.staged) > 0 {
		e.expectBlocks(name+"?", nil, h.staged)
	}
	for query, kept := range h.kept {
		e.expect(name, query, kept, nil)
	}
}

func (m *model) checkAll(e endpoint) {
	e.Helper()
	for _, name := range names {
		m.check(e, name)
	}
}

func pick[T any](m *model, from []T) T { return from[m.IntN(len(from))] }

func (m *model) text(length int) string {
	return strings.Repeat(string(rune('A'+m.IntN(58))), length)
}

// change makes some changes, and checks each name that it has changed.
func (m *model) change(count int) {
	for range count {
		name := pick(m, names)
		switch h, choice := m.blobs[name], m.IntN(16); {
		case choice < 3:
			m.copyTo(name)
		case h.live == nil && kinds[name[0]] != blockBlob:
			m.create(name)
		case h.live == nil || choice < 10:
			map[string]func(string){blockBlob: m.writeBlocks, appendBlob: m.appendTo, pageBlob: m.writePages}[kinds[name[0]]](name)
		case choice < 12:
			m.snapshot(name)
		case choice == 12:
			m.remove(name)
		case choice == 13 && m.renames:
			m.rename(name)
		case len(h.kept) > 0:
			query := pick(m, slices.Sorted(maps.Keys(h.kept)))
			m.insist("DELETE "+name+"?"+query, "")
			delete(h.kept, query)
		}
		m.check(m.endpoint, name)
	}
}

// supersede keeps the live blob as a version, if the account does.
func (m *model) supersede(h *history, by answer) {
	if h.live != nil && m.versioning {
		h.kept["versionid="+url.QueryEscape(h.version)] = *h.live
	}
	h.version = by.Get("x-ms-version-id")
}

func (m *model) replace(name string, with state, by answer) {
	h := m.blobs[name]
	m.supersede(h, by)
	h.live, h.staged = &with, map[string]string{}
}

func (m *model) create(name string) {
	created := state{kind: kinds[name[0]]}
	headers := []string{"x-ms-blob-type", created.kind}
	if created.kind == pageBlob {
		created.content = string(make([]byte, diskPages*blob.PageBytes))
		headers = append(headers, "x-ms-blob-content-length", strconv.Itoa(len(created.content)))
	}
	m.replace(name, created, m.insist("PUT "+name, "", headers...))
}

// anyState picks a blob, a snapshot or a version whose name begins with a prefix.
func (m *model) anyState(prefix string) (target string, s state, found bool) {
	states := map[string]state{}
	for name, h := range m.blobs {
		if strings.HasPrefix(name, prefix) && h.live != nil {
			states[name] = *h.live
		}
		for query, kept := range h.kept {
			if strings.HasPrefix(name, prefix) {
				states[name+"?"+query] = kept
			}
		}
	}
	if len(states) == 0 {
		return "", s, false
	}
	target = pick(m, slices.Sorted(maps.Keys(states)))
	return target, states[target], true
}

func (m *model) copyTo(name string) {
	source, s, found := m.anyState(name[:1])
	if !found {
		return
	}
	headers := []string{"x-ms-copy-source", m.address(source)}
	if s.kind == blockBlob && m.IntN(3) == 0 {
		headers = append(headers, "x-ms-requires-sync", "true", "x-ms-source-content-md5", md5Of(s.content))
	}
	m.replace(name, s, m.insist("PUT "+name, "", headers...))
}

func (m *model) stage(name, id string) {
	line := "PUT " + name + "?comp=block&blockid=" + url.QueryEscape(id)
	if source, s, found := m.anyState(""); found && s.content != "" && len(s.content) <= diskPages*blob.PageBytes && m.IntN(8) == 0 {
		m.insist(line, "", "x-ms-copy-source", m.address(source))
		m.blobs[name].staged[id] = s.content
		return
	}
	m.blobs[name].staged[id] = m.text(1 + m.IntN(1500))
	m.insist(line, m.blobs[name].staged[id])
}

// writeBlocks puts some blocks, and mostly commits a list of those and of committed ones.
func (m *model) writeBlocks(name string) {
	h, latest := m.blobs[name], map[string]string{}
	for range m.IntN(10) {
		m.stage(name, base64.StdEncoding.EncodeToString(fmt.Appendf(nil, "%03d", m.IntN(30))))
	}
	if h.live != nil {
		for _, k := range h.live.blocks {
			latest[k.id] = k.data
		}
	}
	maps.Copy(latest, h.staged)
	if len(latest) == 0 || m.IntN(3) == 0 {
		return
	}
	ids, list, committed := slices.Sorted(maps.Keys(latest)), "", state{kind: blockBlob}
	for range m.IntN(20) {
		id := pick(m, ids)
		list += "<Latest>" + id + "</Latest>"
		committed.blocks, committed.content = append(committed.blocks, block{id, latest[id]}), committed.content+latest[id]
	}
	m.replace(name, committed, m.insist("PUT "+name+"?comp=blocklist", "<BlockList>"+list+"</BlockList>"))
}

func (m *model) appendTo(name string) {
	for range m.IntN(8) {
		more := m.text(1 + m.IntN(700))
		m.insist("PUT "+name+"?comp=appendblock", more)
		m.blobs[name].live.content += more
	}
}

// writePages may do nothing but clear, so that a blob has many pieces and no data.
func (m *model) writePages(name string) {
	live, onlyClears := m.blobs[name].live, m.IntN(2) == 0
	for range m.IntN(16) {
		from, length := m.IntN(diskPages-2)*blob.PageBytes, (1+m.IntN(2))*blob.PageBytes
		action, body, pages := "clear", "", string(make([]byte, length))
		if !onlyClears && m.IntN(4) > 0 {
			action, body = "update", m.text(length)
			pages = body
		}
		m.insist("PUT "+name+"?comp=page", body, "x-ms-page-write", action, "x-ms-range", fmt.Sprintf("bytes=%d-%d", from, from+length-1))
		live.content = live.content[:from] + pages + live.content[from+length:]
	}
}

func (m *model) snapshot(name string) {
	h, a := m.blobs[name], m.send("PUT "+name+"?comp=snapshot", "")
	if h.live.kind == pageBlob && a.Get("x-ms-error-code") == "BlobTooFragmented" { // The reference has that limit.
		return
	} else if a.status != http.StatusCreated {
		m.Fatalf("a snapshot of %s got %d %s", name, a.status, a.body)
	}
	h.kept["snapshot="+url.QueryEscape(a.Get("x-ms-snapshot"))] = *h.live
	m.supersede(h, a)
}

func isSnapshot(query string, _ state) bool { return strings.HasPrefix(query, "snapshot=") }

func (m *model) remove(name string) {
	h := m.blobs[name]
	m.supersede(h, m.insist("DELETE "+name, "", "x-ms-delete-snapshots", "include"))
	h.live, h.staged = nil, map[string]string{}
	maps.DeleteFunc(h.kept, isSnapshot)
}

// rename takes the uncommitted blocks along. A file that has snapshots cannot be renamed.
func (m *model) rename(name string) {
	h, to := m.blobs[name], name[:1]+"1"
	if to == name {
		return
	}
	m.insist("DELETE "+name, "", "x-ms-delete-snapshots", "only")
	maps.DeleteFunc(h.kept, isSnapshot)
	m.insist("PUT "+to+"?mode=legacy", "", "x-ms-rename-source", "/scans/"+name)
	m.replace(to, *h.live, m.insist("HEAD "+to, ""))
	m.supersede(h, answer{})
	m.blobs[to].staged, h.staged, h.live = h.staged, map[string]string{}, nil
	m.check(m.endpoint, to)
}
