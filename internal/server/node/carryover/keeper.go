package carryover

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/identity"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/route"
	"github.com/quarrytide/tidemark/internal/server/folder"
	"github.com/quarrytide/tidemark/internal/server/node/peers"
	"github.com/quarrytide/tidemark/internal/storage/quorum"
	"github.com/quarrytide/tidemark/internal/storage/raftlog"
	"github.com/quarrytide/tidemark/internal/storage/replica"
	"github.com/quarrytide/tidemark/internal/system/bootfile"
	"github.com/quarrytide/tidemark/internal/system/boottime"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

const (
	// renewEvery is how often the marker takes in new confirmations and witnesses. One that lags only leaves the successor fewer.
	renewEvery = 250 * time.Millisecond
	// spansPerSecond bounds that work on a node with many replicas.
	spansPerSecond = 10_000
)

// Config is the parts of a node that a [Keeper] works with.
type Config struct {
	Zone   string
	Clock  boottime.Clock
	Folder *folder.Folder
	Book   *route.Book
	Peers  *peers.Service
	Logger *slog.Logger
	// Log returns the node's log, or nil while that is not open.
	Log func() *raftlog.Log
	// OpenBootFile is [bootfile.Open] on the node's machine.
	OpenBootFile func(name string) (bootfile.File, error)
}

// Keeper finds the last word of a storage node's last process, and leaves that of this one.
type Keeper struct {
	cfg  Config
	life context.Context

	mu     sync.Mutex
	marker *marker // nil if the machine keeps none
	word   Word    // this process's
	erased bool
}

// New returns a keeper that has the marker until ctx ends.
func New(ctx context.Context, cfg Config) *Keeper { return &Keeper{cfg: cfg, life: ctx} }

// open takes the store's marker. No clone of the folder on this machine has it meanwhile.
func (k *Keeper) open() {
	if k.marker != nil || k.cfg.Folder.Role() != meta.StorageNode {
		return
	}
	name := sha256.Sum256([]byte(k.cfg.Folder.Identity().Token))
	file, err := k.cfg.OpenBootFile(hex.EncodeToString(name[:16]))
	if err != nil {
		k.cfg.Logger.Info("this node keeps no marker, so after a crash its replicas must be confirmed anew", "cause", err)
		return
	}
	k.marker = &marker{file: file}
	context.AfterFunc(k.life, func() { _ = file.Close() })
}

// Find returns the last process's word, if it left one that fits the log, or else nil. It has the peers asked to grant a farewell.
// It renews a marker, which must outlast the wait for the peers, and a crash during that.
func (k *Keeper) Find() *Word {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.open()
	self, log := k.cfg.Peers.Facts(), k.cfg.Log()
	word, marked := decodeWord(k.cfg.Folder.Farewell()), k.marker.read()
	if word == nil || marked != nil && marked.Run > word.Run {
		word = marked
	}
	if word == nil || !word.Fits(self, log.Gaps().End()) {
		return nil
	}
	if word.Farewell {
		k.cfg.Peers.Claim(word.Successor())
	}
	renewed := word.Renew(k.cfg.Clock.Uptime())
	if renewed && word == marked {
		k.marker.write(*word)
	}
	return word
}

// Farewell returns an earlier process's farewell until that has lapsed, and otherwise nil.
func (k *Keeper) Farewell() *identity.LastWord {
	if word := decodeWord(k.cfg.Folder.Farewell()); word != nil {
		return &word.LastWord
	}
	return nil
}

// Begin starts the marker of a run, before that has told any peer anything. inherited is the word that the run succeeds, or nil.
func (k *Keeper) Begin(run uint64, inherited *Word) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.cfg.Peers.Claim(0)
	if inherited != nil && inherited.Farewell && !inherited.Replaces {
		k.cfg.Folder.DropFarewell() // it has been granted, so no vouch need wait for it
	}
	k.open()
	log := k.cfg.Log()
	k.word = Word{LastWord: identity.LastWord{Token: k.cfg.Folder.Identity().Token, Line: log.Gaps().End(), Run: run}}
	if inherited != nil {
		k.word.Trust, k.word.Witnesses = inherited.Trust, inherited.Witnesses
	}
	if k.marker == nil {
		return
	}
	if err := log.Track(k.marker.setSeq); err != nil {
		k.cfg.Logger.Warn("could not write this node's marker", "error", err)
		k.marker.erase()
		k.marker = nil
		return
	}
	k.writeMarker()
}

// writeMarker starts the marker's life afresh. The caller holds k.mu.
func (k *Keeper) writeMarker() {
	k.word.Lapse = k.cfg.Clock.Uptime() + identity.MarkerLife
	k.marker.write(k.word)
}

