package folder

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

const (
	identityName = "identity.json"
	// firstFormatWithChecksum is the first in which an identity must have one.
	firstFormatWithChecksum = 3
	keptGaps                = 64
)

// Identity says which node a store belongs to, and holds what the node needs to find its cluster again.
type Identity struct {
	Format  int         `json:"format"`
	Token   string      `json:"token"`
	Cluster string      `json:"cluster,omitempty"`
	Node    base.NodeID `json:"node,omitempty"` // zero until it has joined
	Members []meta.Node `json:"members,omitempty"`

	Role meta.NodeRole `json:"role,omitempty"`
	// Addr is where the node last started, and Moves is how often that has changed since it joined.
	Addr  string `json:"addr,omitempty"`
	Moves uint32 `json:"moves,omitempty"`
	// Moving is set from a change of Addr until peers have vouched for the store.
	Moving bool `json:"moving,omitempty"`
	// Lineage is the random name that the cluster took when it last started at new addresses, or zero. It tells a copied
	// cluster from its original, and from any other copy. Ancestors lists its earlier names.
	Lineage   uint32   `json:"lineage,omitempty"`
	Ancestors []uint32 `json:"ancestors,omitempty"`
	// Proposal is the name that a moving store wants for the next lineage, or zero. Once it is Firm, others may act on it.
	Proposal uint32 `json:"proposal,omitempty"`
	Firm     bool   `json:"firm,omitempty"`
	// Boot ties the cluster's clock to one that nobody can set, until the machine starts again.
	Boot    Boot `json:"boot,omitzero"`
	Removed bool `json:"removed,omitempty"`
	// Genesis is the first state of the meta group, until its founder has stored that.
	Genesis []byte `json:"genesis,omitempty"`

	// LastNode is the highest id that Members has ever had. Ids are given out in order, so one up to it that Members lacks has left.
	LastNode base.NodeID `json:"last_node,omitempty"`
	// Former has the members that are known to have left.
	Former map[base.NodeID]FormerMember `json:"left,omitempty"`
	// Empty lists the members that were down and held no replica. A start does not wait for them.
	Empty []base.NodeID `json:"empty,omitempty"`
	// LoneVoter says that the node was the meta group's only voter, so that the cluster can run on no other.
	LoneVoter bool `json:"lone_voter,omitempty"`

	// Reached is a Seq that the log has reached, so that a log which goes back by itself is noticed.
	Reached uint64 `json:"reached,omitempty"`
	Gaps    Gaps   `json:"gaps,omitempty"`
	// Hearsay lists the latest gaps of the other storage nodes.
	Hearsay []base.Gap `json:"hearsay,omitempty"`
	// Objection, if it is set, is this store's proof that the cluster has gone on without acknowledged writes.
	Objection string `json:"objection,omitempty"`

	// Doubt, if it is set, is why the store must not serve until an operator has answered for it.
	Doubt string `json:"doubt,omitempty"`

	// File is the file that this identity was saved in. Each save makes a new one, so one that was copied, or put back, names another.
	File birthmark `json:"file,omitzero"`
	// Birthmark did that job in formats 1 and 2. It is the change time of a file that is never written again.
	Birthmark int64  `json:"birthmark,omitempty"`
	Checksum  uint32 `json:"checksum,omitempty"`
}

// FormerMember is what is kept of a [meta.Node] that has left.
type FormerMember struct {
	Token  string `json:"token"`
	Joined uint64 `json:"joined,omitempty"`
}

// Boot is one run of a machine.
type Boot struct {
	ID    string    `json:"id"`
	Began base.Time `json:"began"`         // on the cluster's clock
	Era   uint32    `json:"era,omitempty"` // of that clock; see [meta.Era]
}

// Gaps lists the Seqs that the log skipped at its latest starts, each as the one before and the one after.
// A peer that saw a Seq in a gap saw a run which the log has forgotten, however far the log has come since.
type Gaps [][2]uint64

// Hold reports whether a Seq was skipped.
func (g Gaps) Hold(seq uint64) bool {
	return slices.ContainsFunc(g, func(gap [2]uint64) bool { return base.Gap{Before: gap[0], After: gap[1]}.Holds(seq) })
}

// With returns a new list that ends with one more gap.
func (g Gaps) With(before, after uint64) Gaps {
	return append(slices.Clone(g[max(len(g)+1-keptGaps, 0):]), [2]uint64{before, after})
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
	case id.Checksum != sum && (id.Checksum != 0 || id.Format >= firstFormatWithChecksum || id.File != birthmark{}):
		return Identity{}, fmt.Errorf("%w: %s does not match its checksum", ErrDamaged, identityName)
	case id.Format < oldestDiskFormat || id.Format > diskFormat:
		return Identity{}, fmt.Errorf("%s has disk format %d, and this release reads formats %d to %d", f.dir, id.Format, oldestDiskFormat, diskFormat)
	}
	return id, nil
}

// write saves an identity. The caller holds f.mu.
func (f *Folder) write(id Identity) error {
	if id.Node != 0 && f.identity.Node != 0 {
		for _, m := range f.identity.Members {
			id.LastNode = max(id.LastNode, m.ID)
			if !slices.ContainsFunc(id.Members, func(o meta.Node) bool { return o.ID == m.ID }) {
				former := map[base.NodeID]FormerMember{} // earlier copies of the identity share the old map
				maps.Copy(former, id.Former)
				id.Former, former[m.ID] = former, FormerMember{m.Token, m.Joined}
			}
		}
	}
	draft := f.Data(identityName + ".new")
	encode := func() (text []byte, err error) {
		if !f.copied { // a copy stays one until it is accepted
			if id.File, err = f.birthmarkOf(draft); err != nil {
				return nil, err
			}
		}
		if text, err = json.Marshal(id); err != nil {
			return nil, err
		}
		if id.Checksum, err = checksumOf(text); err != nil {
			return nil, err
		}
		return json.MarshalIndent(id, "", "  ")
	}
	for _, step := range []func() error{
		func() error { return f.writeFile(draft, encode) },
		func() error { return f.fs.Rename(draft, f.Data(identityName)) },
		func() error { return f.syncDir(f.Data()) },
	} {
		if err := step(); err != nil {
			return fmt.Errorf("save the node's identity: %w", err)
		}
	}
	f.identity = id
	return nil
}
