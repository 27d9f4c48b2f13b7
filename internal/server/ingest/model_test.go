package ingest

import (
	"slices"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/quorum"
)

// The model has one span of a load, two uploads of it with different rows, and the three members of its range. A copy may arrive at any time
// after it was sent, or never, so no crash of its sender needs a step. Raft is taken as given: it acts whenever the members that have a replica are a quorum.

type flaw int

const (
	sound flaw = iota
	noDigest
	sentBeforeEntered
	publishedOnceEntered
	publishedOnOneCopy
	bootstrappedEmpty
	replayedFromEmpty
	lateCopyReplaces
	deletedOnlyAtTheEnd
	confirmedByItsCopy
)

// origin names the rows with which a replica began.
type origin uint8

const (
	noReplica origin = iota
	firstUpload
	secondUpload
	noRows
)

type modelDisk struct {
	origin  origin
	written bool // it has the write that follows the publication
}

type world struct {
	entered              origin // in the range map
	sent                 [noRows]bool
	led                  bool // the map has heard of a leader
	published, abandoned bool
	acknowledged         bool // the write

	disks       [3]modelDisk
	unconfirmed [3]bool
	image       modelDisk // of the first disk
	wentBack    bool
	counted     bool // the first disk, towards the write
}

func (w world) isQuorum(members int) bool {
	var d base.Descriptor
	for i := range w.disks {
		d.Replicas = append(d.Replicas, base.Replica{ID: base.NewReplicaID(base.FirstGeneration, base.NodeID(i+1))})
	}
	return quorum.Reached(d, func(node base.NodeID) quorum.State {
		switch i := node - 1; {
		case members>>i&1 == 0 || w.disks[i].origin == noReplica:
			return quorum.Silent
		case w.unconfirmed[i]:
			return quorum.Unconfirmed
		}
		return quorum.Confirmed
	})
}

func (w world) next(f flaw) (worlds []world) {
	step := func(possible bool, change func(*world)) {
		if n := w; possible {
			change(&n)
			worlds = append(worlds, n)
		}
	}
	for _, upload := range []origin{firstUpload, secondUpload} {
		step(w.entered == noReplica && !w.abandoned, func(n *world) { n.entered = upload })
		step(w.entered == upload || f == noDigest && w.entered != noReplica || f == sentBeforeEntered, func(n *world) { n.sent[upload] = true })
		for i, disk := range w.disks {
			step(w.sent[upload] && (disk.origin == noReplica || f == lateCopyReplaces), func(n *world) { n.disks[i] = modelDisk{origin: upload} })
		}
	}
	for i, disk := range w.disks {
		step(true, func(n *world) { n.unconfirmed[i] = true }) // a restart
		step(w.entered == noReplica || f == confirmedByItsCopy && disk.origin == noReplica, func(n *world) { n.unconfirmed[i] = false })
		step(w.abandoned && f != deletedOnlyAtTheEnd, func(n *world) { n.disks[i] = modelDisk{} })
		step(f == bootstrappedEmpty && w.entered != noReplica && disk.origin == noReplica, func(n *world) { n.disks[i].origin = noRows })
		step(f == replayedFromEmpty && disk.origin != noReplica, func(n *world) { n.disks[i].origin = noRows })
		for _, from := range w.disks {
			step(disk.origin == noReplica, func(n *world) { n.disks[i] = from }) // a snapshot
		}
	}
	for members := range 1 << len(w.disks) {
		step(w.isQuorum(members), func(n *world) { n.led = true })
		step(w.isQuorum(members) && w.published && !w.acknowledged, func(n *world) {
			n.acknowledged, n.counted = true, members&1 == 1 && w.disks[0].origin != noReplica
			for i := range n.disks {
				if members>>i&1 == 1 && w.disks[i].origin != noReplica {
					n.disks[i].written, n.unconfirmed[i] = true, false
				}
			}
		})
	}
	stored := w.led || f == publishedOnceEntered || f == publishedOnOneCopy && w.disks[0].origin != noReplica
	step(w.entered != noReplica && stored && !w.abandoned, func(n *world) { n.published = true })
	step(!w.published && !w.abandoned, func(n *world) {
		n.abandoned = true
		if f == deletedOnlyAtTheEnd {
			n.disks = [3]modelDisk{}
		}
	})
	step(!w.wentBack, func(n *world) { n.image = w.disks[0] })
	step(!w.wentBack, func(n *world) { n.disks[0], n.unconfirmed[0], n.wentBack = w.image, true, true })
	return worlds
}

const (
	otherRows = "a replica began with other rows than its part's"
	rowsLost  = "a published part is on no disk"
	writeLost = "an acknowledged write is on no disk"
	forgotten = "a replica that has lost a write is confirmed"
	leftOver  = "an abandoned load keeps a replica"
)

func (w world) fault(next []world) string {
	some := func(holds func(modelDisk) bool) bool { return slices.ContainsFunc(w.disks[:], holds) }
	switch {
	case w.entered != noReplica && some(func(d modelDisk) bool { return d.origin != noReplica && d.origin != w.entered }):
		return otherRows
	case w.published && !some(func(d modelDisk) bool { return d.origin == w.entered }):
		return rowsLost
	case w.acknowledged && !some(func(d modelDisk) bool { return d.written }):
		return writeLost
	case w.wentBack && w.counted && !w.disks[0].written && !w.unconfirmed[0]:
		return forgotten
	case w.abandoned && w.disks[1].origin != noReplica && !slices.ContainsFunc(next, func(n world) bool { return n.disks[1].origin == noReplica }):
		return leftOver
	}
	return ""
}

func search(f flaw) (fault string, states int) {
	seen := map[world]bool{{}: true}
	for queue := []world{{}}; len(queue) > 0; queue = queue[1:] {
		next := queue[0].next(f)
		if fault := queue[0].fault(next); fault != "" {
			return fault, len(seen)
		}
		for _, n := range next {
			if !seen[n] {
				seen[n], queue = true, append(queue, n)
			}
		}
	}
	return "", len(seen)
}

func TestThePartsOfALoadAreSafeAndEachRuleIsNeeded(t *testing.T) {
	for f, want := range map[flaw]string{
		sound: "", noDigest: otherRows, sentBeforeEntered: otherRows, bootstrappedEmpty: otherRows, replayedFromEmpty: otherRows,
		publishedOnceEntered: rowsLost, publishedOnOneCopy: rowsLost, lateCopyReplaces: writeLost, deletedOnlyAtTheEnd: leftOver,
		confirmedByItsCopy: forgotten,
	} {
		got, states := search(f)
		t.Logf("flaw %d: %d states", f, states)
		if got != want {
			t.Errorf("flaw %d gives %q, and should give %q", f, got, want)
		}
	}
}