// dropLapsedFarewell leaves the last process's farewell in place until it has lapsed, since the next must know if one may still be granted.
func (k *Keeper) dropLapsedFarewell() {
	if wait.For(k.life, identity.FarewellLife+identity.LapseMargin) != nil {
		return
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if !k.erased { // or else it may be this process's own
		k.cfg.Folder.DropFarewell()
	}
}

// Run keeps the marker up to date.
func (k *Keeper) Run(host *replica.Host) {
	go k.dropLapsedFarewell()
	for pause := renewEvery; k.marker != nil && wait.For(k.life, pause) == nil; {
		trust := host.DiskTrust()
		var witnesses []uint64
		for _, m := range meta.StorageNode.Among(k.candidates(host)) {
			if process := k.cfg.Book.Transport.Run(m.ID).Process; process != 0 && !slices.Contains(k.cfg.Book.Down(), m.ID) {
				witnesses = append(witnesses, process)
			}
		}
		k.renew(trust, witnesses)
		pause = renewEvery + time.Duration(len(trust.Spans))*time.Second/spansPerSecond
	}
}

func (k *Keeper) renew(trust replica.DiskTrust, witnesses []uint64) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.erased || k.life.Err() != nil {
		return
	}
	k.word.Trust = trust
	if len(witnesses) > 0 { // or else it is cut off just now
		k.word.Witnesses = witnesses
	}
	k.writeMarker()
}

// candidates returns the members that may be witnesses. If the meta group is a pair with this node, that is only the partner,
// since no other need hear of a later line, and a give-up would let the successor go on without it.
func (k *Keeper) candidates(host *replica.Host) []meta.Node {
	var group base.Descriptor
	if r := host.Replica(base.MetaRange); r != nil {
		group = r.Descriptor()
	}
	stays := func(node base.NodeID) bool {
		member, present := group.On(node)
		return present && !member.Learner && !member.Joining && !member.Leaving
	}
	return slices.DeleteFunc(k.cfg.Book.Latest(k.cfg.Peers.Roster().Members), func(m meta.Node) bool {
		return m.ID == host.Node || m.Lost || quorum.HasPair(group) && stays(host.Node) && !stays(m.ID)
	})
}

// Erase leaves the next process no marker.
func (k *Keeper) Erase() {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.erased = true
	k.marker.erase()
}

// Witnesses are the peers that are to grant a farewell.
type Witnesses struct {
	processes []uint64
	addrs     []string
	lapses    []time.Duration
}

// CallWitnesses returns the peers that answer now. The storage nodes of its own zone, which may well stop with it, are left out if it has others.
func (k *Keeper) CallWitnesses(ctx context.Context, host *replica.Host) (w Witnesses) {
	if k.cfg.Folder.Role() != meta.StorageNode || k.cfg.Folder.Version() < identity.SuccessionsSince {
		return w
	}
	members := k.candidates(host)
	inZone := func(m meta.Node) bool { return m.Zone == k.cfg.Zone && m.Role == meta.StorageNode }
	if others := slices.DeleteFunc(slices.Clone(members), inZone); len(meta.StorageNode.Among(others)) > 1 {
		members = others
	}
	members = slices.DeleteFunc(members, func(m meta.Node) bool { return !k.cfg.Book.Alive(m.ID) })
	var addrs []string
	for _, m := range members {
		addrs = append(addrs, m.Addr)
	}
	answers := k.cfg.Peers.Ask(ctx, addrs)
	for _, m := range members {
		if r, answered := answers[m.Addr]; answered && r.Token == m.Token && r.Running && r.Clock != 0 {
			w.processes, w.addrs = append(w.processes, r.Process), append(w.addrs, m.Addr)
			w.lapses = append(w.lapses, r.Clock+identity.FarewellLife)
		}
	}
	return w
}

// LeaveFarewell seals the host, and puts a word on the disk in the marker's place. It outlasts a reboot. The marker must go first, since it would need fewer witnesses.
func (k *Keeper) LeaveFarewell(host *replica.Host, w Witnesses) {
	if len(w.processes) == 0 {
		return
	}
	k.Erase()
	word := k.word
	word.Trust = host.Seal()
	word.Seq, word.Farewell, word.Replaces = k.cfg.Log().Seq(), true, k.Farewell() != nil
	word.Witnesses, word.Addrs, word.Lapses = w.processes, w.addrs, w.lapses
	if err := k.cfg.Folder.SaveFarewell(word.encode()); err != nil {
		k.cfg.Logger.Warn("could not leave a farewell, so this node's replicas must be confirmed anew", "error", err)
	}
}
