package extent

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"strake/internal/disk"
	"strake/internal/wait"
)

var errStuck = errors.New("it stopped answering as it was opened")

// opening is a disk that is being opened as the node starts.
type opening struct {
	disk  Disk
	fs    atomic.Pointer[disk.Watched] // Nil while the disk is prepared.
	ticks int                          // How many times hung has been called.

	done  chan struct{} // The rest is set once this is closed.
	store *store
	err   error
}

func (o *opening) run(node *Config) {
	d := o.disk
	if d.Prepare != nil {
		d = d.Prepare()
	}
	o.store, o.err = openWatched(node, d, o.fs.Store)
	close(o.done)
}

// discard closes a disk that is done, and is not to be used.
func (o *opening) discard() {
	o.store.stop()
	o.store.close()
}

// hung is to be called at each maintenanceInterval. A recovery that is long, but gets its answers, is not hung.
func (o *opening) hung() bool {
	o.ticks++
	waited := o.ticks
	if fs := o.fs.Load(); fs != nil {
		waited = fs.Sample()
	}
	return time.Duration(waited)*maintenanceInterval >= hungAfter
}

// awaitOpenings returns once every disk is done or, if one of them works, once the rest are hung.
func awaitOpenings(openings []*opening, progress wait.Signal) {
	ticker := time.NewTicker(maintenanceInterval)
	defer ticker.Stop()
	for ticked := false; ; {
		var waiting, hung int
		var working bool
		for _, o := range openings {
			if wait.Closed(o.done) {
				working = working || o.err == nil
				continue
			}
			waiting++
			if ticked && o.hung() {
				hung++
			}
		}
		if waiting == 0 || working && hung == waiting {
			return
		}
		select {
		case <-progress:
			ticked = false
		case <-ticker.C:
			ticked = true
		}
	}
}

// openDisks leaves a disk that hangs out of service until it answers.
func (n *Node) openDisks() error {
	var openings, late []*opening
	progress := wait.NewSignal()
	for _, d := range n.config.Disks {
		o := &opening{disk: d, done: make(chan struct{})}
		openings = append(openings, o)
		go func() { o.run(&n.config); progress.Notify() }()
	}
	awaitOpenings(openings, progress)
	var stores, added []*store
	var failures []error
	n.leftOpening = map[string]bool{}
	for _, o := range openings {
		switch done := wait.Closed(o.done); {
		case !done && o.disk.Unlisted:
			n.leftOpening[o.disk.Name], late = true, append(late, o)
		case !done:
			s, err := openStore(&n.config, Disk{Name: o.disk.Name, Hard: o.disk.Hard, Err: errStuck})
			s.stuck = true
			stores, failures, late = append(stores, s), append(failures, err), append(late, o)
		case o.disk.Unlisted && (o.err != nil || slices.ContainsFunc(added, func(s *store) bool { return s.isWholeCopyOf(o.store) })):
			o.discard()
		default:
			dropDuplicates(o.store, stores)
			stores, failures = append(stores, o.store), append(failures, o.err)
			if o.disk.Added {
				added = append(added, o.store)
			}
		}
	}
	if !slices.Contains(failures, nil) {
		return fmt.Errorf("opening the extents: %w", cmp.Or(errors.Join(failures...), errors.New("the node has no disk")))
	}
	n.attached.Store(&stores)
	for _, o := range late {
		go n.attachLate(o)
	}
	return nil
}

func (n *Node) attachLate(o *opening) {
	<-o.done
	n.changing.Take()
	defer n.changing.Release()
	if n.ctx.Err() != nil || o.disk.Unlisted {
		o.discard()
		delete(n.leftOpening, o.disk.Name)
		return
	}
	o.store.log.Info("the disk is answering again")
	n.attachLocked(o.store)
}
