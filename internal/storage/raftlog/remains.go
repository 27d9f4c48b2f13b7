package raftlog

import (
	"errors"
	"iter"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/base"
)

// Remains is what a log that is not open has heard of its peers, as far as that can be read.
type Remains struct {
	SeqsByRun map[base.NodeID][]uint64 // as [Log.SeqsByRun]
	Names     map[base.NodeID]uint64   // the latest that [Log.NoteName] was given
	Seq       uint64
	Whole     bool // no record is missing or damaged
}

// CopyOfMarks returns all the marks, for [ReadRemains] in case the log is lost.
func (l *Log) CopyOfMarks() []byte {
	var e encoder
	e.begin(0, 0, l.marks.all())
	return e.buf[recordHeaderSize:]
}

// RegainMarks takes back what a log that has lost its end had heard of its peers, from a [Log.CopyOfMarks] and a [Log.SeqsByRun].
// It leaves out what the log has passed, so that marks which were released stay so.
func (l *Log) RegainMarks(self base.NodeID, copied []byte, seqs map[base.NodeID][]uint64) {
	var lost record
	if lost.decode(copied, place{}) != nil {
		lost.marks = nil
	}
	regain := func(marks []mark) {
		for _, m := range slices.DeleteFunc(marks, func(m mark) bool { return m.node == self || m.node >= gapMark || m.Seq <= l.Witnessed(m.node) }) {
			l.Learn(m.node, m.Mark, 0)
		}
	}
	regain(lost.marks)
	var runless []mark
	for node, list := range seqs {
		for _, seq := range list { // each stands as a run of its own, which no later mark replaces
			runless = append(runless, mark{node, base.Mark{Run: seq, Seq: seq}})
		}
	}
	regain(runless)
}

// ReadRemains reads every intact record in a directory, whatever lies between them, and a [Log.CopyOfMarks] if there is one. It changes nothing.
func ReadRemains(fs vfs.FS, dir string, copied []byte) Remains {
	l := newLog(fs, dir, maxRecordSize)
	defer l.files.close()    //nolint:errcheck // nothing was written
	names, _ := fs.List(dir) // a log that cannot be listed has no remains
	whole := l.readMarks(segmentsAmong(names))
	if l.record.decode(copied, place{}) == nil {
		l.marks.saved(l.record.marks)
	}
	r := Remains{SeqsByRun: l.SeqsByRun(), Names: map[base.NodeID]uint64{}, Seq: l.Seq(), Whole: whole}
	for _, m := range l.marks.all() {
		if m.node&nameMark == nameMark {
			r.Names[m.node&^nameMark] = l.HighestMark(m.node).Run
		}
	}
	return r
}

// readMarks takes in those of some segments, and reports whether those are a whole log.
func (l *Log) readMarks(ids []segmentID) bool {
	if len(ids) == 0 {
		return false
	}
	var img image
	_, err := l.replay(ids, &img)
	if err == nil {
		_, err = l.files.findTornTail(img.data, l.Seq())
	}
	if err != nil {
		for _, id := range ids {
			for range l.intactRecords(id, &img) {
				l.marks.saved(l.record.marks)
			}
		}
	}
	return err == nil
}

// intactRecords yields the payloads of a segment's intact records, each once it is decoded in l.record.
// If its header is damaged, the first record may still have the salt.
func (l *Log) intactRecords(id segmentID, img *image) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		img.data = nil
		if s, err := img.load(l.files, id); err == nil {
			_ = s.close() // it was only read
		} else if !errors.Is(err, ErrCorrupt) {
			return
		}
		if len(img.data) < segmentHeaderSize+recordHeaderSize {
			return
		}
		for _, s := range slices.Compact([]salt{salt(img.data[saltOffset:]), salt(img.data[segmentHeaderSize:])}) {
			for offset := range s.headersFrom(img.data, segmentHeaderSize) {
				if payload, intact := s.payload(img.data[offset:]); intact && l.record.decode(payload, place{}) == nil && !yield(payload) {
					return
				}
			}
		}
	}
}
