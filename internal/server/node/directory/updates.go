package directory

import (
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/control"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

// The methods in this file are for the node's one sender of heartbeats.

// HeartbeatWanted has a token if a heartbeat should go now.
func (d *Directory) HeartbeatWanted() <-chan struct{} { return d.wanted }

// BeginHeartbeat is called before a heartbeat is made. answered lets the refreshes return that were asked for until then.
func (d *Directory) BeginHeartbeat() (answered func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	waiting := d.next
	d.next = make(chan struct{})
	return func() { close(waiting) }
}

// Publish replaces the view. That does not make it current.
func (d *Directory) Publish(view *meta.View) { d.view.Store(view) }

// SetTerm says in which term the meta leader sent the view that has just been published.
func (d *Directory) SetTerm(term uint64) { d.term.Store(term) }

// Renew keeps the view current for [control.ViewTime] from the [boottime.Now] at which an answered heartbeat was sent.
func (d *Directory) Renew(sent time.Duration) { d.goodTo.Store(int64(sent + control.ViewTime)) }

// SetFull takes the nodes that have no disk left.
func (d *Directory) SetFull(nodes []base.NodeID) { d.full.Store(&nodes) }
