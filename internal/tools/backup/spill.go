package backup

import (
	"bytes"
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync/atomic"

	"github.com/klauspost/compress/s2"

	"github.com/quarrytide/tidemark/internal/format/schema"
)

// A block of changes is as short as an index of mostBlocks allows, since a span reads one of each round that has any near its keys.
const leastBlockBytes, mostBlocks = 4 << 10, 1 << 20

var (
	upsertPrefix = []byte(`{"` + schema.OpColumn + `":"` + schema.Upsert + `",`)
	deletePrefix = []byte(`{"` + schema.OpColumn + `":"` + schema.Delete + `",`)

	errNoChange = errors.New("a file of changes has a line that is no change, or is out of order")
)

// spill keeps the changes of a restore, which may be larger than memory, in a temporary file.
// That has no name, and is encrypted with a key that only this process has.
type spill struct {
	file       *os.File
	size       atomic.Int64
	cipher     cipher.AEAD
	blockBytes int
}

// block is some consecutive changes of one round. Each is a key and then a row, both after their lengths. A deleted row is empty.
type block struct {
	first, last []byte // keys
	offset      int64
	size, text  int // as it is stored, and as changes
}

func (s *spill) open() error {
	key := make([]byte, 32)
	rand.Read(key)
	keyed, err := aes.NewCipher(key)
	if err != nil {
		return err
	}
	if s.cipher, err = cipher.NewGCM(keyed); err != nil {
		return err
	}
	if s.file, err = os.CreateTemp("", "tidemark-changes-*"); err != nil {
		return err
	}
	return os.Remove(s.file.Name())
}

func (s *spill) close() {
	if s.file != nil {
		_ = s.file.Close() // it has no name
	}
}

func (s *spill) nonce(offset int64) []byte {
	return binary.BigEndian.AppendUint64(make([]byte, s.cipher.NonceSize()-8, s.cipher.NonceSize()), uint64(offset))
}

func (s *spill) write(b block, changes []byte) (block, error) {
	packed := s2.Encode(nil, changes)
	b.size, b.text = len(packed)+s.cipher.Overhead(), len(changes)
	b.offset = s.size.Add(int64(b.size)) - int64(b.size)
	if _, err := s.file.WriteAt(s.cipher.Seal(packed[:0], s.nonce(b.offset), packed, nil), b.offset); err != nil {
		return b, fmt.Errorf("the changes need room in $TMPDIR: %w", err)
	}
	return b, nil
}

func (s *spill) read(b block) ([]byte, error) {
	stored := make([]byte, b.size)
	if _, err := s.file.ReadAt(stored, b.offset); err != nil {
		return nil, err
	}
	packed, err := s.cipher.Open(stored[:0], s.nonce(b.offset), stored, nil)
	if err != nil {
		return nil, fmt.Errorf("the temporary file of changes is damaged: %w", err)
	}
	return s2.Decode(nil, packed)
}

// gather fetches and checks the changes of some tables, and returns an overlay for each.
func (s *spill) gather(ctx context.Context, from store, ids Identities, tables []Table) ([]overlay, error) {
	type fetch struct {
		TablePart
		table, round int
		blocks       []block
	}
	var fetches []fetch
	var total int64
	overlays := make([]overlay, len(tables))
	for i, t := range tables {
		compiled, err := schema.Compile(t.Definition)
		if err != nil {
			return nil, err
		}
		overlays[i] = overlay{spill: s, table: compiled, rounds: make([][]block, len(t.changes))}
		for round, parts := range t.changes {
			for _, p := range parts {
				fetches, total = append(fetches, fetch{TablePart: p, table: i, round: round}), total+p.Bytes
			}
		}
	}
	if fetches == nil {
		return overlays, nil
	}
	s.blockBytes = int(max(leastBlockBytes, total/mostBlocks))
	if err := s.open(); err != nil {
		return nil, err
	}
	err := each(ctx, fetches, func(ctx context.Context, f *fetch) error {
		return f.unpack(ctx, from, ids, func(text io.Reader) (err error) {
			f.blocks, err = s.take(overlays[f.table].table, text)
			return err
		})
	})
	for _, f := range fetches {
		round := &overlays[f.table].rounds[f.round]
		*round = append(*round, f.blocks...)
	}
	return overlays, err
}

// take stores some changes, which are in key order.
func (s *spill) take(table *schema.Table, text io.Reader) (blocks []block, _ error) {
	var open block
	var changes []byte
	flush := func() error {
		if len(changes) == 0 {
			return nil
		}
		b, err := s.write(open, changes)
		blocks, changes = append(blocks, b), changes[:0]
		return err
	}
	err := eachLine(text, func(line []byte) error {
		key, err := table.RoutingKey(line)
		cells, isUpsert := bytes.CutPrefix(line, upsertPrefix)
		if err != nil || !isUpsert && !bytes.HasPrefix(line, deletePrefix) || open.last != nil && bytes.Compare(key, open.last) <= 0 {
			return errNoChange
		}
		open.last = slices.Clone(key)
		if len(changes) == 0 {
			open.first = open.last
		}
		changes = append(binary.AppendUvarint(changes, uint64(len(key))), key...)
		if isUpsert {
			changes = append(append(binary.AppendUvarint(changes, uint64(1+len(cells))), '{'), cells...)
		} else {
			changes = append(changes, 0)
		}
		if len(changes) < s.blockBytes {
			return nil
		}
		return flush()
	})
	if err == nil {
		err = flush()
	}
	return blocks, err
}
