package load

import (
	"bufio"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/zeebo/xxh3"
)

// keyPrint is a key's hash and the number of its row. Among billions of keys, 64 bits would find repeats that are none.
type keyPrint struct {
	hash xxh3.Uint128
	row  int64
}

const keyPrintBytes = 24

// partition is a temporary file of the prints whose hashes leave one remainder. Equal keys meet in one partition, and a partition fits in memory.
type partition struct {
	file   *os.File
	out    *bufio.Writer
	prints int
}

// refuseRepeatOnDisk reads files with some number of rows again, and returns an error for the first row whose key has come before.
func (j *job) refuseRepeatOnDisk(ctx context.Context, rows int64) error {
	first, err := j.firstRepeat(ctx, rows)
	if err != nil {
		return fmt.Errorf("checking for repeated keys in temporary files (set TMPDIR, or pass --keep-last): %w", err)
	} else if first == rows {
		return nil
	}
	for b, err := range j.each(ctx, (*inputFile).inOrder) {
		if err != nil {
			return err
		}
		if first < int64(len(b.rows)) {
			r := b.from.reading
			return b.from.blame(r.blame(b.text, int(first), r.repeatedKey(b.rows[first].key)))
		}
		first -= int64(len(b.rows))
	}
	return errChanged
}

// firstRepeat returns the number of the first row whose key has come before, or rows.
func (j *job) firstRepeat(ctx context.Context, rows int64) (first int64, err error) {
	partitions := make([]partition, 1+2*rows/int64(maxRememberedKeys))
	for i := range partitions {
		if partitions[i].file, err = temporaryFile(); err != nil {
			return 0, err
		}
		defer partitions[i].file.Close()
		partitions[i].out = bufio.NewWriterSize(partitions[i].file, 64<<10)
	}
	var number int64
	for b, err := range j.each(ctx, (*inputFile).inOrder) {
		if err != nil {
			return 0, err
		}
		for _, row := range b.rows {
			hash := xxh3.Hash128(row.key)
			partitions[hash.Lo%uint64(len(partitions))].add(keyPrint{hash, number})
			number++
		}
	}
	first = rows
	for i := range partitions {
		prints, err := partitions[i].read()
		if err = cmp.Or(context.Cause(ctx), err); err != nil {
			return 0, err
		}
		slices.SortFunc(prints, func(a, b keyPrint) int {
			return cmp.Or(cmp.Compare(a.hash.Hi, b.hash.Hi), cmp.Compare(a.hash.Lo, b.hash.Lo), cmp.Compare(a.row, b.row))
		})
		for k := 1; k < len(prints); k++ {
			if prints[k].hash == prints[k-1].hash {
				first = min(first, prints[k].row)
			}
		}
	}
	return first, nil
}

// add leaves a failure for [partition.read] to report. It drops prints beyond twice a fair share, which only repeats can bring about.
func (p *partition) add(k keyPrint) {
	if p.prints == maxRememberedKeys {
		return
	}
	order := binary.LittleEndian
	_, _ = p.out.Write(order.AppendUint64(order.AppendUint64(order.AppendUint64(p.out.AvailableBuffer(), k.hash.Hi), k.hash.Lo), uint64(k.row)))
	p.prints++
}

func (p *partition) read() ([]keyPrint, error) {
	err := p.out.Flush()
	in := bufio.NewReader(io.NewSectionReader(p.file, 0, int64(p.prints)*keyPrintBytes))
	prints, order := make([]keyPrint, p.prints), binary.LittleEndian
	var b [keyPrintBytes]byte
	for i := 0; i < len(prints) && err == nil; i++ {
		_, err = io.ReadFull(in, b[:])
		prints[i] = keyPrint{xxh3.Uint128{Hi: order.Uint64(b[:]), Lo: order.Uint64(b[8:])}, int64(order.Uint64(b[16:]))}
	}
	return prints, err
}

// temporaryFile returns a file that has no name, and so vanishes when it is closed or the process ends.
func temporaryFile() (*os.File, error) {
	file, err := os.CreateTemp("", "tidemark-load-")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}
