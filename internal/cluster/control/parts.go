package control

import (
	"bytes"
	"crypto/sha256"
	"math/rand/v2"
	"slices"

	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

// A catalog of more than a page goes to the nodes in parts, which are named by their hashes. Each heartbeat says which parts the node
// has, and each briefing brings a page of those that it lacks. So no message is large, a change costs only the parts around it,
// and what has arrived is kept across newer versions and other leaders. See journal/bugs/catalog-slow-link.md.
const (
	leastPartBytes, mostPartBytes = 16 << 10, 128 << 10
	// A part ends where a hash of the last 64 bytes begins with cutBits zeros, or failing that where it is lowest. An edit therefore moves no cut that is far from it.
	cutBits = 15
)

// gear is what each byte adds to that hash.
var gear = func() (table [256]uint64) {
	random := rand.NewPCG(1, 1)
	for i := range table {
		table[i] = random.Uint64()
	}
	return table
}()

type catalogPart struct {
	id   PartID
	text []byte
}

func idOf(text []byte) PartID {
	sum := sha256.Sum256(text)
	return PartID(sum[:len(PartID{})])
}

// cutIntoParts returns nil for an encoded catalog that fits in a page.
func cutIntoParts(encoded []byte) (parts []catalogPart) {
	if len(encoded) <= meta.PageBytes {
		return nil
	}
	for len(encoded) > 0 {
		text := encoded[:firstCut(encoded)]
		parts, encoded = append(parts, catalogPart{idOf(text), text}), encoded[len(text):]
	}
	return parts
}

func firstCut(encoded []byte) (cut int) {
	hash, lowest := uint64(0), ^uint64(0)
	for i, b := range encoded[:min(len(encoded), mostPartBytes)] {
		hash = hash<<1 + gear[b]
		switch {
		case i+1 < leastPartBytes:
		case hash>>(64-cutBits) == 0:
			return i + 1
		case hash <= lowest:
			cut, lowest = i+1, hash
		}
	}
	if len(encoded) <= mostPartBytes {
		return len(encoded)
	}
	return cut
}

// outline lists some parts, with the text of a page of those that a node lacks.
func outline(parts []catalogPart, has []PartID) *Outline {
	had := map[PartID]bool{}
	for _, id := range has {
		had[id] = true
	}
	o, room := new(Outline), meta.PageBytes
	for _, p := range parts {
		o.Parts = append(o.Parts, p.id)
		if !had[p.id] && room > 0 {
			o.Texts, had[p.id], room = append(o.Texts, p.text), true, room-len(p.text)
		}
	}
	return o
}

// Assembly is the last catalog that a node has been sent, and the parts of a large one.
type Assembly struct {
	texts   map[PartID][]byte
	ids     []PartID
	catalog *meta.Catalog
	edition EditionID
}

// Edition returns what to put in [Heartbeat.Edition].
func (a *Assembly) Edition() EditionID { return a.edition }

// Has returns what to put in [Heartbeat.Parts].
func (a *Assembly) Has() []PartID { return a.ids }

// Complete sets the Catalog of a briefing that has [Edits], or an [Outline] whose parts have all arrived. It reports whether any are yet to come.
func (a *Assembly) Complete(b *Briefing) (incomplete bool, err error) {
	switch {
	case b.Catalog != nil:
		*a = Assembly{}
	case b.Edits != nil:
		b.Catalog = b.Edits.on(a.catalog)
	case b.Outline != nil:
		incomplete, err = a.assemble(b)
	}
	if b.Catalog != nil {
		a.catalog, a.edition = b.Catalog, b.Edition
	}
	return incomplete, err
}

func (a *Assembly) assemble(b *Briefing) (incomplete bool, _ error) {
	arrived := map[PartID][]byte{}
	for _, text := range b.Outline.Texts {
		arrived[idOf(text)] = text
	}
	next, texts := Assembly{texts: map[PartID][]byte{}}, make([][]byte, len(b.Outline.Parts))
	for i, id := range b.Outline.Parts {
		texts[i] = a.texts[id]
		if texts[i] == nil {
			texts[i] = arrived[id]
		}
		if texts[i] != nil && next.texts[id] == nil {
			next.texts[id], next.ids = texts[i], append(next.ids, id)
		}
	}
	*a = next
	if slices.ContainsFunc(texts, func(text []byte) bool { return text == nil }) {
		b.Progress = nil // it follows a catalog that the node does not have
		return true, nil
	}
	b.Catalog = new(meta.Catalog)
	_, err := b.Catalog.UnmarshalMsg(bytes.Join(texts, nil))
	return false, err
}
