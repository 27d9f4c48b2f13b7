package deltalog

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"

	"github.com/quarrytide/tidemark/internal/format/parquetfile"
)

// Checkpoint returns the snapshot as a checkpoint, and the text of [LastCheckpoint] for it. It leaves out the tombstones from before some time.
func (s *Snapshot) Checkpoint(tombstonesSince int64) (file, last []byte, _ error) {
	actions := []Action{{Protocol: &s.Protocol}, {Metadata: &s.Metadata}}
	for _, id := range slices.Sorted(maps.Keys(s.txns)) {
		actions = append(actions, Action{Txn: new(s.txns[id])})
	}
	for _, path := range slices.Sorted(maps.Keys(s.Files)) {
		add := s.Files[path]
		add.DataChange = false
		actions = append(actions, Action{Add: &add})
	}
	for _, path := range slices.Sorted(maps.Keys(s.tombstones)) {
		if at := s.tombstones[path].DeletionTimestamp; at >= tombstonesSince {
			actions = append(actions, Action{Remove: &Remove{Path: path, DeletionTimestamp: at}})
		}
	}
	var out bytes.Buffer
	err := parquet.Write(&out, actions, parquet.Compression(&parquet.Snappy), parquet.DataPageVersion(1), parquet.DefaultEncodingFor(parquet.ByteArray, &parquet.Plain))
	return out.Bytes(), fmt.Appendf(nil, `{"version":%d,"size":%d}`+"\n", s.Version, len(actions)), err
}

// DecodeCheckpoint returns the actions of a checkpoint, or of one of its parts.
func DecodeCheckpoint(file []byte) (actions []Action, err error) {
	defer func() {
		if cause := recover(); cause != nil { // the library panics on some damaged files
			actions, err = nil, fmt.Errorf("it is damaged: %v", cause)
		}
	}()
	opened, err := parquetfile.Open(bytes.NewReader(file), int64(len(file)), parquet.SkipPageIndex(true), parquet.SkipBloomFilters(true))
	if err != nil {
		return nil, err
	}
	for _, group := range opened.Metadata().RowGroups { // the decoder of LZ4 answers bad input by taking ever more memory
		if slices.ContainsFunc(group.Columns, func(c format.ColumnChunk) bool { return c.MetaData.Codec == format.Lz4Raw }) {
			return nil, errors.New("it is compressed with LZ4")
		}
	}
	rows := parquet.NewGenericReader[Action](opened)
	defer rows.Close()
	for err == nil {
		some := make([]Action, 256) // the reader would reuse their maps
		var n int
		n, err = rows.Read(some)
		actions = append(actions, some[:n]...)
		if n == 0 && err == nil {
			err = io.ErrNoProgress
		}
	}
	if !errors.Is(err, io.EOF) {
		return nil, err
	} else if int64(len(actions)) != opened.NumRows() {
		return nil, io.ErrUnexpectedEOF
	}
	return actions, nil
}
