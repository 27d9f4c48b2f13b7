package folder

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/identity"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

const (
	identityName = "identity.json"
	// firstFormatWithChecksum is the first in which an identity must have one.
	firstFormatWithChecksum = 3
)

// Identity says which node a store belongs to, and holds what the node needs to find its cluster again.
type Identity struct {
	Format  int         `json:"format"`
	Token   string      `json:"token"`
	Cluster string      `json:"cluster,omitempty"`
	Node    base.NodeID `json:"node,omitempty"` // zero until it has joined
	Members []meta.Node `json:"members,omitempty"`

	Role meta.NodeRole `json:"role,omitempty"`
	// Addr is where the node last ran. Moving is set in a folder of format 3 that was started there, and did not get to run.
	Addr   string `json:"addr,omitempty"`
	Moving bool   `json:"moving,omitempty"`
	// Moves is how often Addr has changed, or more.
	Moves uint32 `json:"moves,omitempty"`
	// These are an [identity.Lineage].
	LineageName uint32             `json:"lineage,omitempty"`
	Ancestors   []uint32           `json:"ancestors,omitempty"`
	Movers      []identity.Mover   `json:"movers,omitempty"`
	Earlier     [][]identity.Mover `json:"earlier_movers,omitempty"`
	// Boot ties the cluster's clock to one that nobody can set, until the machine starts again.
	Boot    Boot `json:"boot,omitzero"`
	Removed bool `json:"removed,omitempty"`
	// Genesis is the first state of the meta group, until its founder has stored that.
	Genesis []byte `json:"genesis,omitempty"`

	// LastNode and Former make an [identity.Roster] of Members.
	LastNode base.NodeID                  `json:"last_node,omitempty"`
	Former   map[base.NodeID]FormerMember `json:"left,omitempty"`
	// Runs has the latest known run of each other member.
	Runs map[base.NodeID]base.Run `json:"runs,omitempty"`
	// Empty lists the members that were down and held no replica. A start does not wait for them.
	Empty []base.NodeID `json:"empty,omitempty"`
	// LoneVoter says that the node was some range's only voter, so that no quorum would notice if its disk went back.
	LoneVoter bool `json:"lone_voter,omitempty"`

	// Reached is a Seq that the log has reached, so that a log which goes back by itself is noticed.
	Reached uint64 `json:"reached,omitempty"`
	// Marks is a copy of the log's from that time, in case the log is lost.
	Marks map[base.NodeID][]uint64 `json:"marks,omitempty"`
	// GapsAlone is the Alone of a [base.Skipped].
	GapsAlone base.Gaps `json:"gaps,omitempty"`
	// Forgot is the highest Seq that a peer has seen of the log, and that the log lacked.
	Forgot uint64 `json:"forgot,omitempty"`
	// MadeUp is the Seq below which nothing forgotten matters any more, since every replica has been confirmed or an operator has accepted the loss.
	MadeUp uint64 `json:"made_up,omitempty"`
	// Accepted has the gaps below MadeUp whose loss an operator has accepted, until every replica has been confirmed.
	Accepted base.Gaps `json:"accepted,omitempty"`
	// Shown is a Seq that a peer has seen of the log, and that the log lacked while the node voted alone, until an operator vouches.
	Shown uint64 `json:"shown,omitempty"`
	// Excused is that of an [identity.Self].
	Excused uint64 `json:"excused,omitempty"`
	// Uncalled is that of an [identity.Self].
	Uncalled bool `json:"uncalled,omitempty"`
	// Survivors is that of an [identity.Self].
	Survivors []string `json:"survivors,omitempty"`
	// Waivers has the starts that went on without some members, this node's own and others'.
	Waivers identity.Waivers `json:"waivers,omitempty"`

	Checksum uint32 `json:"checksum,omitempty"`
}

// FormerMember is what is kept of a [meta.Node] that has left.
type FormerMember struct {
	Token string `json:"token"`
}

// Boot is one run of a machine.
type Boot struct {
	ID    string    `json:"id"`
	Began base.Time `json:"began"`         // on the cluster's clock
	Era   uint32    `json:"era,omitempty"` // of that clock; see [meta.Era]
}

// Home returns the address at which a member last ran. The first formats have it only among the members'.
func (id Identity) Home() string {
	if i := slices.IndexFunc(id.Members, func(m meta.Node) bool { return m.ID == id.Node }); i >= 0 && (id.Addr == "" || id.Moving) {
		return id.Members[i].Addr
	}
	return id.Addr
}

