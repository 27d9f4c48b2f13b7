package carryover

import (
	"bytes"
	"encoding/binary"
	"encoding/gob"
	"hash/crc32"
	"io"

	"github.com/quarrytide/tidemark/internal/cluster/identity"
	"github.com/quarrytide/tidemark/internal/storage/replica"
	"github.com/quarrytide/tidemark/internal/system/bootfile"
)

// wordFormat must change with the meaning of any field of a [Word]. One of another format is ignored.
const wordFormat = 2

// Word is a process's last word, with what the process had learnt.
type Word struct {
	identity.LastWord
	Trust replica.DiskTrust
}

func (w Word) encode() []byte {
	encoded := bytes.NewBuffer([]byte{wordFormat})
	_ = gob.NewEncoder(encoded).Encode(w) // every field can be encoded
	return encoded.Bytes()
}

// decodeWord returns nil for anything but a word.
func decodeWord(encoded []byte) *Word {
	var w Word
	if len(encoded) == 0 || encoded[0] != wordFormat || gob.NewDecoder(bytes.NewReader(encoded[1:])).Decode(&w) != nil {
		return nil
	}
	if w.Farewell && len(w.Addrs) != len(w.Witnesses) {
		return nil
	}
	return &w
}

// marker is a running process's word, in the machine's memory. A nil one has none.
//
//	the log's Seq (8 bytes), the word's length (4) and checksum (4), the word
//
// The Seq is written after each sync, before any peer is told of that. A kill cannot tear it, and a word that it tears does not match its checksum.
type marker struct{ file bootfile.File }

const seqLen, headerLen = 8, 16

func (m *marker) setSeq(seq uint64) error {
	_, err := m.file.WriteAt(binary.BigEndian.AppendUint64(nil, seq), 0)
	return err
}

// write may fail, for lack of memory. The last word then stands, or none.
func (m *marker) write(w Word) {
	encoded := w.encode()
	header := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, uint32(len(encoded))), crc32.ChecksumIEEE(encoded))
	_, _ = m.file.WriteAt(append(header, encoded...), seqLen)
}

// erase overwrites the page that has the Seq, so it needs no memory.
func (m *marker) erase() {
	if m != nil {
		_, _ = m.file.WriteAt(make([]byte, headerLen-seqLen), seqLen)
	}
}

func (m *marker) read() *Word {
	if m == nil {
		return nil
	}
	var header [headerLen]byte
	if _, err := m.file.ReadAt(header[:], 0); err != nil {
		return nil
	}
	encoded, err := io.ReadAll(io.NewSectionReader(m.file, headerLen, int64(binary.BigEndian.Uint32(header[seqLen:]))))
	if err != nil || crc32.ChecksumIEEE(encoded) != binary.BigEndian.Uint32(header[seqLen+4:]) {
		return nil
	}
	w := decodeWord(encoded)
	if w != nil {
		w.Seq = binary.BigEndian.Uint64(header[:])
	}
	return w
}
