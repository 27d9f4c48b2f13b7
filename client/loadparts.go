package client

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/url"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quarrytide/tidemark/internal/system/uplink"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

const (
	// loadBatchBytes, with the rest of a row, passes a proxy that takes 1 MiB, as nginx does.
	loadBatchBytes = 512 << 10
	// A node waits for the client between batches, and for the disks between parts, so it is sent several parts at once.
	partsPerNode, leastPartsAtOnce, mostPartsAtOnce = 4, 8, 128
	// partTries is how many builders may be lost with one part.
	partTries = 10
	// renewalsPerLease leaves time for a renewal to be tried again.
	renewalsPerLease = 6
	// longestRenewalPause allows for the cluster's shortening a lease, as it does when a part keeps a node from leaving.
	longestRenewalPause = 10 * time.Second
)

// LoadPart is a span of a table's keys, with all of its rows. It becomes one range.
type LoadPart struct {
	// From is the first key of the span, and To the first beyond it. Each is a key or a whole row, or nil for the table's start or end.
	From json.RawMessage `json:"from,omitempty"`
	To   json.RawMessage `json:"to,omitempty"`
	// AllowYearZero is as in [Op].
	AllowYearZero bool `json:"allow_year_zero,omitempty"`
	// Write writes the rows as NDJSON, sorted by key and without repeats. It is called again
	// if a node is lost, and must then write the same rows. If it fails, the part is not stored.
	Write func(io.Writer) error `json:"-"`
	// Load, if set, is the id of the load that the part is for. So one call can send the parts of all the loads of a [Restore].
	Load string `json:"-"`
}

// LoadPartBytes returns how much NDJSON each part of a table should have, so that its ranges neither split at once nor are too many.
func LoadPartBytes(tableBytes int64) int64 {
	// A range splits when it has over a MiB for each range of its table.
	const least, most, step = 3 << 20, 128 << 20, 3 << 18
	return min(max(int64(math.Sqrt(float64(tableBytes)*step)), least), most)
}

// SendParts stores some parts of a load, many at once, and renews the load's lease meanwhile. It skips a part whose span the load has stored,
// so calling it again resumes. Several clients may each send their own parts. onStored, unless it is nil, is given each part's index, one at a time.
func (c *Client) SendParts(ctx context.Context, load Load, parts []LoadPart, onStored func(i int)) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(min(max(partsPerNode*load.Nodes, leastPartsAtOnce), mostPartsAtOnce))
	go c.KeepLoad(ctx, load)
	window, still := uplink.NewWindow(partsPerNode), c.newStandstill()
	dealer := c.nodes.pick(nil, nil) // each node deals parts out in its own turn, so several would deal unevenly
	var reporting sync.Mutex
	for i, part := range parts {
		window.Enter()
		group.Go(func() error {
			defer window.Leave()
			err := c.sendPart(ctx, load, part, dealer, window, still)
			if err == nil && onStored != nil {
				reporting.Lock()
				defer reporting.Unlock()
				onStored(i)
			}
			return err
		})
	}
	return group.Wait()
}

// KeepLoad renews a load's lease until ctx ends.
func (c *Client) KeepLoad(ctx context.Context, load Load) {
	for wait.For(ctx, min(time.Duration(max(load.LeaseSeconds, 1)*float64(time.Second))/renewalsPerLease, longestRenewalPause)) == nil {
		_ = c.RenewLoad(ctx, load.ID) // if the load has ended, its parts fail
	}
}

// loadPartStatus is a node's answer about a part.
type loadPartStatus struct {
	Stored   *bool
	ID, Node string
}

func (c *Client) sendPart(ctx context.Context, load Load, part LoadPart, dealer *node, window *uplink.Window, still *standstill) error {
	for try := 1; ; try++ {
		path := loadPath(cmp.Or(part.Load, load.ID)) + "/parts"
		begun, err := exchange[loadPartStatus](ctx, c, call{method: http.MethodPost, path: path, prefer: dealer}, part)
		if err != nil || begun.ID == "" {
			return err
		}
		u := &upload{client: c, ctx: ctx, path: path + "/" + url.PathEscape(begun.ID), builder: c.nodes.learn(begun.Node), window: window, still: still}
		if err = part.Write(u); err == nil {
			u.finish()
		}
		switch {
		case u.err == nil:
			return err
		case CodeOf(u.err) != NotFound:
			return u.err
		case try == partTries:
			return errors.New("a part was lost again and again: " + u.err.Error()) // its code would say that the load has ended
		}
	}
}

// upload sends what is written to it to a part's builder, in batches of whole lines.
type upload struct {
	client  *Client
	ctx     context.Context
	path    string
	builder *node
	window  *uplink.Window
	still   *standstill // of all the call's parts, since they wait for each other

	unsent  []byte
	batches int
	err     error // the first
}

func (u *upload) Write(p []byte) (int, error) {
	for rest := p; len(rest) > 0 && u.err == nil; {
		if u.unsent == nil {
			u.unsent = make([]byte, 0, loadBatchBytes)
		}
		n := min(len(rest), loadBatchBytes-len(u.unsent))
		if n <= 0 { // one long row is a batch by itself
			line, _, _ := bytes.Cut(rest, []byte{'\n'})
			n = min(len(rest), len(line)+1)
		}
		u.unsent, rest = append(u.unsent, rest[:n]...), rest[n:]
		if len(u.unsent) >= loadBatchBytes {
			u.send(bytes.LastIndexByte(u.unsent, '\n') + 1)
		}
	}
	if u.err != nil {
		return 0, u.err
	}
	return len(p), nil
}

// send sends the first n bytes that are unsent. It does not use their memory again, since the transport may still be reading it.
func (u *upload) send(n int) {
	if n == 0 || u.err != nil {
		return
	}
	began := time.Now()
	_, u.err = u.client.do(u.ctx, &call{method: http.MethodPost, path: u.path + "/rows", query: fmt.Sprint("batch=", u.batches), body: u.unsent[:n], prefer: u.builder})
	u.window.Note(time.Since(began))
	u.still.noteProgress()
	u.batches++
	u.unsent = append(make([]byte, 0, loadBatchBytes), u.unsent[n:]...)
}

func (u *upload) finish() {
	u.send(len(u.unsent))
	for u.still.noteProgress(); u.err == nil; {
		var status loadPartStatus
		status, u.err = exchange[loadPartStatus](u.ctx, u.client, call{method: http.MethodPost, path: u.path + "/finish", prefer: u.builder}, nil)
		if status.Stored != nil && *status.Stored {
			u.still.noteProgress()
			return
		} else if u.err == nil {
			u.err = u.still.check(&Error{Code: Unavailable, Message: "the cluster has yet to store a part that it has been sent"})
		}
	}
}