// Roster returns the members, and those that have left.
func (id Identity) Roster() identity.Roster {
	r := identity.Roster{Members: id.Members, Last: id.LastNode}
	for _, node := range slices.Sorted(maps.Keys(id.Former)) {
		r.Former = append(r.Former, identity.Former{Node: node, Token: id.Former[node].Token})
	}
	return r
}

// SetRoster is the inverse of [Identity.Roster].
func (id *Identity) SetRoster(r identity.Roster) {
	id.Members, id.LastNode, id.Former = r.Members, r.Last, map[base.NodeID]FormerMember{}
	for _, m := range r.Former {
		id.Former[m.Node] = FormerMember{m.Token}
	}
}

// Lineage returns the part of the cluster's id that tells it from its clones.
func (id Identity) Lineage() identity.Lineage {
	return identity.Lineage{Name: id.LineageName, Ancestors: id.Ancestors, Movers: id.Movers, Earlier: id.Earlier}
}

// MoveTo puts the store at an address, in a lineage with its members. The runs that it knew were those of another lineage.
func (id *Identity) MoveTo(addr string, l identity.Lineage, r identity.Roster) {
	id.Addr, id.Moving, id.Runs, id.Uncalled = addr, false, nil, false
	id.LineageName, id.Ancestors, id.Movers, id.Earlier = l.Name, l.Ancestors, l.Movers, l.Earlier
	id.SetRoster(r)
}

// Skipped sorts the gaps in the log's Seqs.
func (id Identity) Skipped(all base.Gaps) base.Skipped {
	isAlone := func(gap [2]uint64) bool { return slices.Contains(id.GapsAlone, gap) }
	return base.Skipped{Alone: id.GapsAlone, InQuorum: slices.DeleteFunc(slices.Clone(all), isAlone)}
}

// NoteGap records the Seqs that the log has skipped at a start.
func (id *Identity) NoteGap(before, after uint64, alone bool) {
	if id.Excused > before { // an operator has accepted that this very gap hides something
		id.Excused = after
	}
	id.Reached = after
	if alone {
		id.GapsAlone = id.GapsAlone.With(before, after)
	}
}

// checksumOf covers every field of an identity's text, known or not, but for the epoch, which format 3 left out.
func checksumOf(text []byte) (uint32, error) {
	var fields map[string]json.RawMessage
	if err := json.Unmarshal(text, &fields); err != nil {
		return 0, err
	}
	delete(fields, "checksum")
	delete(fields, "epoch")
	plain, err := json.Marshal(fields) // which sorts them, and drops spaces
	return crc32.ChecksumIEEE(plain), err
}

// read returns the saved identity, or none at all if a part of it is doubtful.
func (f *Folder) read() (Identity, error) {
	text, err := f.readFile(f.Data(identityName))
	if err != nil {
		return Identity{}, err
	}
	return f.decode(text)
}

func (f *Folder) decode(text []byte) (Identity, error) {
	var id Identity
	sum, err := checksumOf(text)
	switch err = errors.Join(err, json.Unmarshal(text, &id)); {
	case err != nil:
		return Identity{}, fmt.Errorf("%w: %s: %w", ErrDamaged, identityName, err)
	case id.Checksum != sum && (id.Checksum != 0 || id.Format >= firstFormatWithChecksum):
		return Identity{}, fmt.Errorf("%w: %s does not match its checksum", ErrDamaged, identityName)
	case id.Format < oldestDiskFormat || id.Format > int(f.Latest):
		return Identity{}, fmt.Errorf("%s has disk format %d, and this release reads formats %d to %d", f.dir, id.Format, oldestDiskFormat, f.Latest)
	}
	return id, nil
}

// write saves an identity. The caller holds f.mu.
func (f *Folder) write(id Identity) error {
	draft := f.Data(identityName + ".new")
	var text []byte
	for _, step := range []func() error{
		func() (err error) { text, err = json.Marshal(id); return err },
		func() (err error) { id.Checksum, err = checksumOf(text); return err },
		func() (err error) { text, err = json.MarshalIndent(id, "", "  "); return err },
		func() error { return f.writeFile(draft, text) },
		func() error { return f.fs.Rename(draft, f.Data(identityName)) },
		func() error { return f.syncDir(f.Data()) },
	} {
		if err := step(); err != nil {
			return fmt.Errorf("save the node's identity: %w", err)
		}
	}
	f.identity = id
	f.settled.Store(&id)
	return nil
}
