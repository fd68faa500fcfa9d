package extent

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"hash/crc32"
	"io"
	"time"

	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/wait"
	"strake/internal/wire"
)

// The file is censusFormat, a stream.Census in CBOR, and a checksum of both.
const (
	censusFile   = "census"
	censusFormat = 1

	censusTimeout  = 5 * time.Second
	censusRetry    = time.Second
	maxCensusBytes = 16 << 20
)

// census is a stream.Census as a node holds it. It never changes.
type census struct {
	stream.Census
	digest uint64
	stored []byte
}

func newCensus(c stream.Census) *census {
	stored := append([]byte{censusFormat}, wire.Marshal(c)...)
	return &census{c, c.Digest(), binary.LittleEndian.AppendUint32(stored, crc32.Checksum(stored, castagnoli))}
}

// noteCensus takes the digest that came with a heartbeat's answer. Disks that were attached since the last are served too.
func (n *Node) noteCensus(digest uint64) {
	held := n.census.Load()
	if digest != 0 && (held == nil || held.digest != digest) {
		n.censusChanged.Notify()
	}
	for _, s := range n.stores() {
		if s.census.Swap(held) != held {
			s.censusChanged.Notify()
		}
	}
}

func (n *Node) fetchCensuses() {
	for wait.For(n.ctx, n.censusChanged) {
		if fetched, err := stream.FetchCensus.CallWithin(n.ctx, censusTimeout, n.config.Leader, rpc.None{}); err == nil {
			n.census.Store(newCensus(fetched))
		} else {
			_ = wait.Sleep(n.ctx, censusRetry) // The loop sees the node's end.
		}
	}
}

func (n *Node) recallCensus(rpc.None) (all []stream.Census, err error) {
	if held := n.census.Load(); held != nil {
		return []stream.Census{held.Census}, nil
	}
	for _, s := range n.stores() {
		if s.status().Failure == "" {
			if found := s.loadCensus(); found != nil {
				all = append(all, found.Census)
			}
		}
	}
	return all, nil
}

func (s *store) keepCensus() {
	for wait.For(s.ctx, s.censusChanged) {
		for s.status().Failure != "" || s.saveCensus(s.census.Load()) != nil {
			if !s.sleep(censusRetry) {
				return
			}
		}
	}
}

func (s *store) saveCensus(c *census) error {
	if found := s.loadCensus(); found != nil && found.digest == c.digest {
		return nil
	}
	const draft = censusFile + ".new"
	file, err := s.fs.Create(draft)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(c.stored, 0)
	if err := cmp.Or(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return cmp.Or(s.fs.Rename(draft, censusFile), s.fs.SyncDir("."))
}

// loadCensus returns nil if there is none that can be read. Every other node has one too.
func (s *store) loadCensus() *census {
	file, err := s.fs.Open(censusFile)
	if err != nil {
		return nil
	}
	defer file.Close()
	stored, _ := io.ReadAll(io.NewSectionReader(file, 0, maxCensusBytes)) // The checksum says whether that was all.
	var c stream.Census
	if len(stored) <= 1+crc32.Size || wire.Unmarshal(stored[1:len(stored)-crc32.Size], &c) != nil {
		return nil
	}
	if found := newCensus(c); bytes.Equal(found.stored, stored) {
		return found
	}
	return nil
}
