package backup

// A run takes what it is not given from the last entry, so that one which is started without its flags deletes nothing that the last one kept.

import (
	"cmp"
	"fmt"
	"time"
)

// terms say how a continuous backup runs.
type terms struct {
	Every time.Duration `json:"every_ns,omitempty"`
	// Keep is zero if no run is known to have settled it. Every instant then stays.
	Keep time.Duration `json:"keep_ns,omitempty"`
	// LeaseSeconds is zero unless a run was given one.
	LeaseSeconds float64 `json:"lease_s,omitempty"`
	// Cluster tells the cluster from its clones, which have the same [Origin].
	Cluster string `json:"cluster,omitempty"`
}

// after returns the terms of a run that was given some, and follows an entry.
func (t terms) after(last *entry) (terms, error) {
	t.Every = cmp.Or(t.Every, last.Terms.Every, last.Interval, DefaultInterval)
	t.Keep, t.LeaseSeconds = cmp.Or(t.Keep, last.Terms.Keep), cmp.Or(t.LeaseSeconds, last.Terms.LeaseSeconds)
	if !last.hasInstant() {
		t.Keep = cmp.Or(t.Keep, DefaultKeep)
	}
	if t.Keep != 0 && t.Keep < t.Every {
		return t, fmt.Errorf("--keep must be at least --every, but they would be %v and %v", t.Keep, t.Every)
	}
	return t, nil
}

// isOf reports whether an entry is known to be of a cluster, which has heard of the backup's rounds up to one.
// Release 0.6 named no cluster, but only the one that it backed up has heard of its last round.
func (e *entry) isOf(cluster string, heard uint64) bool {
	if e.Terms.Cluster == "" {
		return heard >= e.Round
	}
	return e.Terms.Cluster == cluster
}

// clusterName is never empty, even behind a proxy that hides it.
func (w *writer) clusterName() string { return cmp.Or(w.Client.ClusterName(), "unnamed") }

// settleTerms comes before the run writes the entry after one.
func (w *writer) settleTerms(last *entry) (err error) {
	cluster := w.clusterName()
	if !last.isOf(cluster, w.round) && w.movedTo != cluster {
		return w.errOtherCluster()
	}
	given := w.given
	given.Cluster = cluster
	w.terms, err = given.after(last)
	w.LeaseSeconds = new(cmp.Or(w.terms.LeaseSeconds, max(leastLease, 3*w.terms.Every).Seconds()))
	return err
}

// checkCluster ends the run if its client has followed the addresses to a cluster of another name.
func (w *writer) checkCluster() error {
	if w.clusterName() != w.terms.Cluster {
		return w.errOtherCluster()
	}
	return nil
}

func (w *writer) errOtherCluster() error {
	return fatalError{fmt.Errorf("%s may have the backup of another cluster, which has a past in common with this one, so it is left alone. "+
		"If this is a clone, choose another location. If it is that very cluster, even at new addresses, pass --moved-to %s", w.URL(""), w.clusterName())}
}

// keepForCopies returns the time by which copies grow stale.
func (t terms) keepForCopies() time.Duration { return cmp.Or(t.Keep, DefaultKeep) }
